#include <unistd.h>
int main(void) {
  ualarm(20, 0);
  asm volatile(
      "1: mov %cs, %eax; push %rax; lea 2f(%rip), %rax; push %rax; lretq; ud2;"
      "2: pushf; pop %rax; test $0x100, %eax; jz 1b; ud2");
}
