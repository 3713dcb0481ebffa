#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// Has the members read their copies again: from time to time the logs and the packs, which may last as long, and
// the logs once more before the run is called saved to its end.
// Nothing else finds damage that leaves a file's size and times alone. A host that finds any reports
// trouble, and the next epoch replaces the copy. Each host says what it has read, and each copy needs a reader.
class LogPatrol {
 public:
  LogPatrol(Team& team, Duration host_timeout, WallTime now)
      : team_(team), least_rest_(kTimeoutsBetweenRounds * host_timeout), due_(now + least_rest_) {}

  // `logs_are_whole`: they will grow no more.
  void advance(bool logs_are_whole, WallTime now, const std::function<std::vector<StoredFile>()>& list_files) {
    if (round_.done() && !std::exchange(is_counted_, true)) {
      count_readers(list_files());
    }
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

  void on_obtained(HostId host, const Obtained& answer) {
    if (round_.take(host, answer)) {
      for (const std::string& name : answer.read) {
        if (const auto asked = readers_.find(name); asked != readers_.end()) {
          asked->second.insert(host);
        }
      }
    }
  }

  [[nodiscard]] bool has_read_all() const {
    return is_last_ && round_.done() && (is_counted_ || readers_.empty()) && !short_of_copies_;
  }
  // A file that too few members have read. The epoch must then end, so that the next makes its copies.
  [[nodiscard]] const std::optional<std::string>& short_of_copies() const { return short_of_copies_; }

 private:
  static constexpr int kTimeoutsBetweenRounds = 2;
  // Logs grow without end, and the disks have other work.
  static constexpr int kRestPerRound = 50;

  void begin_round(const std::vector<StoredFile>& files) {
    Shipment shipment;
    readers_.clear();
    // A host on its own claims no copies.
    if (team_.keeps_two_copies()) {
      readers_[kScenarioFiles];
      std::ranges::for_each(team_.keepers(), [&](HostId keeper) { shipment[keeper]; });
      for (const StoredFile& file : files) {
        readers_[file.name];
        for (const HostId keeper : team_.may_keep[file.name]) {
          if (shipment.contains(keeper)) {
            shipment[keeper].push_back({file});
          }
        }
      }
    }
    is_counted_ = false;
    round_ = {};
    round_.send(team_, Obtain::Purpose::kReread, shipment);
  }

  // What a later checkpoint does not need may have been pruned during the round.
  void count_readers(std::vector<StoredFile> needed) {
    needed.push_back({kScenarioFiles});
    for (const StoredFile& file : needed) {
      if (const auto read = readers_.find(file.name); read != readers_.end() && read->second.size() < team_.copies()) {
        short_of_copies_ = file.name;
      }
    }
  }

  Team& team_;
  Duration least_rest_;
  WallTime due_;
  WallTime began_;
  Delivery round_;
  bool is_last_ = false;
  std::map<std::string, Hosts> readers_;  // Of each file of the round.
  bool is_counted_ = false;
  std::optional<std::string> short_of_copies_;
};

}  // namespace simclock::cluster
