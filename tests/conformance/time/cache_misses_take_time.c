// The same instructions take far longer when their data misses the caches, and no longer once it stops missing.
// guest-only: a busy host's caches are not the program's alone
// guest-options: --cpu modelled

#include "check.h"

enum { kWords = 1 << 23 };

// The steps make one cycle through all the words.
static void link_up(uint64_t* words, uint64_t count) {
  for (uint64_t at = 0; at < count; ++at) {
    words[at] = (at * 6364136223846793005 + 1442695040888963407) & (count - 1);
  }
}

__attribute__((noinline)) static int64_t time_chase(const volatile uint64_t* words, int steps) {
  const int64_t began = now_ns();
  for (uint64_t at = 0; steps > 0; --steps) {
    at = words[at];
  }
  return now_ns() - began;
}

int main(void) {
  static uint64_t near[1024], far[kWords];
  link_up(near, 1024);
  link_up(far, kWords);
  const int64_t hits = time_chase(near, 20000000) / 20;
  const int64_t misses = time_chase(far, 1000000);
  CHECK(misses > 30 * hits);
  CHECK(time_chase(near, 20000000) / 20 < 2 * hits);
  return 0;
}
