// What the planted bugs share. Each is one program: `server buggy|mended INDEX`, or `client SECONDS`.
#pragma once

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

static int mended;

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

static struct sockaddr_in address(const char* name, int port) {
  struct sockaddr_in a = {AF_INET, htons(port)};
  if (name) memcpy(&a.sin_addr, gethostbyname(name)->h_addr, 4);
  return a;
}

static int bound(int type, int port) {
  int s = socket(AF_INET, type, 0), yes = 1;
  struct sockaddr_in a = address(0, port);
  setsockopt(s, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  if (bind(s, (void*)&a, sizeof a)) abort();
  return s;
}

static int readable(int s, int ms) { return poll(&(struct pollfd){s, POLLIN}, 1, ms) > 0; }

// Gives whether a reply with that id came in time.
static inline int exchange(int s, const char* name, int port, long* message, size_t size, int ms) {
  struct sockaddr_in to = address(name, port);
  const long id = message[0];
  sendto(s, message, size, 0, (void*)&to, sizeof to);
  while (readable(s, ms))
    if (recv(s, message, size, 0) > 0 && message[0] == id) return 1;
  return 0;
}

static void server(char** index);
static int client(double end);

int main(int argc, char** argv) {
  unsigned seed;
  getrandom(&seed, sizeof seed, 0);
  srandom(seed);
  setvbuf(stdout, 0, _IOLBF, 0);
  signal(SIGPIPE, SIG_IGN);
  if (!strcmp(argv[1], "client")) return client(now() + atof(argv[2]));
  mended = !strcmp(argv[2], "mended");
  server(argv + 3);
}
