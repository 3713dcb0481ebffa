// Stores all over the first 4 GiB, where truncated pointers and small numbers lead, and prints where that did not
// fault.
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>

static sigjmp_buf back;

static void on_fault(int number) { siglongjmp(back, number); }

int main(void) {
  sigaction(SIGSEGV, &(struct sigaction){.sa_handler = on_fault, .sa_flags = SA_NODEFER}, NULL);
  for (volatile long address = 0; address < 1L << 32; address += 1 << 15) {
    if (sigsetjmp(back, 0) == 0) {
      __sync_fetch_and_add((volatile char*)address, 0);
      printf("%lx ", address);
    }
  }
  printf("done");
}
