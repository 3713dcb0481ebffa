// Process 1 can be asked about, and never ends.
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "files.h"
#include "readiness.h"

int main(void) {
  CHECK(sched_getscheduler(1) >= 0);
  CHECK_EQ(sched_getparam(1, &(struct sched_param){0}), 0);
  CHECK(getpgid(1) >= 0);
  CHECK(getsid(1) >= 0);
  CHECK(syscall(SYS_getpriority, PRIO_PROCESS, 1) > 0);
  CHECK(kill(1, 0) == 0 || errno == EPERM);
  CHECK(strncmp(text_of("/proc/1/stat"), "1 (", 3) == 0);
  CHECK(strstr(text_of("/proc/1/status"), "\nPPid:\t0\n") != NULL);
  CHECK(strlen(text_of("/proc/1/cmdline")) > 0);
  const int fd = (int)syscall(SYS_pidfd_open, 1, 0);
  CHECK(fd >= 0);
  CHECK_EQ(poll_one(fd, POLLIN, 0), 0);
}
