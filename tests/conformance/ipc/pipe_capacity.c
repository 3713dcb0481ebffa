// A pipe holds 16 pages, and a write of up to a page goes in whole or not at all.

#include <fcntl.h>

#include "readiness.h"

int main(void) {
  static char bytes[100000];
  int ends[2];
  CHECK_EQ(pipe2(ends, O_NONBLOCK), 0);
  CHECK_EQ(fcntl(ends[0], F_GETPIPE_SZ), 65536);
  CHECK_EQ(write(ends[1], bytes, sizeof bytes), 65536);
  CHECK_EQ(read(ends[0], bytes, 100), 100);
  CHECK_EQ(events_now(ends[1]), 0);
  CHECK_ERRNO(write(ends[1], bytes, 1), EAGAIN);
  CHECK_EQ(unread(ends[0]), 65436);
  CHECK_ERRNO(fcntl(ends[1], F_SETPIPE_SZ, 4096), EBUSY);
  CHECK_EQ(fcntl(ends[1], F_SETPIPE_SZ, 100000), 131072);
  CHECK_EQ(events_now(ends[1]), POLLOUT);
}
