// bursts SEED OWN GUESTS: sends bursts of datagrams to 10.0.0.1 and on, and now and then prints a word.
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char** words) {
  static const char* const said[] = {"leader", "first", "second"};
  static char bytes[1472];
  if (count != 4) return 1;
  srandom(atoi(words[1]));
  const int own = atoi(words[2]);
  const int guests = atoi(words[3]);
  struct sockaddr_in address = {AF_INET, htons(9)};
  const int out = socket(AF_INET, SOCK_DGRAM, 0);
  if (bind(out, (const void*)&address, sizeof address) != 0) return 1;
  for (;;) {
    usleep(random() % 60000);
    if (random() % 3 == 0) dprintf(1, "%s\n", said[random() % 3]);
    address.sin_addr.s_addr = htonl(0x0a000001 + (own + 1 + random() % (guests - 1)) % guests);
    for (long left = random() % 40; left > 0; --left) {
      sendto(out, bytes, random() % 2 ? sizeof bytes : random() % sizeof bytes, 0, (const void*)&address,
             sizeof address);
    }
  }
}
