#include <stdio.h>
int main(void) {
  unsigned long wide, narrow = -1, tiny = 0, flags;
  asm volatile("rdseed %0; rdrand %k1; rdrand %w2; pushf; pop %3" : "=r"(wide), "+r"(narrow), "+r"(tiny), "=r"(flags));
  printf("%lx %lx %lx", wide, narrow, tiny);
  return narrow >> 32 || tiny >> 16 || (unsigned)wide == narrow || (flags & 0x8d5) != 1;
}
