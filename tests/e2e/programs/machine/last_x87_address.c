#include "translation_shows.h"

int main(void) {
  unsigned state[7];
  char* last;
  asm volatile("lea 1f(%%rip), %1; 1: fld1; fnstenv %0; fninit" : "=m"(state), "=&r"(last));
  printf("%d", state[3] == (unsigned)(long)last);
}
