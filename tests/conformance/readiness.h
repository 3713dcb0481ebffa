#pragma once

// For programs that ask whether a descriptor is ready.

#include <poll.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/time.h>

#include "check.h"

// Long enough for any loaded host; a right answer never waits it out.
#define PATIENCE_MS 60000

static inline int poll_one(int fd, int events, int milliseconds) {
  struct pollfd watch = {fd, (short)events, 0};
  CHECK(poll(&watch, 1, milliseconds) >= 0);
  return watch.revents;
}

static inline int events_now(int fd) { return poll_one(fd, POLLIN | POLLOUT | POLLRDHUP, 0); }

static inline void await_events(int fd, int events) { CHECK(poll_one(fd, events, PATIENCE_MS) & events); }

static inline int unread(int fd) {
  int count = -1;
  CHECK_EQ(ioctl(fd, FIONREAD, &count), 0);
  return count;
}

static inline int watch(int set, int operation, int fd, uint32_t events) {
  struct epoll_event interest = {events, {.fd = fd}};
  return epoll_ctl(set, operation, fd, &interest);
}

static inline int new_set_watching(int fd, uint32_t events) {
  const int set = epoll_create1(0);
  CHECK_EQ(watch(set, EPOLL_CTL_ADD, fd, events), 0);
  return set;
}

// The events of the set's first ready entry, or 0.
static inline uint32_t take_event(int set, int milliseconds) {
  struct epoll_event event = {0};
  CHECK(epoll_wait(set, &event, 1, milliseconds) >= 0);
  return event.events;
}

static inline void put(int fd, const char* text) { CHECK_EQ(write(fd, text, strlen(text)), strlen(text)); }

// One read gives exactly this text. An empty one is the end of the stream.
static inline void expect(int fd, const char* text) {
  char got[256];
  CHECK_EQ(read(fd, got, sizeof got), strlen(text));
  CHECK(memcmp(got, text, strlen(text)) == 0);
}

static volatile sig_atomic_t signals_caught;

static inline void count_signal(int number) {
  (void)number;
  ++signals_caught;
}

static inline void catch_signal(int number, int flags) {
  const struct sigaction action = {.sa_handler = count_signal, .sa_flags = flags};
  CHECK_EQ(sigaction(number, &action, NULL), 0);
}

// SIGALRM comes again and again, so that one is sure to find the program waiting.
static inline void interrupt_every_ms(int milliseconds) {
  const struct itimerval period = {{0, milliseconds * 1000}, {0, milliseconds * 1000}};
  CHECK_EQ(setitimer(ITIMER_REAL, &period, NULL), 0);
}
