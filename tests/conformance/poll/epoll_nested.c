// A set is readable while one of its entries is ready. Loops are refused.

#include <sys/eventfd.h>

#include "readiness.h"

int main(void) {
  const int fd = eventfd(0, 0);
  const int inner = new_set_watching(fd, EPOLLIN);
  const int outer = new_set_watching(inner, EPOLLIN);
  CHECK_ERRNO(watch(inner, EPOLL_CTL_ADD, outer, EPOLLIN), ELOOP);
  CHECK_EQ(take_event(outer, 0), 0);

  const pid_t child = fork();
  if (child == 0) {
    sleep_ms(10);
    _exit(eventfd_write(fd, 1));
  }
  CHECK_EQ(take_event(outer, PATIENCE_MS), EPOLLIN);
  CHECK_EQ(events_now(outer), POLLIN);
  eventfd_t value;
  CHECK_EQ(eventfd_read(fd, &value), 0);
  CHECK_EQ(events_now(outer), 0);
  return wait_for(child);
}
