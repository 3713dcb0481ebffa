#include "study/branches.h"

#include <fmt/format.h>
#include <unistd.h>

#include <set>
#include <sstream>

#include "base/anchored.h"
#include "base/deferred_syncs.h"
#include "base/file_descriptor.h"
#include "cluster/agent/agent.h"
#include "cluster/coordinator/local_agents.h"
#include "cluster/results/kept_setup.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/disk.h"
#include "cluster/store/file_store.h"
#include "cluster/store/setup.h"
#include "cluster/store/vote_file.h"
#include "guest/mapped_copy.h"
#include "records/analysis/audit/audit.h"
#include "records/store/folder_tree.h"
#include "records/store/unwritten.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTranslations = ".translations";
constexpr const char* kMappedCopies = ".mapped";
constexpr const char* kListing = ".unsynced";
// A longer run loses little by syncing, and much by a power loss.
constexpr Duration kLongestDeferral = 30s;
constexpr Duration kTimeBetweenRounds = 1s;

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

std::vector<std::string> environment_of_branch(const fs::path& folder, bool is_warm_up, WallTime syncs_from) {
  anchored::create_directories(folder / kMappedCopies);
  std::vector<std::string> environment{
      fmt::format("{}={}", kSyncsDeferredUntil, syncs_from.time_since_epoch().count()),
      fmt::format("{}={}", guest::kCopiesOfOtherRuns, fs::absolute(folder / kMappedCopies).string())};
  // A warm-up's translations would lack the code that faults lead to.
  if (!is_warm_up) {
    environment.push_back("SIMCLOCK_TRANSLATIONS=" + fs::absolute(folder / kTranslations).string());
  }
  for (char** entry = environ; *entry != nullptr; ++entry) {
    environment.emplace_back(*entry);
  }
  return environment;
}

void remove_shared_code(const fs::path& folder) {
  anchored::remove_all(folder / kMappedCopies);
  anchored::remove(folder / kTranslations);
  anchored::remove((folder / kTranslations) += ".partial");
}

LateSyncs::LateSyncs(fs::path folder, const std::vector<std::string>& runs) : folder_(std::move(folder)) {
  for (const std::string& run : runs) {
    unsynced_[run] = WallTime::max();
  }
  if (!runs.empty()) {
    write_file_durably(folder_ / kListing, as_view(listing()));
  }
}

std::string LateSyncs::listing() const {
  std::string text = "# These runs are not on disk yet.\n";
  for (const auto& [run, until] : unsynced_) {
    text += run + '\n';
  }
  return text;
}

void LateSyncs::recover(const Study& study, const fs::path& folder) {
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

WallTime LateSyncs::begin(const std::string& run) {
  const auto found = unsynced_.find(run);
  if (found == unsynced_.end() || found->second != WallTime::max()) {
    return {};
  }
  return found->second = WallClock::now() + kLongestDeferral;
}

void LateSyncs::end(const std::string& run) {
  if (const auto found = unsynced_.find(run); found != unsynced_.end()) {
    found->second = {};
  }
}

void LateSyncs::tick() {
  const WallTime now = WallClock::now();
  if (unsynced_.empty() || now < next_round_ ||
      (synced_.valid() && synced_.wait_for(0s) != std::future_status::ready)) {
    return;
  }
  next_round_ = now + kTimeBetweenRounds;
  const std::vector<std::string> synced = synced_.valid() ? synced_.get() : std::vector<std::string>{};
  std::ranges::for_each(synced, [this](const std::string& run) { unsynced_.erase(run); });
  std::vector<std::string> due;
  for (const auto& [run, until] : unsynced_) {
    if (until < now) {
      due.push_back(run);
    }
  }
  synced_ = std::async(std::launch::async, [folder = folder_, due, listed = synced.empty() ? "" : listing()] {
    try {
      if (!listed.empty()) {
        write_file_durably(folder / kListing, as_view(listed));
      }
      if (!due.empty()) {
        sync_runs(folder, due);
      }
      return due;
    } catch (const std::system_error& error) {
      // A run that goes on may remove a file meanwhile. After a failed sync, another could succeed and save nothing.
      return error.code() == std::errc::no_such_file_or_directory ? std::vector<std::string>{} : throw;
    }
  });
}

void LateSyncs::finish() {
  if (synced_.valid()) {
    std::ranges::for_each(synced_.get(), [this](const std::string& run) { unsynced_.erase(run); });
  }
  if (fs::exists(folder_ / kListing)) {
    std::vector<std::string> runs;
    std::ranges::transform(unsynced_, std::back_inserter(runs), [](const auto& each) { return each.first; });
    sync_runs(folder_, runs);
    anchored::remove(folder_ / kListing);
    sync_path(folder_);
  }
}

}  // namespace simclock::study
