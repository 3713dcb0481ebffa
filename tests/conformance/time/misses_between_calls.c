// Cache misses are charged even when each round has a call and then cheap work before it comes to them.
// guest-only: a busy host's caches are not the program's alone
// guest-options: --cpu modelled

#include "check.h"

enum { kWords = 1 << 23, kRounds = 1000 };

static uint64_t far[kWords];

static int64_t time_rounds(int chased) {
  const volatile uint64_t* words = far;
  uint64_t at = 0;
  const int64_t began = now_ns();
  for (int round = 0; round < kRounds; ++round) {
    getppid();
    for (volatile int count = 0; count < 400; ++count) {
    }
    for (int step = 0; step < chased; ++step) {
      at = words[at];
    }
  }
  return now_ns() - began;
}

int main(void) {
  for (uint64_t at = 0; at < kWords; ++at) {
    far[at] = (at * 6364136223846793005 + 1442695040888963407) & (kWords - 1);
  }
  const int64_t cheap = time_rounds(0);
  const int64_t for_each_miss = (time_rounds(10000) - cheap) / kRounds / 10000;
  CHECK(for_each_miss > 15);
}
