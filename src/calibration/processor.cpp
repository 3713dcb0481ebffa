#include <unistd.h>

#include <bit>
#include <utility>

#include "base/hash.h"
#include "calibration/anonymous_memory.h"
#include "calibration/calibration.h"
#include "calibration/stopwatch.h"

namespace simclock::calibration {
namespace {

constexpr size_t kLineBytes = 64;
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

// Loads lines in a scattered order that repeats only after all of them. Each address waits for the load before.
class Chase {
 public:
  static constexpr int kLoads = 2000;

  // The memory holds zeros, and `bytes` is a power of two.
  Chase(const uint8_t* memory, size_t bytes) : memory_(memory), lines_(bytes / kLineBytes) {}

  Picoseconds time_load() {
    constexpr uint64_t kMultiplier = 6364136223846793005;
    const auto chase = [&] {
      for (uint64_t done = 0, loaded = 0; done < kLoads; ++done) {
        line_ = (line_ * kMultiplier + 1) & (lines_ - 1);
        loaded = memory_[line_ * kLineBytes + loaded];
      }
    };
    return time_once(chase) / kLoads;
  }

 private:
  const volatile uint8_t* memory_;
  size_t lines_;
  uint64_t line_ = 0;
};

// Other cores empty the last cache quickly. So each trial comes straight after a sweep, whose end has pushed its start
// out of this core's own caches.
Picoseconds time_cache_miss() {
  const size_t own_cache = std::bit_ceil<size_t>(std::max(sysconf(_SC_LEVEL2_CACHE_SIZE), 1L << 20));
  const AnonymousMemory memory(3 * own_cache);
  memory.touch();
  Chase chase(memory.data(), own_cache);
  return undisturbed([&] {
    for (size_t offset = 0; offset < memory.size(); offset += kLineBytes) {
      static_cast<volatile uint8_t*>(memory.data())[offset] = 0;
    }
    return chase.time_load();
  });
}

Picoseconds time_memory_miss() {
  const AnonymousMemory memory(kBytesInMemory);
  memory.touch();
  Chase chase(memory.data(), memory.size());
  return undisturbed<50>([&] { return chase.time_load(); });
}

}  // namespace

void measure_processor(Profile& profile) {
  profile.cycle = time_cycle();
  // Half of the random ones are mispredicted.
  profile.branch_miss = 2 * (time_branch(1) - time_branch(0));
  profile.cache_miss = time_cache_miss();
  profile.memory_miss = time_memory_miss();
}

}  // namespace simclock::calibration
