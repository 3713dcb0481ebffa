#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// Has the members read their copies again: from time to time the logs and the packs, which may last as long, and
// the logs once more before the run is called saved to its end.
// Nothing else finds damage that leaves a file's size and times alone. A host that finds any reports
// trouble, and the next epoch replaces the copy.
class LogPatrol {
 public:
  LogPatrol(Team& team, Duration host_timeout, WallTime now)
      : team_(team), least_rest_(kTimeoutsBetweenRounds * host_timeout), due_(now + least_rest_) {}

  // `logs_are_whole`: they will grow no more.
  void advance(bool logs_are_whole, WallTime now, const std::function<std::vector<StoredFile>()>& list_files) {
    if (round_.done() && !is_last_) {
      due_ = now + std::max(least_rest_, (now - began_) * kRestPerRound);
      round_ = {};
    }
    if (!is_last_ && (logs_are_whole || (!round_.sent() && now >= due_))) {
      is_last_ = logs_are_whole;
      began_ = now;
      begin_round(list_files());
    }
  }

  // After the members have changed.
  void start_over() {
    round_ = {};
    is_last_ = false;
  }

  void on_obtained(HostId host, const Obtained& answer) { round_.take(host, answer); }

  [[nodiscard]] bool has_read_all() const { return is_last_ && round_.done(); }

 private:
  static constexpr int kTimeoutsBetweenRounds = 2;
  // Logs grow without end, and the disks have other work.
  static constexpr int kRestPerRound = 50;

  void begin_round(const std::vector<StoredFile>& logs) {
    Shipment shipment;
    // A host on its own claims no copies.
    for (const HostId member : team_.keeps_two_copies() ? team_.members : Hosts{}) {
      std::ranges::transform(logs, std::back_inserter(shipment[member]),
                             [](const StoredFile& log) { return Wanted{log}; });
    }
    round_ = {};
    round_.send(team_, Obtain::Purpose::kReread, shipment);
  }

  Team& team_;
  Duration least_rest_;
  WallTime due_;
  WallTime began_;
  Delivery round_;
  bool is_last_ = false;
};

}  // namespace simclock::cluster
