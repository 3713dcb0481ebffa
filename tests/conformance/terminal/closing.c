// Each side of a terminal learns that the other has closed.

#include "terminals.h"

int main(void) {
  char letter = 0;
  struct terminal tty = new_terminal();
  put(tty.slave, "last");
  close(tty.slave);
  expect_stream(tty.master, "last");
  CHECK_ERRNO(read(tty.master, &letter, 1), EIO);
  struct pollfd entry = {tty.master, POLLIN};
  CHECK_EQ(poll(&entry, 1, 0), 1);
  CHECK_EQ(entry.revents, POLLHUP);

  const int again = open(ptsname(tty.master), O_RDWR | O_NOCTTY);
  CHECK_EQ(poll(&entry, 1, 0), 0);
  close(tty.master);
  expect_read(again, "");
  CHECK_ERRNO(write(again, "x", 1), EIO);

  const int locked = posix_openpt(O_RDWR | O_NOCTTY);
  CHECK_ERRNO(open(ptsname(locked), O_RDWR | O_NOCTTY), EIO);
  return 0;
}
