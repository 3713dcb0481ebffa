#pragma once

#include <filesystem>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "cluster/protocol/ledger.h"
#include "study/run_pattern.h"

namespace simclock::study {

// When a study's hosts will be free, and how long a run takes on each, judging by its runs so far.
class HostForecast {
 public:
  using HostId = cluster::HostId;

  struct Run {
    std::filesystem::path results;
    std::vector<HostId> hosts;
    bool has_ended = false;
    LaneOutlook outlook;  // Of each of its hosts.
  };

  // Runs that are not alike say nothing of their hosts. `hosts` are those that a run might be spread over.
  HostForecast(bool runs_are_alike, engine::PlanRequest hosts)
      : runs_are_alike_(runs_are_alike), hosts_(std::move(hosts)) {}

  // The run is followed until the caller sets its `has_ended`.
  Run& follow(std::filesystem::path results, std::vector<HostId> hosts);
  // False, at no cost, if little can have changed since the last time.
  bool update();
  // Those of the `free` lanes' hosts that should start the next run, if any should.
  [[nodiscard]] std::vector<HostId> next_team(const std::vector<HostId>& free, size_t waiting) const;

 private:
  void take_as_pattern(const Run& run);
  void look_at(Run& run);
  [[nodiscard]] double speedup_of(const Run& run) const;
  [[nodiscard]] double run_takes_on(HostId host) const;

  bool runs_are_alike_;
  engine::PlanRequest hosts_;
  std::list<Run> runs_;
  std::optional<RunPattern> pattern_;
  double patterns_seconds_ = 1;  // On one host.
  std::map<HostId, double> last_seconds_;
  WallTime next_look_;
};

}  // namespace simclock::study
