#include "calibration/calibration.h"

#include <algorithm>
#include <vector>

#include "calibration/pinning.h"

namespace simclock::calibration {
namespace {

using scenario::Picoseconds;
using scenario::Profile;

// A neighbour on the same physical core can halve the speed for seconds on end. So there are many rounds, each on
// another core.
constexpr size_t kRounds = 12;

// Each round keeps to its core, so that no price but the last takes in another's sleep.
template <class Round>
void on_core_after_core(Round round) {
  int core = sched_getcpu();
  for (size_t number = 0; number < kRounds; ++number) {
    const Pinning pinning(core);
    core = pinning.core_after(core);
    round(core);
  }
}

Profile measure_once(int other_core) {
  Profile profile;
  for (const auto measure :
       {measure_processor, measure_calls, measure_network, measure_buffering, measure_threads, measure_processes}) {
    measure(profile);
  }
  measure_core_wake(profile, other_core);
  return profile;
}

bool suffers_from_other_cores(scenario::Price price) {
  return price == &Profile::cache_miss || price == &Profile::memory_miss || price == &Profile::core_wake ||
         price == &Profile::page_forked;
}

// More digits would only be noise.
Picoseconds to_three_digits(Picoseconds price) {
  int64_t unit = 1;
  while (price.count() / unit >= 1000) {
    unit *= 10;
  }
  return Picoseconds{(price.count() + unit / 2) / unit * unit};
}

}  // namespace

Profile measure_machine() {
  std::vector<Profile> rounds;
  on_core_after_core([&](int next_core) { rounds.push_back(measure_once(next_core)); });
  Profile profile;
  for (const scenario::PriceEntry& entry : scenario::kPrices) {
    std::ranges::sort(rounds, {}, entry.price);
    // Most are differences, and the least of those may be one whose other term was disturbed.
    const Profile& chosen = rounds[suffers_from_other_cores(entry.price) ? 0 : kRounds / 6];
    // A price that is a difference can come out below nothing.
    profile.*entry.price = to_three_digits(std::max(chosen.*entry.price, Picoseconds{0}));
  }
  return profile;
}

std::vector<WorkloadTime> measure_workloads() {
  std::vector<WorkloadTime> least = time_workloads();
  on_core_after_core([&](int) {
    std::ranges::transform(least, time_workloads(), least.begin(), [](const auto& one, const auto& other) {
      return std::ranges::min(one, other, {}, &WorkloadTime::time);
    });
  });
  return least;
}

}  // namespace simclock::calibration
