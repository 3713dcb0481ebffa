// Each way of waiting takes at least its timeout, and select says that none is left.

#include <sys/select.h>

#include "readiness.h"

static void check_took_20_ms(int64_t* since) {
  CHECK(now_ns() - *since >= 20 * MS);
  *since = now_ns();
}

int main(void) {
  const int set = epoll_create1(0);
  const struct timespec span = timespec_of(20 * MS);
  struct timeval left = {0, 20000};
  struct epoll_event event;
  int64_t since = now_ns();
  CHECK_EQ(epoll_wait(set, &event, 1, 20), 0);
  check_took_20_ms(&since);
  CHECK_EQ(epoll_pwait2(set, &event, 1, &span, NULL), 0);
  check_took_20_ms(&since);
  CHECK_EQ(poll(NULL, 0, 20), 0);
  check_took_20_ms(&since);
  CHECK_EQ(ppoll(NULL, 0, &span, NULL), 0);
  check_took_20_ms(&since);
  CHECK_EQ(select(0, NULL, NULL, NULL, &left), 0);
  check_took_20_ms(&since);
  CHECK_EQ(left.tv_sec + left.tv_usec, 0);
}
