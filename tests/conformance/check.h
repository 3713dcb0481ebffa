#pragma once

// What conformance programs share. A failed check says where, and exits with 1.

#include <errno.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MS 1000000LL

static inline void check_that(int holds, const char* file, int line, const char* text) {
  if (!holds) {
    fprintf(stderr, "%s:%d: failed: %s (errno: %s)\n", file, line, text, strerror(errno));
    _exit(1);
  }
}

static inline void check_equal(long long actual, long long expected, const char* file, int line, const char* text) {
  if (actual != expected) {
    fprintf(stderr, "%s:%d: %s is %lld, not %lld (errno: %s)\n", file, line, text, actual, expected, strerror(errno));
    _exit(1);
  }
}

#define CHECK(condition) check_that(!!(condition), __FILE__, __LINE__, #condition)
#define CHECK_EQ(actual, expected) check_equal((long long)(actual), (long long)(expected), __FILE__, __LINE__, #actual)
// The call returns -1 with this errno.
#define CHECK_ERRNO(call, code) (CHECK_EQ(call, -1), CHECK_EQ(errno, code))

static inline int64_t clock_ns(clockid_t clock) {
  struct timespec now;
  CHECK_EQ(clock_gettime(clock, &now), 0);
  return now.tv_sec * 1000 * MS + now.tv_nsec;
}

static inline int64_t now_ns(void) { return clock_ns(CLOCK_MONOTONIC); }

static inline struct timespec timespec_of(int64_t ns) { return (struct timespec){ns / (1000 * MS), ns % (1000 * MS)}; }

static inline int in_guest(void) {
  struct utsname names;
  return uname(&names) == 0 && strstr(names.release, "simclock") != NULL;
}

// Whether this is a guest with `cpu: free`.
static inline int computing_is_free(void) {
  const int64_t before = now_ns();
  for (volatile int round = 0; round < 1000; ++round) {
  }
  return now_ns() - before < 100;
}

// How late something may happen. A real machine may be busy.
static inline int64_t slack_ns(void) { return in_guest() ? MS / 5 : 10000 * MS; }

static inline sigset_t only(int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  return set;
}

// Sleeps through signals.
static inline void sleep_ms(int64_t milliseconds) {
  struct timespec left = timespec_of(milliseconds * MS);
  while (nanosleep(&left, &left) != 0) {
  }
}

// The child's exit status, or 128 plus the signal that killed it.
static inline int wait_for(pid_t child) {
  int status = 0;
  while (waitpid(child, &status, 0) != child) {
    CHECK_EQ(errno, EINTR);
  }
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}
