#include "engine/worker/cache_warmer.h"

#include <algorithm>

namespace simclock::engine {
namespace {

// In virtual time, under a heavy load.
constexpr Duration kStaysWarmFor = 40us;
// More would push each other out of the cache.
constexpr size_t kMostExpected = 8;

}  // namespace

void CacheWarmer::expect(Instant clock, Instant due, network::Transit& packet) {
  if (due < clock + kStaysWarmFor) {
    forget_before(clock);
    if (expected_.size() < kMostExpected) {
      expected_.push_back({due, &packet});
    }
  }
}

bool CacheWarmer::warm_next(Instant clock, Instant next_event) {
  forget_before(clock);
  if (expected_.empty()) {
    return guests_.warm_next_to_wake(std::min(std::max(clock + kStaysWarmFor, next_event + 1ns), kNever));
  }
  const auto first = std::ranges::min_element(expected_, {}, &Expected::due);
  forwarder_.fetch_way(*first->packet);
  guests_.warm_for(*first->packet);
  expected_.erase(first);
  return true;
}

void CacheWarmer::forget_before(Instant clock) {
  std::erase_if(expected_, [&](const Expected& each) { return each.due < clock; });
}

}  // namespace simclock::engine
