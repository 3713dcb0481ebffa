// Loops on the clock end, with and without a yield.
#include <sched.h>
#include <x86intrin.h>

#include "check.h"

int main(void) {
  for (int yields = 0; yields < 2; ++yields) {
    int64_t last = now_ns();
    for (int64_t end = last + 20 * MS; last < end;) {
      if (yields) {
        sched_yield();
      }
      int64_t now = now_ns();
      CHECK(now >= last);
      last = now;
    }
  }
  for (uint64_t end = __rdtsc() + MS; __rdtsc() < end;) {
  }
}
