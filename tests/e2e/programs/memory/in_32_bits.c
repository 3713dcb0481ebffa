#include <stdio.h>
#include <time.h>
unsigned drawn, stack[1024];
void visit(void);
asm("visit: mov %rsp, %r8; mov $stack + 4096, %esp; lcall *there; mov %r8, %rsp; mov %eax, drawn; ret;"
    "there: .long 1f; .word 0x23;"
    ".code32; 1: mov $1000000, %ecx; 2: dec %ecx; jnz 2b; 3: rdrand %eax; jnc 3b; lret; .code64");
int main(void) {
  struct timespec before, after;
  for (int round = 0; round < 2; ++round) {
    clock_gettime(CLOCK_MONOTONIC, &before), visit(), clock_gettime(CLOCK_MONOTONIC, &after);
  }
  printf("%u %ld", drawn, (after.tv_sec - before.tv_sec) * 1000000000 + after.tv_nsec - before.tv_nsec);
}
