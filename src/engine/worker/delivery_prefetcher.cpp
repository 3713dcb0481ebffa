#include "engine/worker/delivery_prefetcher.h"

#include <algorithm>

#include "base/prefetch.h"

namespace simclock::engine {
namespace {

// A core can have only a few dozen misses in flight, and stops at a prefetch beyond those.
constexpr uint32_t kPacketsInAStep = 2;
constexpr uint32_t kGuestsWarmedAhead = 2;

// The counts wrap around.
bool is_before(uint32_t count, uint32_t other) { return static_cast<int32_t>(other - count) > 0; }
uint32_t later_of(uint32_t count, uint32_t other) { return is_before(count, other) ? other : count; }

}  // namespace

void DeliveryPrefetcher::expect(guest::Guest& guest, Instant arrival, ByteView packet) {
  if (added_ - arrived_ < kCapacity && packet.size() >= guest::Guest::kTellingBytes) {
    prefetch(&guest, 1);
    at(added_++) = {&guest, arrival, load<decltype(Expected::head)>(packet.data())};
  }
}

void DeliveryPrefetcher::advance(Instant horizon) {
  while (arrived_ != added_ && at(arrived_).arrival < horizon) {
    ++arrived_;
  }
  // The last step comes first, so that no packet takes two at once.
  for (int step = guest::Guest::kFetchSteps - 1; step >= 0; --step) {
    uint32_t& count = stepped_[step] = later_of(stepped_[step], arrived_);
    const uint32_t ready = step > 0 ? stepped_[step - 1] : added_;
    for (uint32_t left = kPacketsInAStep; left > 0 && is_before(count, ready); --left, ++count) {
      at(count).guest->fetch_for(at(count).head, step);
    }
  }
  warmed_ = later_of(warmed_, arrived_);
  if (warmed_ != added_ && warmed_ - arrived_ < kGuestsWarmedAhead) {
    at(warmed_++).guest->warm_up();
  }
}

}  // namespace simclock::engine
