#include "study/old_sums.h"

#include "cluster/agent/agent.h"
#include "cluster/coordinator/hosts/local_agents.h"
#include "cluster/coordinator/reporting/account.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/disk.h"
#include "cluster/store/setup.h"
#include "cluster/store/vote_file.h"
#include "records/analysis/metrics.h"
#include "scenario/load.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;

std::optional<records::Measurements> measure_by_setup(cluster::Summary summary, const fs::path& results) try {
  for (cluster::HostId host = 0; host < summary.hosts; ++host) {
    const fs::path folder = cluster::run_folder(cluster::LocalAgents::data_folder(results, host), summary.run);
    const auto setup = cluster::decode_setup(cluster::read_if_there(folder / cluster::kSetupFile));
    const auto history = cluster::VoteFile(folder).vote().accepted;
    if (setup && history && history->ledger.outcome) {
      cluster::describe_outcome(summary, *history->ledger.outcome, setup->scenario);
      return records::measure(setup->scenario.metrics, results, *summary.finished_guests);
    }
  }
  return std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;  // The scenario's file may do.
}

scenario::Scenario scenario_at(const Study& study, const Point& point) {
  constexpr std::string_view kSet = "--set=";
  scenario::Overrides overrides;
  for (const std::string& argument : study.scenario_arguments) {
    if (argument.starts_with(kSet)) {
      overrides.assignments.push_back(argument.substr(kSet.size()));
    }
  }
  for (size_t axis = 0; axis < study.keys.size(); ++axis) {
    if (study.keys[axis] != kSeedKey) {
      overrides.assignments.push_back(study.keys[axis] + "=" + point.at(axis));
    }
  }
  return scenario::load_scenario(study.scenario_file, overrides);
}

// Some may be wrong, since the scenario's file may have been edited, and the summary need not say who finished.
std::vector<records::Measurements> measure_again(const Study& study, const Point& point, const fs::path& results) try {
  const std::optional<cluster::Summary> summary = cluster::ResultsFolder(results).summary();
  if (!summary || !summary->ended || summary->metrics.empty()) {
    return {};
  }
  if (auto measured = measure_by_setup(*summary, results)) {
    return {std::move(*measured)};
  }
  if (!fs::is_regular_file(study.scenario_file)) {
    return {};
  }
  const scenario::Scenario scenario = scenario_at(study, point);
  const size_t guests = records::SavedRun(results).guest_count();
  if (scenario.guests.size() != guests) {
    return {};
  }
  std::set<GuestId> all;
  for (GuestId guest = 0; guest < guests; ++guest) {
    all.insert(guest);
  }
  return {records::measure(scenario.metrics, results, summary->finished_guests.value_or(all)),
          records::measure(scenario.metrics, results, {})};
} catch (const std::runtime_error&) {
  return {};  // The summary's figures will do, and `verify` names the damage.
}

}  // namespace

std::multimap<std::string, records::ComputedMetric> sums_of(const Study& study, const Point& point,
                                                            const fs::path& folder) {
  const fs::path results = folder / study.name_of(point);
  std::multimap<std::string, records::ComputedMetric> sums;
  if (records::may_lack_sums_as_decimals(results)) {
    for (const records::Measurements& again : measure_again(study, point, results)) {
      for (const auto& [name, sum] : again.sums) {
        sums.insert({name, {sum.in_binary, sum.as_decimals}});
      }
    }
  }
  sums.merge(records::computed_metrics(results));
  return sums;
}

}  // namespace simclock::study
