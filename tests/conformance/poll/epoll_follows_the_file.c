// An entry lasts until the file's last descriptor is closed, and its number may be used again meanwhile.

#include <sys/eventfd.h>

#include "readiness.h"

int main(void) {
  const int fd = eventfd(1, 0);
  const int set = new_set_watching(fd, EPOLLIN);
  const int copy = dup(fd);
  close(fd);
  CHECK_EQ(eventfd(1, 0), fd);
  CHECK_EQ(watch(set, EPOLL_CTL_ADD, fd, EPOLLIN), 0);
  struct epoll_event events[3];
  CHECK_EQ(epoll_wait(set, events, 3, 0), 2);
  close(copy);
  CHECK_EQ(epoll_wait(set, events, 3, 0), 1);
  close(fd);
  CHECK_EQ(epoll_wait(set, events, 3, 0), 0);
}
