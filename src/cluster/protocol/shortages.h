#pragma once

#include <optional>
#include <string>
#include <utility>

#include "cluster/protocol/ledger.h"
#include "engine/planner.h"

namespace simclock::cluster {

// A host has too little room for what the epoch gave it. That is no fault of the host's.
struct Shortage {
  enum class Of : uint8_t {
    kMemory,
    kDisk,   // For its guests' files, or their packs.
    kCopies  // For those that it was to keep.
  };
  HostId host = 0;
  Of of = Of::kDisk;
  std::string reason;
};

// Whether another plan is worth trying after a shortage. Sizes are estimates, so only a real shortage ends a run.
class Shortages {
 public:
  void begin_epoch(const engine::Plan& plan) {
    before_this_epoch_ = std::exchange(in_this_epoch_, std::nullopt);
    is_overfull_ = plan.fill > engine::kFullHost;
  }

  // Counts it. It is hopeless if the epoch was planned in full knowledge of the last one, and could not do better.
  bool is_hopeless(const Shortage& shortage, Instant shown_until) {
    count_ = shown_until > std::exchange(counted_since_, shown_until) ? 1 : count_ + 1;
    in_this_epoch_ = shortage.of;
    return count_ >= kMostWithoutProgress ||
           (shortage.of == Shortage::Of::kCopies ? before_this_epoch_ == shortage.of
                                                 : before_this_epoch_ && is_overfull_);
  }

  // Room has been made in another way.
  void start_over() { *this = {}; }

 private:
  static constexpr uint32_t kMostWithoutProgress = 16;

  std::optional<Shortage::Of> in_this_epoch_;
  std::optional<Shortage::Of> before_this_epoch_;
  bool is_overfull_ = false;
  Instant counted_since_;
  uint32_t count_ = 0;
};

}  // namespace simclock::cluster
