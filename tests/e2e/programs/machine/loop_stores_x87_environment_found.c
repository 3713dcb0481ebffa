#include "host_shows_through.h"

#include <signal.h>
static volatile int rang;
static void ring(int number) { rang = 1; }
int main(void) {
  unsigned state[7], seen = 0;
  char* last = 0;
  signal(SIGALRM, ring);
  alarm(1);
  while (!rang) {
    __asm__ volatile("fld1; 1: fstp %%st(0); fnstenv %0; fldenv %0; lea 1b(%%rip), %1" : "=m"(state), "=r"(last));
    seen |= state[3];
  }
  printf("%d", seen == (unsigned)(long)last);
}
