#include <sys/file.h>

#include "files.h"

int main(void) {
  const int first = open_or_fail("file", O_RDONLY | O_CREAT);
  const int second = open_or_fail("file", O_RDONLY);
  CHECK_EQ(flock(first, LOCK_SH) | flock(second, LOCK_SH), 0);
  CHECK_ERRNO(flock(second, LOCK_EX | LOCK_NB), EWOULDBLOCK);
  CHECK_EQ(flock(second, LOCK_UN) | flock(first, LOCK_EX), 0);

  // A child keeps the lock alive until it exits.
  const int64_t start = now_ns();
  const pid_t child = fork();
  if (child == 0) {
    sleep_ms(100);
    return 0;
  }
  close(first);
  CHECK_EQ(flock(second, LOCK_EX), 0);
  CHECK(now_ns() - start >= 100 * MS);
  CHECK_EQ(wait_for(child), 0);
}
