// A program may set this flag. It stays through the host's ticks and steps, and it makes `iretq` fault.

#include <setjmp.h>
#include <signal.h>
#include <x86intrin.h>

#include "check.h"

enum { kNestedTaskFlag = 0x4000 };

static sigjmp_buf after_fault;

static void on_fault(int signal) { siglongjmp(after_fault, signal); }

static void return_from_interrupt(void) {
  __asm__ volatile(
      "mov %%rsp, %%rdx; sub $128, %%rsp; mov %%ss, %%eax; push %%rax; push %%rdx; pushfq;"
      "mov %%cs, %%eax; push %%rax; lea 1f(%%rip), %%rax; push %%rax; iretq; 1:"
      :
      :
      : "rax", "rdx", "cc", "memory");
}

int main(void) {
  __writeeflags(__readeflags() | kNestedTaskFlag);
  for (int round = 0; round < 100; ++round) {
    // The host steps through the first instructions after a wake.
    CHECK_EQ(usleep(20000), 0);
    for (int turn = 0; turn < 3000000; ++turn) {
      __asm__ volatile("");
    }
    CHECK((__readeflags() & kNestedTaskFlag) != 0);
  }
  CHECK_EQ(sigaction(SIGSEGV, &(struct sigaction){.sa_handler = on_fault}, NULL), 0);
  if (sigsetjmp(after_fault, 1) == 0) {
    return_from_interrupt();
    return 1;
  }
  __writeeflags(__readeflags() & ~kNestedTaskFlag);
  return_from_interrupt();
  return 0;
}
