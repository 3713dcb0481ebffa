// Prints the address of the name that it is given.
#include <arpa/inet.h>
#include <netdb.h>
#include <stdio.h>

int main(int count, char** words) {
  struct addrinfo* found;
  if (count != 2 || getaddrinfo(words[1], NULL, NULL, &found) != 0) {
    return 1;
  }
  puts(inet_ntoa(((struct sockaddr_in*)found->ai_addr)->sin_addr));
}
