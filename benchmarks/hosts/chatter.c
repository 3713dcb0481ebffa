// chatter PEER PERIOD_MS: a light guest. In each period it sends a datagram to the guest with the number PEER, and
// takes in those that have come. Every thousand periods it prints how many that makes.

#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  enum { kPort = 7000, kFirstGuest = 0x0a000001, kPeriodsInALine = 1000 };
  const int sock = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(kPort)};
  if (argc != 3 || bind(sock, (struct sockaddr*)&address, sizeof address) != 0) {
    return 2;
  }
  const uint32_t peer = strtoul(argv[1], NULL, 10);
  const uint32_t period_us = strtoul(argv[2], NULL, 10) * 1000;
  char datagram[64] = {0};
  address.sin_addr.s_addr = htonl(kFirstGuest + peer);
  usleep(arc4random_uniform(period_us));
  for (unsigned long periods = 1, received = 0;; ++periods) {
    sendto(sock, datagram, sizeof datagram, 0, (struct sockaddr*)&address, sizeof address);
    while (recv(sock, datagram, sizeof datagram, 0) > 0) {
      ++received;
    }
    if (periods % kPeriodsInALine == 0) {
      dprintf(STDOUT_FILENO, "%lu\n", received);
    }
    usleep(period_us);
  }
}
