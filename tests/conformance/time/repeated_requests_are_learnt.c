// Branches that follow data cost less when the same data comes again and again than when it is new each time.
// guest-only: not every host's predictor is that large
// guest-options: --cpu modelled

#include "check.h"

enum { kRequests = 1000, kBranches = 20000 };

static int64_t time_requests(int differ) {
  const int64_t began = now_ns();
  for (int request = 0; request < kRequests; ++request) {
    uint64_t state = 1 + differ * request;
    for (int branch = 0; branch < kBranches; ++branch) {
      state = state * 6364136223846793005 + 1442695040888963407;
      __asm__ volatile("test %0, %0; js 1f; .rept 7; nop; .endr; 1:" : : "r"(state) : "cc");
    }
    getppid();
  }
  return now_ns() - began;
}

int main(void) {
  const int64_t fresh = time_requests(1);
  const int64_t repeated = time_requests(0);
  CHECK(3 * repeated < 2 * fresh);
}
