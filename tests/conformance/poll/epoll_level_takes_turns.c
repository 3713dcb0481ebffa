// A ready file is reported until it is drained, and goes behind the others each time.

#include <sys/eventfd.h>

#include "readiness.h"

int main(void) {
  const int set = epoll_create1(0);
  int fds[3];
  for (int index = 0; index < 3; ++index) {
    fds[index] = eventfd(1, 0);
    CHECK_EQ(watch(set, EPOLL_CTL_ADD, fds[index], EPOLLIN), 0);
  }
  struct epoll_event events[3];
  for (int turn = 0; turn < 6; ++turn) {
    CHECK_EQ(epoll_wait(set, events, 1, 0), 1);
    CHECK_EQ(events[0].data.fd, fds[turn % 3]);
  }
  eventfd_t value;
  CHECK_EQ(eventfd_read(fds[1], &value), 0);
  CHECK_EQ(epoll_wait(set, events, 3, 0), 2);
}
