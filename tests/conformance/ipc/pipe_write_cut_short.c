// A write that the reader's close cuts short gives its count, and still raises SIGPIPE.
#include "readiness.h"

int main(void) {
  static char bytes[1 << 20];
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  const pid_t reader = fork();
  if (reader == 0) {
    await_events(ends[0], POLLIN);
    _exit(0);
  }
  close(ends[0]);
  catch_signal(SIGPIPE, 0);
  const ssize_t written = write(ends[1], bytes, sizeof bytes);
  CHECK(written > 0 && written < (ssize_t)sizeof bytes);
  CHECK_EQ(signals_caught, 1);
  CHECK_EQ(wait_for(reader), 0);
}
