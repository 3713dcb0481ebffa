#include <unistd.h>

#include <bit>
#include <utility>

#include "base/hash.h"
#include "calibration/anonymous_memory.h"
#include "calibration/calibration.h"
#include "calibration/stopwatch.h"

namespace simclock::calibration {
namespace {

// Larger than any cache's share for one core.
constexpr size_t kBytesInMemory = size_t{256} << 20;

// Some cores add constants without taking a cycle, so these add a register.
Picoseconds time_cycle() {
  constexpr int kChain = 100;
  uint64_t sum = 1;
  return time_each(10'000, [&] { asm volatile(".rept %c1\nadd %0, %0\n.endr" : "+r"(sum) : "i"(kChain)); }) / kChain;
}

Picoseconds time_branch(uint64_t random_bits) {
  uint64_t counter = 0;
  uint64_t next = 0;
  hide(random_bits);
  return time_each(50'000, [&] {
    // Drawn a round ahead, so that the branch need not wait for it.
    const uint64_t bits = std::exchange(next, mix64(++counter) & random_bits);
    asm volatile("test %0, %0\njz 1f\nnop\n1:" : : "r"(bits) : "cc");
  });
}

// Each load's address waits for the one before, which gives 0. They go round all the lines in one scattered order, so a
// cache that is too small never hits. `bytes` is a power of two.
Picoseconds time_load(size_t bytes, int loads) {
  constexpr size_t kLineBytes = 64;
  constexpr uint64_t kMultiplier = 6364136223846793005;
  const AnonymousMemory memory(bytes);
  memory.touch();
  uint64_t line = 0;
  uint64_t loaded = 0;
  return time_each(loads, [&] {
    line = (line * kMultiplier + 1) & (bytes / kLineBytes - 1);
    loaded = static_cast<volatile uint8_t*>(memory.data())[line * kLineBytes + loaded];
  });
}

// No larger than it must be, since other cores use the last cache too.
size_t bytes_past_own_caches() { return std::bit_ceil<size_t>(2 * std::max(sysconf(_SC_LEVEL2_CACHE_SIZE), 1L << 20)); }

}  // namespace

void measure_processor(Profile& profile) {
  profile.cycle = time_cycle();
  // Half of the random ones are mispredicted.
  profile.branch_miss = 2 * (time_branch(1) - time_branch(0));
  profile.cache_miss = time_load(bytes_past_own_caches(), 50'000);
  profile.memory_miss = time_load(kBytesInMemory, 10'000);
}

}  // namespace simclock::calibration
