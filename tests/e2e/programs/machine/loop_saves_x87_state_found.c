#include "host_shows_through.h"

static volatile int rang;
static void ring(int number) { rang = 1; }
int main(void) {
  char state[108];
  signal(SIGALRM, ring);
  alarm(1);
  while (!rang) __asm__ volatile("fnsave %0" : "=m"(state));
  printf("rang");
}
