// An ordinary user may lower limits and priority, but not raise them or become someone else.
// guest-options: --root
#include <grp.h>
#include <sched.h>
#include <sys/resource.h>

#include "check.h"

int main(void) {
  if (geteuid() == 0) {
    CHECK(setgroups(1, &(gid_t){1000}) == 0 && setgid(1000) == 0 && setuid(1000) == 0);
  }
  uid_t real, effective, saved;
  CHECK(getresuid(&real, &effective, &saved) == 0 && real == effective && real == saved);
  CHECK_EQ(setuid(real), 0);
  CHECK_ERRNO(setuid(0), EPERM);
  CHECK_ERRNO(seteuid(0), EPERM);
  CHECK_ERRNO(setgroups(0, NULL), EPERM);

  CHECK_EQ(setrlimit(RLIMIT_NOFILE, &(struct rlimit){40, 50}), 0);
  CHECK_ERRNO(setrlimit(RLIMIT_NOFILE, &(struct rlimit){40, 51}), EPERM);
  CHECK_ERRNO(setrlimit(RLIMIT_NOFILE, &(struct rlimit){45, 44}), EINVAL);
  CHECK_ERRNO(dup2(2, 40), EBADF);

  CHECK_EQ(setrlimit(RLIMIT_NICE, &(struct rlimit){0, 0}), 0);
  CHECK_EQ(setpriority(PRIO_PROCESS, 0, 19), 0);
  CHECK_EQ(getpriority(PRIO_PROCESS, 0), 19);
  CHECK_ERRNO(setpriority(PRIO_PROCESS, 0, 5), EACCES);

  cpu_set_t cores;
  CHECK(sched_getaffinity(0, sizeof cores, &cores) == 0 && CPU_ISSET(sched_getcpu(), &cores));
  CHECK(!in_guest() || CPU_COUNT(&cores) == 1);
}
