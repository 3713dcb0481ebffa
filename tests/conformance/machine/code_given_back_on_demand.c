// Code can lose its permission again and again, and get it back in the handler of the fault.

#include <sys/mman.h>

#include "check.h"

enum { kPage = 4096 };

static volatile int faults;

static void on_fault(int number, siginfo_t* info, void* context) {
  (void)number, (void)context;
  ++faults;
  mprotect((char*)info->si_addr - (uintptr_t)info->si_addr % kPage, kPage, PROT_READ | PROT_EXEC);
}

int main(void) {
  unsigned char* code = mmap(NULL, 2L * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(code, (unsigned char[]){0xb8, 3, 0, 0, 0, 0xc3}, 6);  // mov $3, %eax; ret
  memcpy(code + kPage, (unsigned char[]){0xb8, 4, 0, 0, 0, 0xc3}, 6);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL);
  int sum = 0;
  for (int round = 0; round < 5; ++round) {
    CHECK_EQ(mprotect(code, 2L * kPage, PROT_READ), 0);
    for (long call = 0; call < 4; ++call) {
      sum += ((int (*)(void))(code + call % 2 * kPage))();
    }
  }
  CHECK_EQ(sum, 70);
  CHECK_EQ(faults, 10);
  return 0;
}
