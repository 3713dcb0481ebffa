// The peer hears of it once, and then finds the pipe broken.

#include "peers.h"

static void server(void) {
  const int fd = accept_client();
  await_events(fd, POLLIN);
  close(fd);
}

static void client(void) {
  char byte;
  const int fd = connect_to_server(SOCK_STREAM);
  put(fd, "unread");
  CHECK_ERRNO(read(fd, &byte, 1), ECONNRESET);
  expect(fd, "");
  catch_signal(SIGPIPE, 0);
  CHECK_ERRNO(write(fd, "x", 1), EPIPE);
  CHECK_EQ(signals_caught, 1);
}
