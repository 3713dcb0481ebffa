// A one-shot entry is silent, even about a hang-up, until it is armed again.

#include "readiness.h"

int main(void) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  const int set = new_set_watching(ends[0], EPOLLIN | EPOLLONESHOT);
  put(ends[1], "a");
  CHECK_EQ(take_event(set, 0), EPOLLIN);
  put(ends[1], "b");
  close(ends[1]);
  CHECK_EQ(take_event(set, 0), 0);
  CHECK_EQ(watch(set, EPOLL_CTL_MOD, ends[0], EPOLLIN | EPOLLONESHOT), 0);
  CHECK_EQ(take_event(set, 0), EPOLLIN | EPOLLHUP);
}
