#include "engine/sync/stand_in.h"

#include <algorithm>
#include <utility>

namespace simclock::engine {

void StandIn::note_feed(size_t peer, Receipt receipt, Instant least_clock) {
  clocks_heard_[peer] = std::move(receipt.clocks);
  for (const uint64_t fingerprint : receipt.packets) {
    owed_.insert(key_of(peer, fingerprint));
  }
  others_clock_ = std::min(others_clock_, least_clock);
  --unfed_;
}

bool StandIn::has_caught_up_with_another(const std::vector<WorkerState>& workers) {
  const size_t count = std::ranges::count_if(clocks_heard_, [&](const std::vector<Instant>& heard) {
    return std::ranges::equal(workers, heard, std::greater_equal{}, &WorkerState::clock);
  });
  return std::exchange(peers_caught_up_with_, count) < count;
}

Instant StandIn::news_heard_until() const {
  Instant until = kNotStarted;
  for (const std::vector<Instant>& heard : clocks_heard_) {
    until = std::max(until, std::ranges::min(heard));
  }
  return until;
}

}  // namespace simclock::engine
