// A probe sends datagrams to the next one and does nothing else, so its clock readings lie close to the packets' times.
#include <poll.h>
#include <sys/socket.h>
#include <time.h>

#include "witness.h"

enum { kLargestDatagram = 1472 };

static void receive_until(struct Voice* voice, int socket, long due) {
  for (long left = due - now(); left > 0; left = due - now()) {
    struct pollfd readable = {.fd = socket, .events = POLLIN};
    const struct timespec patience = {0, left};
    if (ppoll(&readable, 1, &patience, NULL) == 1) {
      long datagram[kLargestDatagram / sizeof(long)];
      const long size = recv(socket, datagram, sizeof datagram, 0);
      require(size >= (long)sizeof(long), "receive a datagram");
      say(voice, "got %ld %ld", datagram[0], size);
    }
  }
}

void probe(const char* next) {
  struct Voice voice = {.name = "probe"};
  const struct sockaddr_in here = {.sin_family = AF_INET, .sin_port = htons(kPort)};
  const struct sockaddr_in there = address_of(next);
  const int udp = socket(AF_INET, SOCK_DGRAM, 0);
  require(bind(udp, (const struct sockaddr*)&here, sizeof here) == 0, "bind");
  say(&voice, "next %s", next);

  long datagram[kLargestDatagram / sizeof(long)] = {0};
  for (long due = now() + 20 * kMillisecond;; due += random_between(kMillisecond, 4 * kMillisecond)) {
    receive_until(&voice, udp, due);
    const long size = random_between(sizeof(long), kLargestDatagram);
    const long before = now();
    require(sendto(udp, datagram, size, 0, (const struct sockaddr*)&there, sizeof there) == size, "send a datagram");
    say(&voice, "sent %ld %ld %ld %ld", datagram[0]++, size, before, due);
  }
}
