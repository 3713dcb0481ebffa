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
    kDisk,     // For its guests' files, or their packs.
    kCopies,   // For those that it was to keep.
    kRecords,  // For the logs that are growing.
  };
  HostId host = 0;
  Of of = Of::kDisk;
  std::string reason;

  [[nodiscard]] bool is_of_guests() const { return of == Of::kMemory || of == Of::kDisk; }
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
    in_this_epoch_ = shortage;
    const auto& last = before_this_epoch_;
    return count_ >= kMostWithoutProgress ||
           (last && (shortage.is_of_guests() ? is_overfull_ : last->of == shortage.of && last->host == shortage.host));
  }

  // The epoch has got as far as a checkpoint, so the last shortage was overcome.
  void forget_last() { before_this_epoch_.reset(); }

  // Room has been made in another way.
  void start_over() { *this = {}; }

 private:
  static constexpr uint32_t kMostWithoutProgress = 16;

  std::optional<Shortage> in_this_epoch_;
  std::optional<Shortage> before_this_epoch_;
  bool is_overfull_ = false;
  Instant counted_since_;
  uint32_t count_ = 0;
};

}  // namespace simclock::cluster
