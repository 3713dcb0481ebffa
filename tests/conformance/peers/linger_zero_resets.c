// And it leaves no TIME_WAIT behind.

#include "peers.h"

static void server(void) {
  const int fd = accept_client();
  const int port = port_of(fd);
  meet();
  CHECK_EQ(setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)), 0);
  close(fd);
  CHECK_EQ(bind_to(socket(AF_INET, SOCK_STREAM, 0), server_host, port), 0);
}

static void client(void) {
  char byte;
  const int fd = connect_to_server(SOCK_STREAM);
  meet();
  CHECK_ERRNO(read(fd, &byte, 1), ECONNRESET);
}
