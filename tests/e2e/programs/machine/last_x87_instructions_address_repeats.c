#include "host_shows_through.h"

int main(void) {
  for (int round = 0; round < 300; ++round) {
    unsigned state[7];
    asm volatile("fld1");
    for (volatile int step = 0; step < 2000000; ++step) {
    }
    asm volatile("fnstenv %0; fninit" : "=m"(state));
    printf("%x ", state[3]);
  }
}
