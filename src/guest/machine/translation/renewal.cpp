#include "guest/machine/translation/renewal.h"

#include <algorithm>
#include <bit>
#include <cstdint>

namespace simclock::machine::translation {
namespace {

constexpr Duration kTimeForABlock = 2us;
// A generation lasts so many times as long as it took to translate.
constexpr int64_t kShortestLife = 15, kLongestLife = 200;
constexpr Duration kLeastTimeToTranslate = 50ms;
// The first ends sooner if its threads have settled into computing, since their stops then show which calls to inline.
constexpr size_t kLeastSteadyStops = 3000, kBlocksForASteadyStop = 6;
// A grant that lasts so long may never come to the next look, and no other worker can be in step with it.
constexpr Duration kLongGrant = 100ms;

// Workers keep in step, so while one translates all wait. They therefore look at the same virtual instants.
Instant next_look_after(Instant now) {
  constexpr uint64_t kLooksInADoubling = 4, kShortestTerm = 1 << 26, kLongestTerm = uint64_t{1} << 33;
  const auto time = static_cast<uint64_t>(to_ns(now));
  const uint64_t term = std::clamp(std::bit_floor(time) / kLooksInADoubling, kShortestTerm, kLongestTerm);
  return at_ns(static_cast<int64_t>((time / term + 1) * term));
}

}  // namespace

Renewal Renewal::successor() const {
  Renewal next;
  next.next_look_ = next_look_;
  next.in_earlier_generations_ = in_earlier_generations_ + running_;
  return next;
}

bool Renewal::note_running(Duration time) {
  running_ += time;
  return running_ >= running_at_wake_ + kLongGrant;
}

void Renewal::look(Instant now, size_t translated_blocks) {
  next_look_ = next_look_after(now);
  judge(translated_blocks);
}

void Renewal::judge(size_t translated_blocks) {
  if (translated_blocks > steady_blocks_ + steady_blocks_ / 4) {
    steady_blocks_ = translated_blocks;
    steady_stops_ /= 2;
  }
  const Duration cost = std::max(kTimeForABlock * static_cast<int64_t>(translated_blocks), kLeastTimeToTranslate);
  is_due_ = running_ >= std::clamp(2 * in_earlier_generations_, kShortestLife * cost, kLongestLife * cost) ||
            (in_earlier_generations_ == 0s &&
             steady_stops_ >= std::max(kLeastSteadyStops, translated_blocks / kBlocksForASteadyStop));
}

}  // namespace simclock::machine::translation
