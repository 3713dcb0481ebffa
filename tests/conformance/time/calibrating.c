// A loop that doubles its work until that takes over a microsecond soon ends.
// guest-options: --cpu modelled
#include "check.h"

static int64_t time_of(int rounds) {
  const int64_t before = now_ns();
  for (volatile int round = 0; round < rounds; ++round) {
  }
  return now_ns() - before;
}

int main(void) {
  for (int trial = 0; trial < 10; ++trial) {
    for (int rounds = 8; time_of(rounds) <= 1000; rounds *= 2) {
      CHECK(rounds < 1 << 24);
    }
  }
}
