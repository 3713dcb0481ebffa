// Only new data is an edge.

#include "peers.h"

static void server(void) {
  const int fd = accept_client();
  put(fd, "ab");
  meet();
  put(fd, "c");
}

static void client(void) {
  char byte;
  const int fd = connect_to_server(SOCK_STREAM);
  const int set = new_set_watching(fd, EPOLLIN | EPOLLET);
  CHECK_EQ(take_event(set, PATIENCE_MS), EPOLLIN);
  CHECK_EQ(read(fd, &byte, 1), 1);
  CHECK_EQ(take_event(set, 50), 0);
  meet();
  CHECK_EQ(take_event(set, PATIENCE_MS), EPOLLIN);
  expect(fd, "bc");
}
