#include <stdio.h>
int main(void) {
  unsigned long number;
  asm volatile("1: rdrand %0; jnc 1b" : "=r"(number) : : "cc");
  printf("%lx", number);
}
