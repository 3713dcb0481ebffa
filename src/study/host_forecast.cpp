#include "study/host_forecast.h"

#include <algorithm>
#include <numeric>

#include "cluster/results/results_folder.h"
#include "study/table.h"

namespace simclock::study {
namespace {

constexpr Duration kTimeBetweenLooks = 200ms;
constexpr uint64_t kBytesOfAFewLines = 2048;

bool has_completed(const HostForecast::Run& run) { return run.has_ended && status_of(run.results) == "completed"; }

}  // namespace

HostForecast::Run& HostForecast::follow(std::filesystem::path results, std::vector<HostId> hosts) {
  next_look_ = {};
  const double free_in = 1.0 / std::max<size_t>(hosts.size(), 1);
  return runs_.emplace_back(Run{.results = std::move(results), .hosts = std::move(hosts), .outlook = {free_in}});
}

bool HostForecast::update() {
  const WallTime now = WallClock::now();
  if (now < next_look_ && !runs_.empty() && std::ranges::none_of(runs_, &Run::has_ended)) {
    return false;
  }
  next_look_ = now + kTimeBetweenLooks;
  for (const Run& run : runs_) {
    if (runs_are_alike_ && !pattern_ && has_completed(run)) {
      take_as_pattern(run);
    }
  }
  if (pattern_) {
    std::ranges::for_each(runs_, [this](Run& run) { look_at(run); });
  }
  runs_.remove_if(std::mem_fn(&Run::has_ended));
  return true;
}

void HostForecast::take_as_pattern(const Run& run) {
  try {
    pattern_.emplace(run.results, hosts_);
    patterns_seconds_ = pattern_->seconds() * speedup_of(run);
  } catch (const std::runtime_error&) {
    // Somebody has changed its folder. The next will do.
  }
}

void HostForecast::look_at(Run& run) {
  double slowest = 0;
  std::ranges::for_each(run.hosts, [&](HostId host) { slowest = std::max(slowest, run_takes_on(host)); });
  const auto lines = cluster::ResultsFolder(run.results).recent_progress(kBytesOfAFewLines);
  run.outlook = pattern_->outlook_of(lines.empty() ? cluster::ProgressLine{} : lines.back(), slowest / speedup_of(run));
  run.outlook.run_takes *= speedup_of(run);
  if (has_completed(run)) {
    std::ranges::for_each(run.hosts, [&](HostId host) { last_seconds_[host] = run.outlook.run_takes; });
  }
}

double HostForecast::speedup_of(const Run& run) const {
  const std::vector<double>& speedups = pattern_->speedups();
  return speedups[std::clamp<size_t>(run.hosts.size(), 1, speedups.size()) - 1];
}

double HostForecast::run_takes_on(HostId host) const {
  const auto last = last_seconds_.find(host);
  return last == last_seconds_.end() ? patterns_seconds_ : last->second;
}

std::vector<cluster::HostId> HostForecast::next_team(const std::vector<HostId>& free, size_t waiting) const {
  std::vector<LaneOutlook> lanes(free.size());
  std::ranges::transform(free, lanes.begin(), [this](HostId host) { return LaneOutlook{0, run_takes_on(host)}; });
  for (const Run& run : runs_) {
    lanes.insert(lanes.end(), run.hosts.size(), run.outlook);
  }
  // With nothing to go by, hosts that no other run wants are all offered. A run uses those that it gains from.
  std::vector<double> hoped_for(free.size());
  std::iota(hoped_for.begin(), hoped_for.end(), 1);
  std::vector<HostId> team;
  for (const size_t lane : lanes_for_next_run(lanes, waiting, pattern_ ? pattern_->speedups() : hoped_for)) {
    team.push_back(free[lane]);
  }
  return team;
}

}  // namespace simclock::study
