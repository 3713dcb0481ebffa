// Guests that put the others' hosts and network under strain: backlogs in queues, and state that fills disks.
#include <poll.h>
#include <stdlib.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <time.h>

#include "witness.h"

enum { kDatagram = 1400, kBurstPeriod = 300 * kMillisecond, kRound = 100 * kMillisecond };

// Bursts begin half way between checkpoints' instants, so a restore finds a backlog to which nothing is added for a
// while.
void burst(const char* peer, long datagrams) {
  struct Voice voice = {.name = "burst"};
  const struct sockaddr_in there = address_of(peer);
  const int udp = socket(AF_INET, SOCK_DGRAM, 0);
  long datagram[kDatagram / sizeof(long)] = {0};
  for (long due = now() / kRound * kRound + kRound / 2;; due += kBurstPeriod) {
    sleep_until(due);
    for (long left = datagrams; left > 0; --left, ++datagram[0]) {
      require(sendto(udp, datagram, kDatagram, 0, (const struct sockaddr*)&there, sizeof there) == kDatagram, "send");
    }
    say(&voice, "queued %ld", datagram[0]);
  }
}

// It also wakes by itself, so that its clock would pass a datagram that was handled late.
void sink(void) {
  struct Voice voice = {.name = "sink"};
  const struct sockaddr_in here = {.sin_family = AF_INET, .sin_port = htons(kPort)};
  struct pollfd readable = {.fd = socket(AF_INET, SOCK_DGRAM, 0), .events = POLLIN};
  const struct timespec patience = {0, kMillisecond / 2};
  require(bind(readable.fd, (const struct sockaddr*)&here, sizeof here) == 0, "bind");
  for (long number = 0;;) {
    if (ppoll(&readable, 1, &patience, NULL) == 1) {
      require(recv(readable.fd, &number, sizeof number, 0) == sizeof number, "receive a datagram");
      say(&voice, "took %ld", number);
    }
  }
}

// Its memory does not compress, and each line depends on every page of it.
void hoard(long megabytes) {
  struct Voice voice = {.name = "hoard"};
  enum { kPage = 4096 };
  const long size = megabytes << 20;
  unsigned char* held = malloc(size);
  require(held != NULL, "get memory");
  for (long at = 0; at < size; at += kPage) {
    require(getrandom(held + at, kPage, 0) == kPage, "get random bytes");
  }
  for (long round = 0;; ++round) {
    long sum = 0;
    for (long at = round % kPage; at < size; at += kPage) {
      sum += held[at];
    }
    say(&voice, "holds %ld", sum);
    sleep_until(now() + kRound);
  }
}
