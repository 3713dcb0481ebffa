#include <utility>

#include "base/hash.h"
#include "calibration/anonymous_memory.h"
#include "calibration/calibration.h"
#include "calibration/stopwatch.h"

namespace simclock::calibration {
namespace {

// Larger than a core's own caches, and than the shared one.
constexpr size_t kBytesInLastCache = size_t{6} << 20;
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

// Each load's address waits for the one before. The memory holds zeros.
Picoseconds time_load(size_t bytes, int loads) {
  constexpr size_t kLineBytes = 64;
  const AnonymousMemory memory(bytes);
  memory.touch();
  uint64_t counter = 0;
  uint64_t loaded = 0;
  return time_each(loads, [&] {
    loaded =
        static_cast<volatile uint8_t*>(memory.data())[mix64(++counter) % (bytes / kLineBytes) * kLineBytes + loaded];
  });
}

}  // namespace

void measure_processor(Profile& profile) {
  profile.cycle = time_cycle();
  // Half of the random ones are mispredicted.
  profile.branch_miss = 2 * (time_branch(1) - time_branch(0));
  profile.cache_miss = time_load(kBytesInLastCache, 100'000);
  profile.memory_miss = time_load(kBytesInMemory, 10'000);
}

}  // namespace simclock::calibration
