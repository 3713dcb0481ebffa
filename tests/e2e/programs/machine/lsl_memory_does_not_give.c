#include "host_shows_through.h"

int main(void) {
  unsigned limit = 12345;
  unsigned short selector = 0x7b;
  asm volatile("lsl %1, %0" : "+r"(limit) : "m"(selector) : "cc");
  printf("%u", limit);
}
