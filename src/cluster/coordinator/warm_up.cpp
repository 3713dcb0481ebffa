#include "cluster/coordinator/warm_up.h"

#include <algorithm>

#include "base/anchored.h"
#include "base/serialize.h"
#include "cluster/agent/agent.h"
#include "cluster/coordinator/local_agents.h"
#include "cluster/coordinator/outline.h"
#include "cluster/coordinator/record_gatherer.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/file_store.h"
#include "cluster/store/parity.h"
#include "cluster/store/vote_file.h"
#include "engine/worker/pieces.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

fs::path host_folder(const fs::path& results, HostId host, const std::string& run) {
  return run_folder(LocalAgents::data_folder(results, host), run);
}

bool is_past_of(const Setup& warm_up, const Setup& run) {
  const ScenarioOutline its(warm_up.scenario);
  const ScenarioOutline own(run.scenario);
  return warm_up.build == run.build && warm_up.hosts == run.hosts && warm_up.fingerprints == run.fingerprints &&
         warm_up.traits == run.traits && warm_up.settings.traced_guests == run.settings.traced_guests &&
         encode(warm_up.bundle) == encode(run.bundle) &&
         ((its == own && is_repeatable(run.scenario)) || warm_up.settings.stop_at <= its.common_until(own));
}

// The outline only predicts how far ahead of a checkpoint packets will have been followed. The checkpoint knows.
bool looked_past_parting(const Setup& warm_up, const Setup& run, Instant foreseen_until) {
  const ScenarioOutline its(warm_up.scenario);
  const ScenarioOutline own(run.scenario);
  return its != own && !its.agrees_until(own, foreseen_until);
}

std::optional<History> find_history(const fs::path& warm_up, const std::string& id, const Setup& setup) {
  const auto its_setup = decode_setup(read_if_there(host_folder(warm_up, 0, id) / kSetupFile));
  if (!its_setup || !is_past_of(*its_setup, setup)) {
    return std::nullopt;
  }
  std::map<HostId, Vote> votes;
  for (HostId host = 0; host < setup.hosts; ++host) {
    votes[host] = VoteFile(host_folder(warm_up, host, id)).vote();
  }
  std::optional<History> history = newest_history(votes);
  if (!history || history->ledger.checkpoint.at != its_setup->settings.stop_at) {
    return std::nullopt;
  }
  Instant foreseen_until = history->ledger.checkpoint.at;
  for (const StoredFile& file : history->files()) {
    const auto holder = std::ranges::find_if(
        votes, [&](const auto& vote) { return FileStore(host_folder(warm_up, vote.first, id)).holds(file); });
    if (holder == votes.end()) {
      return std::nullopt;
    }
    if (engine::is_network_piece(file.name)) {
      foreseen_until =
          std::max(foreseen_until, engine::foreseen_until(host_folder(warm_up, holder->first, id) / file.name));
    }
  }
  return looked_past_parting(*its_setup, setup, foreseen_until) ? std::nullopt : history;
}

}  // namespace

std::optional<History> adopt_warm_up(const fs::path& warm_up, const fs::path& results, const std::string& run,
                                     const Setup& setup) try {
  const auto summary = ResultsFolder(warm_up).summary();
  std::optional<History> history = summary ? find_history(warm_up, summary->run, setup) : std::nullopt;
  if (!summary || !history) {
    return std::nullopt;
  }
  for (HostId host = 0; host < setup.hosts; ++host) {
    anchored::create_directories(host_folder(results, host, run));
    FileStore(host_folder(results, host, run)).adopt(host_folder(warm_up, host, summary->run));
  }
  history->ledger.electorates.clear();
  history->ledger.recoveries.clear();
  return history;
} catch (const std::runtime_error&) {
  for (HostId host = 0; host < setup.hosts; ++host) {
    fs::remove_all(host_folder(results, host, run) / kLogsFolder);
    fs::remove_all(host_folder(results, host, run) / kParityFolder);
    fs::remove_all(host_folder(results, host, run) / kCheckpointsFolder);
  }
  return std::nullopt;
}

}  // namespace simclock::cluster
