#include "study/unsynced_runs.h"

#include <set>
#include <sstream>

#include "base/anchored.h"
#include "base/file_descriptor.h"
#include "cluster/agent/agent.h"
#include "cluster/coordinator/hosts/local_agents.h"
#include "cluster/results/kept_setup.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/disk.h"
#include "cluster/store/file_store.h"
#include "cluster/store/setup.h"
#include "cluster/store/vote_file.h"
#include "records/analysis/audit/audit.h"
#include "records/store/folder_tree.h"
#include "records/store/unwritten.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;

constexpr const char* kListing = ".unsynced";

void sync_runs(const fs::path& folder, const std::vector<std::string>& runs) {
  std::vector<fs::path> begun;
  for (const std::string& run : runs) {
    if (fs::is_directory(fs::symlink_status(folder / run))) {
      begun.push_back(folder / run);
    }
  }
  records::sync_trees(begun);
  sync_path(folder);
}

bool is_whole(const cluster::ResultsFolder& results) try {
  const std::optional<cluster::Summary> summary = results.summary();
  if (!summary || !summary->ended || results.hosts().empty() || results.usage().hosts.empty() ||
      !cluster::setup_checksum(read_file(records::records_folder(results.path()) / cluster::kKeptSetupFile))) {
    return false;
  }
  cluster::FileStore host(cluster::run_folder(cluster::LocalAgents::data_folder(results.path(), 0), summary->run));
  const auto history = cluster::VoteFile(host.folder()).vote().accepted;
  records::SavedRun run(results.path());
  return history && history->ledger.outcome && cluster::stored_setup_checksum(host.folder()) &&
         std::ranges::all_of(history->ledger.logs(), [&](const auto& log) { return host.holds(log); }) &&
         records::audit(run).passed();
} catch (const std::runtime_error&) {
  return false;
}

void keep_only_if_whole(const fs::path& run) {
  if (!fs::is_directory(fs::symlink_status(run))) {
    return;
  }
  {
    cluster::ResultsFolder results(run);
    results.lock();
    records::write_again_what_is_unwritten(run, {"agents", "hosts"});
    if (is_whole(results)) {
      return results.mend_progress();
    }
    results.remove_run();
  }
  if (holds_nothing(run)) {
    records::remove_tree(run);
  }
}

}  // namespace

void recover_unsynced_runs(const Study& study, const fs::path& folder) {
  const std::string listing = cluster::read_if_there(folder / kListing);
  if (listing.empty()) {
    return;
  }
  std::set<std::string> listed;
  std::istringstream lines(listing);
  for (std::string line; std::getline(lines, line);) {
    listed.insert(line);
  }
  std::vector<std::string> runs;
  for (const Point& point : study.points) {
    if (listed.contains(study.name_of(point))) {
      keep_only_if_whole(folder / runs.emplace_back(study.name_of(point)));
    }
  }
  sync_runs(folder, runs);
  anchored::remove(folder / kListing);
  sync_path(folder);
}

}  // namespace simclock::study
