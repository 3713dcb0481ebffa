// guest-only: a call takes 500 ns, a clock read 25 ns, and an hour of sleep exactly an hour
// guest-options: --cpu free
#include <sys/syscall.h>

#include "check.h"

int main(void) {
  int64_t before = now_ns();
  CHECK_EQ(now_ns() - before, 25);
  before = now_ns();
  syscall(SYS_getpid);
  CHECK_EQ(now_ns() - before, 525);
  before = now_ns();
  sleep(3600);
  CHECK_EQ(now_ns() - before, 3600000 * MS + 525);
  CHECK_EQ(time(NULL), 1893456000 + 3600);
  CHECK_EQ(now_ns() / (1000 * MS), 3700);
}
