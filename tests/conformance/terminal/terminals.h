#pragma once

#include <fcntl.h>
#include <poll.h>
#include <pty.h>
#include <sys/ioctl.h>
#include <termios.h>

#include "check.h"

struct terminal {
  int master, slave;
};

static inline struct terminal new_terminal(void) {
  struct terminal made;
  CHECK_EQ(openpty(&made.master, &made.slave, NULL, NULL, NULL), 0);
  return made;
}

static inline void put(int fd, const char* text) { CHECK_EQ(write(fd, text, strlen(text)), strlen(text)); }

// One read gives exactly this.
static inline void expect_read(int fd, const char* text) {
  char got[256] = {0};
  CHECK_EQ(read(fd, got, sizeof got - 1), strlen(text));
  CHECK_EQ(strcmp(got, text), 0);
}

// This comes next, in however many pieces.
static inline void expect_stream(int fd, const char* text) {
  for (char got = 0; *text != '\0'; ++text) {
    CHECK_EQ(read(fd, &got, 1), 1);
    CHECK_EQ(got, *text);
  }
}
