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

void Renewal::look(Instant now, size_t translated_blocks) {
  next_look_ = next_look_after(now);
  const Duration cost = std::max(kTimeForABlock * static_cast<int64_t>(translated_blocks), kLeastTimeToTranslate);
  is_due_ = running_ >= std::clamp(2 * in_earlier_generations_, kShortestLife * cost, kLongestLife * cost);
}

}  // namespace simclock::machine::translation
