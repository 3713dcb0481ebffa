// Waiting for EPOLLRDHUP loses nothing: all the data comes, then the end.

#include "peers.h"

static void server(void) {
  const int fd = accept_client();
  put(fd, "farewell");
  close(fd);
}

static void client(void) {
  const int fd = connect_to_server(SOCK_STREAM);
  CHECK_EQ(take_event(new_set_watching(fd, EPOLLRDHUP), PATIENCE_MS), EPOLLRDHUP);
  CHECK_EQ(events_now(fd), POLLIN | POLLOUT | POLLRDHUP);
  expect(fd, "farewell");
  expect(fd, "");
}
