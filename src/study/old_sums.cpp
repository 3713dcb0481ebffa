#include "study/old_sums.h"

#include "cluster/agent/agent.h"
#include "cluster/coordinator/account.h"
#include "cluster/coordinator/local_agents.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/disk.h"
#include "cluster/store/setup.h"
#include "cluster/store/vote_file.h"
#include "records/analysis/metrics.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;

std::optional<records::Measurements> measure_again(const fs::path& results) try {
  std::optional<cluster::Summary> summary = cluster::ResultsFolder(results).summary();
  if (!summary || !summary->ended || summary->metrics.empty()) {
    return std::nullopt;
  }
  for (cluster::HostId host = 0; host < summary->hosts; ++host) {
    const fs::path folder = cluster::run_folder(cluster::LocalAgents::data_folder(results, host), summary->run);
    const auto setup = cluster::decode_setup(cluster::read_if_there(folder / cluster::kSetupFile));
    const auto history = cluster::VoteFile(folder).vote().accepted;
    if (setup && history && history->ledger.outcome) {
      cluster::describe_outcome(*summary, *history->ledger.outcome, setup->scenario);
      return records::measure(setup->scenario.metrics, results, *summary->finished_guests);
    }
  }
  return std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;  // The summary's figures will do, and `verify` names the damage.
}

}  // namespace

std::map<std::string, records::ComputedMetric> sums_of(const fs::path& results) {
  std::map<std::string, records::ComputedMetric> sums = records::computed_metrics(results);
  if (const auto again = records::may_lack_sums_as_decimals(results) ? measure_again(results) : std::nullopt) {
    for (const auto& [name, as_decimals] : again->computed) {
      sums[name] = {again->figures.at(name), as_decimals};
    }
  }
  return sums;
}

}  // namespace simclock::study
