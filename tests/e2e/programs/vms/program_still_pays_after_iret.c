#include <unistd.h>
int main(void) {
  ualarm(1000, 0);
  asm volatile(
      "mov %ss, %eax; mov %rsp, %rcx; push %rax; push %rcx; pushf; mov %cs, %eax; push %rax;"
      "lea 1f(%rip), %rax; push %rax; iretq; 1: mov $100000000, %ecx; 2: dec %ecx; jnz 2b");
}
