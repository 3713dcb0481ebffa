// The stack ends at its limit, and a running program can raise that.
#include <sys/resource.h>

#include "check.h"

#define MIB (1 << 20)

__attribute__((noinline)) static int descend(int levels) {
  volatile char frame[4000];
  frame[0] = 1;
  return levels == 0 ? 0 : descend(levels - 1) + frame[0];
}

static int use_stack_in_child(int limit_mib, int used_mib) {
  const pid_t child = fork();
  if (child == 0) {
    struct rlimit limit;
    CHECK_EQ(getrlimit(RLIMIT_STACK, &limit), 0);
    limit.rlim_cur = (rlim_t)limit_mib * MIB;
    CHECK_EQ(setrlimit(RLIMIT_STACK, &limit), 0);
    CHECK_EQ(setrlimit(RLIMIT_CORE, &(struct rlimit){0}), 0);
    _exit(descend(used_mib * 256) == used_mib * 256 ? 0 : 1);
  }
  return wait_for(child);
}

int main(void) {
  CHECK_EQ(use_stack_in_child(8, 7), 0);
  CHECK_EQ(use_stack_in_child(8, 9), 128 + SIGSEGV);
  CHECK_EQ(use_stack_in_child(16, 15), 0);
  CHECK_EQ(use_stack_in_child(16, 17), 128 + SIGSEGV);
  return 0;
}
