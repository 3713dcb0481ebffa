// A restarted server needs SO_REUSEADDR, and gets its port back with it.

#include "peers.h"

static void server(void) {
  int listener = new_listener(server_host, 1);
  const int port = port_of(listener);
  set_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  tell(port);
  close(accept(listener, NULL, NULL));
  close(listener);
  meet();

  listener = socket(AF_INET, SOCK_STREAM, 0);
  CHECK_ERRNO(bind_to(listener, server_host, port), EADDRINUSE);
  set_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  CHECK_EQ(bind_to(listener, server_host, port) | listen(listener, 1), 0);
  tell(port);
  put(accept(listener, NULL, NULL), "again");
}

static void client(void) {
  const int fd = connect_to_server(SOCK_STREAM);
  expect(fd, "");
  close(fd);
  meet();
  expect(connect_to_server(SOCK_STREAM), "again");
}
