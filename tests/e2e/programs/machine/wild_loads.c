// Loads from where bad pointers lead, and prints the addresses that are not mapped and yet did not fault.
#include <setjmp.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/auxv.h>
#include <sys/mman.h>

static sigjmp_buf back;

static void on_fault(int number) { siglongjmp(back, number); }

static void try(uint64_t address) {
  if (sigsetjmp(back, 0) == 0) {
    *(volatile char*)address;
    if (msync((void*)(address & -4096), 1, MS_ASYNC) != 0) {
      printf("%lx ", address);
    }
  }
}

int main(void) {
  sigaction(SIGSEGV, &(struct sigaction){.sa_handler = on_fault, .sa_flags = SA_NODEFER}, NULL);
  for (uint64_t address = 0; address < 8L << 30; address += 1 << 20) {
    try(address);
  }
  const uint64_t own[] = {(uint64_t)&back, (uint64_t)own, (uint64_t)stdout, getauxval(AT_SYSINFO_EHDR)};
  for (int each = 0; each < 4; ++each) {
    for (uint64_t distance = 1; distance < 1L << 47; distance *= 2) {
      try(own[each] + distance);
      try(own[each] - distance);
    }
    for (uint64_t distance = 0; distance < 2L << 30; distance += 1 << 20) {
      try(own[each] + distance);
    }
  }
  for (uint64_t distance = 0; distance < 1 << 28; distance += 1 << 15) {
    try((1L << 47) - distance);
  }
  printf("done");
}
