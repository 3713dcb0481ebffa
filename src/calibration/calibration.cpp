#include "calibration/calibration.h"

#include <algorithm>
#include <array>

#include "calibration/pinning.h"

namespace simclock::calibration {
namespace {

using scenario::Picoseconds;
using scenario::Profile;

constexpr size_t kRounds = 5;

// On one core, so that no price but the last takes in another's sleep.
Profile measure_once() {
  const int core = sched_getcpu();
  const Pinning pinning(core);
  Profile profile;
  for (const auto measure :
       {measure_processor, measure_calls, measure_network, measure_buffering, measure_threads, measure_processes}) {
    measure(profile);
  }
  measure_core_wake(profile, pinning.core_after(core));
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
  std::array<Profile, kRounds> rounds;
  std::ranges::generate(rounds, measure_once);
  Profile profile;
  for (const scenario::PriceEntry& entry : scenario::kPrices) {
    std::ranges::sort(rounds, {}, entry.price);
    const Profile& chosen = rounds[suffers_from_other_cores(entry.price) ? 0 : kRounds / 2];
    // A price that is a difference can come out below nothing.
    profile.*entry.price = to_three_digits(std::max(chosen.*entry.price, Picoseconds{0}));
  }
  return profile;
}

}  // namespace simclock::calibration
