// Of several sets that wait with EPOLLEXCLUSIVE, an event wakes one.

#include <pthread.h>
#include <sys/eventfd.h>

#include "readiness.h"

static int fd;

static void* wait_once(void* result) {
  *(uint32_t*)result = take_event(new_set_watching(fd, EPOLLIN | EPOLLEXCLUSIVE), 2000);
  return NULL;
}

int main(void) {
  fd = eventfd(0, 0);
  pthread_t threads[3];
  uint32_t results[3];
  for (int index = 0; index < 3; ++index) {
    CHECK_EQ(pthread_create(&threads[index], NULL, wait_once, &results[index]), 0);
  }
  sleep_ms(1000);
  CHECK_EQ(eventfd_write(fd, 1), 0);
  int woken = 0;
  for (int index = 0; index < 3; ++index) {
    CHECK_EQ(pthread_join(threads[index], NULL), 0);
    woken += results[index] != 0;
  }
  CHECK_EQ(woken, 1);
}
