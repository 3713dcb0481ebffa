#include "study/run_pattern.h"

#include <algorithm>
#include <cmath>

#include "cluster/results/results_folder.h"
#include "records/store/run_description.h"

namespace simclock::study {
namespace {

constexpr uint64_t kMostProgressBytes = 16 << 20;
constexpr size_t kMostHostsOfATeam = 8;
// The plan's slowdown leaves out the run's start and end, and that the slowest of its hosts keeps changing.
constexpr double kPartOfAGainBelieved = 0.85;
// As a part of a run: once that much is done, its own pace counts for more.
constexpr double kWeightOfTheExpected = 0.2;
// A run that has not ended has something left to do.
constexpr double kLeastPartLeft = 0.01;
constexpr double kLeastSeconds = 0.001;

// As it begins. The records do not keep all that the planner would read of its events.
scenario::Scenario scenario_of(const std::filesystem::path& results) {
  const records::RecordsManifest manifest = records::read_manifest(results);
  scenario::Scenario scenario = records::read_run(results, manifest);
  records::read_network(results, manifest, scenario);
  scenario.network.changes.clear();
  std::ranges::for_each(scenario.guests, [](scenario::Guest& guest) { guest.events.clear(); });
  return scenario;
}

}  // namespace

RunPattern::RunPattern(const std::filesystem::path& results, const engine::PlanRequest& hosts)
    : progress_(cluster::ResultsFolder(results).recent_progress(kMostProgressBytes)) {
  if (progress_.empty() || seconds() <= 0) {
    throw std::runtime_error("the run has left no progress");
  }
  if (hosts.hosts.size() < 2) {
    return;
  }
  const scenario::Scenario scenario = scenario_of(results);
  const engine::Planner planner(scenario);
  const auto slowdown_on = [&](size_t count) {
    engine::PlanRequest request = hosts;
    request.hosts.resize(count);
    return planner.sketch(request).predicted_slowdown;
  };
  const double alone = slowdown_on(1);
  for (size_t count = 2; count <= std::min(hosts.hosts.size(), kMostHostsOfATeam); ++count) {
    speedups_.push_back(std::pow(alone / slowdown_on(count), kPartOfAGainBelieved));
  }
  speedups_.erase(std::ranges::max_element(speedups_) + 1, speedups_.end());
}

LaneOutlook RunPattern::outlook_of(const cluster::ProgressLine& now, double expected) const {
  const auto same_place = std::ranges::lower_bound(progress_, now.virtual_ns, {}, &cluster::ProgressLine::virtual_ns);
  // A run that goes on far beyond the pattern's end says nothing of its hosts, and may last as long again.
  if (now.virtual_ns > progress_.back().virtual_ns + progress_.back().virtual_ns / 10) {
    return {now.wall_seconds, expected};
  }
  const double part_left = same_place == progress_.end() ? 0 : 1 - same_place->wall_seconds / seconds();
  const double weight = kWeightOfTheExpected * part_left;
  const double takes = std::max((now.wall_seconds + weight * expected) / (1 - part_left + weight), kLeastSeconds);
  return {std::max(part_left, kLeastPartLeft) * takes, takes};
}

}  // namespace simclock::study
