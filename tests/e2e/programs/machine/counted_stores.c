// Runs STORE with rax from -STORES up to -1, and prints the sum of the data.
#include <stdio.h>

#ifndef STORE
#define STORE ""
#define STORES 1
#endif

volatile unsigned char data[4 * STORES];

int main(void) {
  __asm__ volatile("mov $-%c0, %%rax; 1: " STORE "; inc %%rax; jnz 1b" ::"i"(STORES) : "rax", "memory");
  int sum = 0;
  for (size_t index = 0; index < sizeof data; ++index) {
    sum += data[index];
  }
  printf("%d\n", sum);
}
