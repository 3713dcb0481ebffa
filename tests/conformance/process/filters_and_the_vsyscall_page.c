// A filter is shown the calls of the vsyscall page, at their entries' addresses.
// guest-only: many hosts have turned the page off

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/time.h>

#include "check.h"

int main(void) {
  const uintptr_t page = 0xffffffffff600000;
  struct sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_ABS, __builtin_offsetof(struct seccomp_data, instruction_pointer)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, (uint32_t)page + 2048, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EDOM),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  };
  CHECK_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  CHECK_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps}), 0);
  struct timeval now;
  CHECK_EQ(((long (*)(struct timeval*, void*))page)(&now, NULL), 0);
  CHECK_EQ(((long (*)(time_t*))(page + 1024))(NULL), now.tv_sec);
  CHECK_EQ(((long (*)(unsigned*, unsigned*))(page + 2048))(NULL, NULL), -EDOM);
  if (fork() == 0) {
    _exit(((long (*)(long))(page + 1024))(8) != 0);
  }
  int status = 0;
  CHECK(wait(&status) > 0 && WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
}
