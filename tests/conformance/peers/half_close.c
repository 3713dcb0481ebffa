// The other direction stays open.

#include "peers.h"

static void server(void) {
  const int fd = accept_client();
  expect(fd, "question");
  expect(fd, "");
  put(fd, "answer");
  close(fd);
}

static void client(void) {
  const int fd = connect_to_server(SOCK_STREAM);
  put(fd, "question");
  CHECK_EQ(shutdown(fd, SHUT_WR), 0);
  CHECK_ERRNO(send(fd, "x", 1, MSG_NOSIGNAL), EPIPE);
  expect(fd, "answer");
  expect(fd, "");
  CHECK_EQ(events_now(fd), POLLIN | POLLOUT | POLLRDHUP | POLLHUP);
}
