// A terminal hands over whole lines, edited and echoed, and turns newlines round.

#include "terminals.h"

int main(void) {
  const struct terminal tty = new_terminal();
  CHECK(isatty(tty.slave));
  CHECK_EQ(strcmp(ttyname(tty.slave), ptsname(tty.master)), 0);

  put(tty.master, "one\rtwp\177o\n");
  expect_read(tty.slave, "one\n");
  expect_read(tty.slave, "two\n");
  expect_stream(tty.master, "one\r\ntwp\b \bo\r\n");

  put(tty.master, "no\025a bc\027\026\003\n");
  expect_read(tty.slave, "a \003\n");
  expect_stream(tty.master, "no\b \b\b \ba bc\b \b\b \b^\b^C\r\n");

  put(tty.master, "part\004\004");
  expect_read(tty.slave, "part");
  expect_read(tty.slave, "");
  expect_stream(tty.master, "part");

  put(tty.master, "open");
  expect_stream(tty.master, "open");
  CHECK_EQ(poll(&(struct pollfd){tty.slave, POLLIN}, 1, 0), 0);

  put(tty.slave, "a\nb");
  expect_stream(tty.master, "a\r\nb");
  return 0;
}
