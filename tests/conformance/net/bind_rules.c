// Who may share a port.

#include "sockets.h"

static int try_bind(int type, int option, in_addr_t host, int port) {
  const int fd = socket(AF_INET, type, 0);
  set_option(fd, SOL_SOCKET, option, 1);
  const int error = bind_to(fd, host, port) == 0 ? 0 : errno;
  close(fd);
  return error;
}

int main(void) {
  const int first = new_bound(SOCK_STREAM, INADDR_LOOPBACK);
  const int port = port_of(first);
  CHECK_ERRNO(bind_to(first, INADDR_LOOPBACK, 0), EINVAL);
  CHECK_EQ(try_bind(SOCK_STREAM, SO_REUSEADDR, INADDR_LOOPBACK, port), EADDRINUSE);
  CHECK_EQ(try_bind(SOCK_STREAM, SO_KEEPALIVE, INADDR_ANY, port), EADDRINUSE);
  CHECK_EQ(try_bind(SOCK_STREAM, SO_KEEPALIVE, INADDR_LOOPBACK + 77, port), 0);
  CHECK_EQ(try_bind(SOCK_STREAM, SO_KEEPALIVE, 0xc0000263, 0), EADDRNOTAVAIL);

  set_option(first, SOL_SOCKET, SO_REUSEADDR, 1);
  CHECK_EQ(try_bind(SOCK_STREAM, SO_REUSEADDR, INADDR_LOOPBACK, port), 0);
  CHECK_EQ(listen(first, 1), 0);
  CHECK_EQ(try_bind(SOCK_STREAM, SO_REUSEADDR, INADDR_LOOPBACK, port), EADDRINUSE);
}
