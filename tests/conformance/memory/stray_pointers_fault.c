// An access that is off by a power of two from the stack or an allocation faults, unless it meets another of the
// program's own mappings. So does a store through text that is taken for a pointer.
// guest-only: the host's addresses are random

#include <setjmp.h>
#include <sys/mman.h>

#include "check.h"

static sigjmp_buf back;

static void on_fault(int number) { siglongjmp(back, number); }

static void check_faults(uintptr_t address) {
  volatile char* place = (char*)address;
  if (msync((char*)(address & -4096), 1, MS_ASYNC) != 0 && sigsetjmp(back, 1) == 0) {
    *place = *place;
    fprintf(stderr, "%lx can be written to\n", address);
    _exit(1);
  }
}

int main(void) {
  signal(SIGSEGV, on_fault);
  char on_stack[64];
  const uintptr_t starts[] = {(uintptr_t)on_stack, (uintptr_t)malloc(1 << 20), (uintptr_t)malloc(16)};
  for (int start = 0; start < 3; ++start) {
    for (int bit = 12; bit < 47; ++bit) {
      check_faults(starts[start] + (1UL << bit));
      check_faults(starts[start] - (1UL << bit));
    }
  }
  check_faults(0x61616161);
  check_faults(0x6c6c6568);
  return 0;
}
