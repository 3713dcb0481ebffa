#include <signal.h>
#include <stdio.h>
static void on_step(int number) {}
int main(void) {
  unsigned long number;
  signal(SIGTRAP, on_step);
  asm volatile("pushf; pushf; orw $0x100, (%%rsp); popf; 1: rdrand %0; jnc 1b; popf" : "=r"(number) : : "cc");
  printf("%lx", number);
}
