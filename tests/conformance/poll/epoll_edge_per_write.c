// Each write is an edge, even if nothing was read in between.

#include <sys/eventfd.h>

#include "readiness.h"

int main(void) {
  const int fd = eventfd(0, 0);
  const int set = new_set_watching(fd, EPOLLIN | EPOLLET);
  for (int round = 0; round < 2; ++round) {
    CHECK_EQ(eventfd_write(fd, 1), 0);
    CHECK_EQ(take_event(set, 0), EPOLLIN);
    CHECK_EQ(take_event(set, 0), 0);
  }
  CHECK_EQ(watch(set, EPOLL_CTL_MOD, fd, EPOLLIN | EPOLLET), 0);
  CHECK_EQ(take_event(set, 0), EPOLLIN);
}
