#include "translation_shows.h"

int main(void) {
  unsigned first[7], loaded[7], saved[27], cleared[7];
  char* last;
  asm volatile("lea 1f(%%rip), %0; 1: fld1; fnclex" : "=r"(last));
  asm volatile("fnstenv %0; fld1; fldenv %0; fnstenv %1; fnsave %2; fld1; fninit; fnstenv %3"
               : "=m"(first), "=m"(loaded), "=m"(saved), "=m"(cleared));
  printf("%d", first[3] == (unsigned)(long)last && loaded[3] == first[3] && saved[3] == first[3] && cleared[3] == 0);
}
