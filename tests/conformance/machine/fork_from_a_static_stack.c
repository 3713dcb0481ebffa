// A fixed-address program forks while it runs on a static stack, and the child has all of its large static data.
// link-options: -no-pie
#include <ucontext.h>

#include "check.h"

static char data[600000], stack[65536];

static void fork_and_compare(void) {
  const pid_t child = fork();
  if (child == 0) {
    _exit(data[0] != 7 || memcmp(data, data + 1, sizeof data - 1) != 0);
  }
  CHECK_EQ(wait_for(child), 0);
}

int main(void) {
  ucontext_t inner, outer;
  memset(data, 7, sizeof data);
  CHECK_EQ(getcontext(&inner), 0);
  inner.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
  inner.uc_link = &outer;
  makecontext(&inner, fork_and_compare, 0);
  CHECK_EQ(swapcontext(&outer, &inner), 0);
  return 0;
}
