// A reader gets all the data and then the end. A writer with no reader gets SIGPIPE.

#include "readiness.h"

int main(void) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  put(ends[1], "last");
  close(ends[1]);
  CHECK_EQ(events_now(ends[0]), POLLIN | POLLHUP);
  expect(ends[0], "last");
  expect(ends[0], "");

  CHECK_EQ(pipe(ends), 0);
  catch_signal(SIGPIPE, 0);
  close(ends[0]);
  CHECK_EQ(events_now(ends[1]), POLLOUT | POLLERR);
  CHECK_ERRNO(write(ends[1], "x", 1), EPIPE);
  CHECK_EQ(signals_caught, 1);
}
