// Outside canonical mode every byte passes as it is, and VMIN and VTIME say how long a read waits.

#include "terminals.h"

enum { kBulkBytes = 200000 };

static void set_raw(int fd, int least, int tenths) {
  struct termios modes;
  CHECK_EQ(tcgetattr(fd, &modes), 0);
  cfmakeraw(&modes);
  modes.c_cc[VMIN] = least;
  modes.c_cc[VTIME] = tenths;
  CHECK_EQ(tcsetattr(fd, TCSANOW, &modes), 0);
}

static void expect_after(int fd, const char* text, int64_t wait) {
  const int64_t began = now_ns();
  expect_read(fd, text);
  CHECK(now_ns() - began > wait - 10 * MS && now_ns() - began < wait + slack_ns());
}

static void pass_bulk(int from, int to) {
  static unsigned char sent[kBulkBytes], got[kBulkBytes];
  for (int index = 0; index < kBulkBytes; ++index) {
    sent[index] = index * 7;
  }
  const pid_t child = fork();
  if (child == 0) {
    _exit(write(from, sent, sizeof sent) != sizeof sent);
  }
  for (ssize_t done = 0, count = 0; done < kBulkBytes; done += count) {
    count = read(to, got + done, kBulkBytes - done);
    CHECK(count > 0);
  }
  CHECK_EQ(memcmp(sent, got, sizeof sent), 0);
  CHECK_EQ(wait_for(child), 0);
}

int main(void) {
  const struct terminal tty = new_terminal();
  set_raw(tty.slave, 0, 0);
  expect_read(tty.slave, "");
  set_raw(tty.slave, 0, 2);
  expect_after(tty.slave, "", 200 * MS);
  set_raw(tty.slave, 5, 1);
  put(tty.master, "ab");
  expect_after(tty.slave, "ab", 100 * MS);
  set_raw(tty.slave, 1, 0);
  pass_bulk(tty.master, tty.slave);
  pass_bulk(tty.slave, tty.master);
  return 0;
}
