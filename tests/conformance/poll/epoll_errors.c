// Each misuse has its own error.

#include <fcntl.h>
#include <sys/eventfd.h>

#include "readiness.h"

int main(void) {
  const int fd = eventfd(0, 0);
  const int set = epoll_create1(0);
  struct epoll_event event;
  CHECK_ERRNO(watch(set, EPOLL_CTL_MOD, fd, EPOLLIN), ENOENT);
  CHECK_ERRNO(watch(set, EPOLL_CTL_DEL, fd, 0), ENOENT);
  CHECK_ERRNO(watch(set, EPOLL_CTL_ADD, set, EPOLLIN), EINVAL);
  CHECK_ERRNO(watch(fd, EPOLL_CTL_ADD, set, EPOLLIN), EINVAL);
  CHECK_ERRNO(watch(set, EPOLL_CTL_ADD, 999, EPOLLIN), EBADF);
  CHECK_ERRNO(watch(set, EPOLL_CTL_ADD, open("file", O_CREAT | O_RDWR, 0600), EPOLLIN), EPERM);
  CHECK_ERRNO(watch(set, EPOLL_CTL_ADD, fd, EPOLLIN | EPOLLEXCLUSIVE | EPOLLONESHOT), EINVAL);
  CHECK_EQ(watch(set, EPOLL_CTL_ADD, fd, EPOLLIN | EPOLLEXCLUSIVE), 0);
  CHECK_ERRNO(watch(set, EPOLL_CTL_ADD, fd, EPOLLIN), EEXIST);
  CHECK_ERRNO(watch(set, EPOLL_CTL_MOD, fd, EPOLLIN), EINVAL);
  CHECK_ERRNO(epoll_wait(fd, &event, 1, 0), EINVAL);
  CHECK_ERRNO(epoll_create(0), EINVAL);
}
