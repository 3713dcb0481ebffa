#include "study/false_starts.h"

#include <fmt/format.h>

#include "base/anchored.h"
#include "base/folder_lock.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/protocol/ledger.h"
#include "cluster/results/results_folder.h"
#include "cluster/results/set_aside.h"
#include "study/study.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;

bool can_be_resumed(const cluster::ResultsFolder& folder) try {
  const auto summary = folder.summary();
  return summary && (summary->ended || summary->virtual_seconds > 0 || folder.last_progress().saved_until_ns > 0);
} catch (const std::system_error&) {
  return true;  // Nothing is known, and `resume` will say why.
} catch (const std::runtime_error&) {
  return false;
}

bool could_save_nothing(const cluster::ResultsFolder& folder) try {
  const auto summary = folder.summary();
  return summary && summary->hosts == 1;
} catch (const std::runtime_error&) {
  return false;
}

// Also if it has Shadow's layout, which would bar a new run, or cannot be looked through.
bool may_hold_records(const fs::path& results) try {
  for (const char* part : {"records", "guests", "agents"}) {
    if (!fs::exists(results / part)) {
      continue;
    }
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(results / part)) {
      const bool is_of_a_record = std::string_view(part) == "guests" || entry.path().extension() == ".tape" ||
                                  entry.path().parent_path().filename() == cluster::kLogsFolder;
      if (is_of_a_record && entry.path().extension() != ".json" && entry.is_regular_file() && entry.file_size() > 0) {
        return true;
      }
    }
  }
  return fs::exists(results / "hosts");
} catch (const fs::filesystem_error&) {
  return true;
}

// An unfinished run would keep each of its agents from ever exiting with 0.
void release_hosts(const fs::path& results) try {
  if (const auto summary = cluster::ResultsFolder(results).summary(); summary && !summary->cluster_file.empty()) {
    const fs::path own_file = cluster_file_of(results);
    const cluster::Site site(fs::exists(own_file) ? own_file : fs::path(summary->cluster_file), results, 0,
                             summary->run);
    cluster::release_replaced_run(site.address_book());
  }
} catch (const std::runtime_error&) {
  return;  // Its agents will name it when they are drained.
}

}  // namespace

void release_set_aside(const fs::path& results) try {
  for (size_t number = 1; fs::exists(cluster::aside_of(results, number)); ++number) {
    if (cluster::ResultsFolder(results).summary().value_or(cluster::Summary{}).ended) {
      release_hosts(cluster::aside_of(results, number));
    }
  }
} catch (const std::runtime_error&) {
  return;  // The table says what is wrong with its folder.
}

void set_aside_for_room(const fs::path& results) {
  release_hosts(results);
  set_aside(results);
}

fs::path move_aside(const fs::path& results) {
  fs::path aside;
  for (size_t number = 1; aside.empty() || fs::exists(fs::symlink_status(aside)); ++number) {
    aside = cluster::aside_of(results, number);
  }
  if (fs::exists(cluster_file_of(results))) {
    anchored::rename(cluster_file_of(results), cluster_file_of(aside));
  }
  anchored::rename(results, aside);
  return aside;
}

void set_aside(const fs::path& results) {
  const fs::path aside = move_aside(results);
  fmt::print(stderr, "simclock: {} cannot be resumed, so it begins again. What it held is in {}\n", results.string(),
             aside.string());
}

void clear_false_start(const fs::path& results, RunKind kind) {
  // It must judge the very folder that it clears.
  const anchored::Path place(results);
  cluster::ResultsFolder folder(place.get());
  if (!fs::exists(place.get()) || is_locked(results) || can_be_resumed(folder)) {
    return;
  }
  const bool is_worthless = kind == RunKind::kWarmUp || (kind == RunKind::kFromAState && could_save_nothing(folder));
  if (!is_worthless && may_hold_records(place.get())) {
    return set_aside(results);
  }
  release_hosts(results);
  folder.remove_run();
  if (fs::is_directory(place.get()) && holds_nothing(place.get())) {
    anchored::remove_all(results);
  }
}

}  // namespace simclock::study
