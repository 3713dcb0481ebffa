// The first write succeeds and draws a reset; the next fails.

#include "peers.h"

static void server(void) { close(accept_client()); }

static void client(void) {
  const int fd = connect_to_server(SOCK_STREAM);
  expect(fd, "");
  put(fd, "too late");
  await_events(fd, POLLERR);
  CHECK_ERRNO(send(fd, "x", 1, MSG_NOSIGNAL), EPIPE);
}
