#pragma once

#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "cluster/protocol/messages.h"
#include "engine/planner.h"

namespace simclock::cluster {

// A host has too little room for what the epoch gave it. That is no fault of the host's.
struct Shortage {
  enum class Of : uint8_t {
    kMemory,
    kDisk,        // For its guests' files, or their packs.
    kCopies,      // For those of the checkpoint and the older records that it was to keep.
    kRecords,     // For the logs that are growing.
    kFinalFiles,  // For its copies of the files that guests have left.
  };
  Of of = Of::kDisk;
  HostId host = 0;
  std::string reason;

  [[nodiscard]] bool is_of_guests() const { return of == Of::kMemory || of == Of::kDisk; }
  bool operator<(const Shortage& other) const {
    return std::tie(of, host, reason) < std::tie(other.of, other.host, other.reason);
  }
};

inline std::optional<Shortage> shortage_in(HostId host, const Trouble& trouble) {
  switch (trouble.kind) {
    case Trouble::Kind::kShortOfMemory:
      return Shortage{Shortage::Of::kMemory, host, trouble.reason};
    case Trouble::Kind::kShortOfDisk:
      return Shortage{Shortage::Of::kDisk, host, trouble.reason};
    case Trouble::Kind::kShortForRecords:
      return Shortage{Shortage::Of::kRecords, host, trouble.reason};
    default:
      return std::nullopt;
  }
}

// Whether another plan is worth trying after an epoch's shortages. Sizes are estimates, so only a real shortage ends a
// run.
class Shortages {
 public:
  void begin_epoch(const engine::Plan& plan) {
    if (!std::exchange(was_short_, false)) {
      forget_earlier();
    }
    is_overfull_ = plan.fill > engine::kFullHost;
  }

  // Counts all that one epoch met. Returns the hopeless ones, which it was planned to avoid, and could not.
  std::set<Shortage> count(const std::set<Shortage>& met, Instant shown_until) {
    epochs_ = shown_until > std::exchange(counted_since_, shown_until) ? 1 : epochs_ + 1;
    was_short_ = true;
    std::set<Shortage> hopeless = met;
    std::erase_if(hopeless, [this](const Shortage& each) {
      return epochs_ < kMostWithoutProgress &&
             !(each.is_of_guests() ? is_overfull_ && !earlier_.empty() : earlier_.contains({each.of, each.host}));
    });
    for (const Shortage& each : met) {
      earlier_.emplace(each.of, each.host);
    }
    return hopeless;
  }

  // The epoch has got as far as a checkpoint, so they were overcome.
  void forget_earlier() { earlier_.clear(); }

  // Room has been made in another way.
  void start_over() { *this = {}; }

 private:
  static constexpr uint32_t kMostWithoutProgress = 16;

  std::set<std::pair<Shortage::Of, HostId>> earlier_;  // Of all epochs since the last that met none.
  bool was_short_ = false;
  bool is_overfull_ = false;
  Instant counted_since_;
  uint32_t epochs_ = 0;
};

}  // namespace simclock::cluster
