// burst GUEST MEGABYTES: sends that much by UDP, as fast as it can.

#include <arpa/inet.h>
#include <netdb.h>
#include <stdlib.h>
#include <sys/random.h>

int main(int count, char** words) {
  static char datagram[1400];
  struct sockaddr_in to = {.sin_family = AF_INET, .sin_port = htons(9)};
  const int out = socket(AF_INET, SOCK_DGRAM, 0);
  if (count != 3 || !gethostbyname(words[1]) || getrandom(datagram, sizeof datagram, 0) < 0) {
    return 2;
  }
  to.sin_addr = *(struct in_addr*)gethostbyname(words[1])->h_addr;
  for (long left = atol(words[2]) * 1000000; left > 0; left -= sizeof datagram) {
    if (sendto(out, datagram, sizeof datagram, 0, (struct sockaddr*)&to, sizeof to) < 0) {
      return 1;
    }
  }
  return 0;
}
