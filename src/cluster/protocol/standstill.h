#pragma once

#include <algorithm>
#include <optional>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// Every worker names an instant that it has not passed, and waits there until this is ended.
class Standstill {
 public:
  Standstill(Team& team, uint64_t number) : team_(team), number_(number), awaited_(team.runners) {
    team_.send(team_.runners, Hold{number_});
  }

  void on_held(HostId host, const Held& answer) {
    if (answer.round == number_ && awaited_.erase(host) > 0) {
      latest_ = std::max(latest_, answer.at);
    }
  }

  // Nothing until all have answered. kNever as soon as a worker has finished, since that one never will.
  [[nodiscard]] std::optional<Instant> latest() const {
    return awaited_.empty() || latest_ == kNever ? std::optional(latest_) : std::nullopt;
  }

  void end(std::optional<Instant> checkpoint_at, Instant committed = {}) const {
    team_.checkpoints_ordered += checkpoint_at ? 1 : 0;
    team_.send(team_.runners, EndHold{number_, checkpoint_at, committed, team_.checkpoints_ordered});
  }

 private:
  Team& team_;
  uint64_t number_;
  Hosts awaited_;
  Instant latest_;
};

}  // namespace simclock::cluster
