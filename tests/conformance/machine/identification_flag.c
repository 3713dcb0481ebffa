// Programs learn that there is a cpuid by changing this flag. The host's timers strike at any instant, and must not.

#include <x86intrin.h>

#include "check.h"

enum { kIdentificationFlag = 0x200000 };

int main(void) {
  __writeeflags(__readeflags() | kIdentificationFlag);
  for (int round = 0; round < 100; ++round) {
    for (int turn = 0; turn < 3000000; ++turn) {
      __asm__ volatile("");
    }
    CHECK((__readeflags() & kIdentificationFlag) != 0);
  }
  return 0;
}
