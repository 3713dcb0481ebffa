// A connection is refused, blocking or not, and the socket can try again.

#include "peers.h"

static void server(void) {
  const int fd = new_bound(SOCK_STREAM, server_host);
  tell(port_of(fd));
  meet();
  CHECK_EQ(listen(fd, 1), 0);
  meet();
}

static void client(void) {
  const int port = hear();
  const int fd = socket(AF_INET, SOCK_STREAM, 0);
  CHECK_ERRNO(connect_to(fd, server_host, port), ECONNREFUSED);

  const int hasty = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  CHECK_ERRNO(connect_to(hasty, server_host, port), EINPROGRESS);
  CHECK_EQ(poll_one(hasty, POLLOUT, PATIENCE_MS), POLLOUT | POLLERR | POLLHUP);
  CHECK_EQ(get_option(hasty, SOL_SOCKET, SO_ERROR), ECONNREFUSED);
  CHECK_EQ(get_option(hasty, SOL_SOCKET, SO_ERROR), 0);
  meet();
  meet();
  CHECK_EQ(connect_to(fd, server_host, port), 0);
  CHECK_ERRNO(connect_to(fd, server_host, port), EISCONN);
}
