// A client that finds the queue full is not refused: it gets in by trying again.

#include "peers.h"

static void server(void) {
  const int listener = new_listener(server_host, 1);
  tell(port_of(listener));
  meet();
  for (int count = 0; count < 3; ++count) {
    put(accept(listener, NULL, NULL), "welcome");
  }
}

static void client(void) {
  const int port = hear();
  new_connected(SOCK_STREAM, server_host, port);
  new_connected(SOCK_STREAM, server_host, port);
  sleep_ms(100);
  const int third = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  CHECK_ERRNO(connect_to(third, server_host, port), EINPROGRESS);
  CHECK_EQ(poll_one(third, POLLOUT, 2000), 0);
  CHECK_ERRNO(connect_to(third, server_host, port), EALREADY);
  meet();
  await_events(third, POLLIN);
  expect(third, "welcome");
}
