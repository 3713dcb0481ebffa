// Linux keeps the number of the host's core in a segment's limit. A guest has no such segment.
// guest-only: Linux gives the core

#include "check.h"

int main(void) {
  unsigned limit = 12345;
  __asm__ volatile("lsl %1, %0" : "+r"(limit) : "r"(0x7b) : "cc");
  CHECK(limit == 12345);
  return 0;
}
