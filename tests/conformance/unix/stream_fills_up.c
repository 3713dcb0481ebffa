// A writer is stopped by a full buffer, and gets an edge when it has drained.

#include "sockets.h"

int main(void) {
  static char bytes[1 << 20];
  int pair[2];
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair), 0);
  const ssize_t taken = write(pair[0], bytes, sizeof bytes);
  CHECK(taken > 100000 && taken < 300000);
  CHECK_ERRNO(write(pair[0], bytes, 1), EAGAIN);
  const int set = new_set_watching(pair[0], EPOLLOUT | EPOLLET);
  CHECK_EQ(take_event(set, 0), 0);
  CHECK_EQ(unread(pair[1]), taken);
  CHECK_EQ(read(pair[1], bytes, sizeof bytes), taken);
  CHECK_EQ(take_event(set, 0), EPOLLOUT);
}
