// A read takes the whole count, or one from a semaphore. The count cannot overflow.

#include <sys/eventfd.h>

#include "readiness.h"

int main(void) {
  eventfd_t value;
  const int counter = eventfd(2, EFD_NONBLOCK);
  CHECK_EQ(eventfd_write(counter, 3), 0);
  CHECK_EQ(eventfd_read(counter, &value), 0);
  CHECK_EQ(value, 5);
  CHECK_ERRNO(eventfd_read(counter, &value), EAGAIN);
  CHECK_ERRNO(eventfd_write(counter, UINT64_MAX), EINVAL);
  CHECK_EQ(eventfd_write(counter, UINT64_MAX - 1), 0);
  CHECK_EQ(events_now(counter), POLLIN);
  CHECK_ERRNO(eventfd_write(counter, 1), EAGAIN);

  const int semaphore = eventfd(2, EFD_SEMAPHORE);
  CHECK_EQ(eventfd_read(semaphore, &value), 0);
  CHECK_EQ(value, 1);
  CHECK_EQ(events_now(semaphore), POLLIN | POLLOUT);
}
