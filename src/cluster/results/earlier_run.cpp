#include "cluster/results/earlier_run.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "cluster/results/kept_setup.h"
#include "cluster/results/tape_origins.h"
#include "cluster/store/disk.h"
#include "records/store/folder_tree.h"
#include "records/store/manifest.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// For a file in records/.
bool is_common_to_both_runs(const std::string& name, uint32_t last_common_epoch) {
  if (const auto tape = records::TapeId::from_file_name(name)) {
    return tape->epoch <= last_common_epoch;
  }
  if (uint32_t epoch = 0; std::from_chars(name.data(), name.data() + name.size(), epoch).ec == std::errc{}) {
    return epoch <= last_common_epoch;
  }
  constexpr std::array kTimeless{"run.json", "network.json", "scenario.yaml", "origins.json", kKeptSetupFile};
  return name.starts_with("archive-") || std::ranges::count(kTimeless, name) > 0;
}

void copy_all_but_guests(const fs::path& results, const fs::path& copy) {
  const fs::path partial = copy.string() + ".partial";
  records::remove_tree(partial);
  fs::create_directories(records::records_folder(partial));
  for (const fs::path& file : list_folder(records::records_folder(results))) {
    if (stamp_of(file)) {
      share_file(file, records::records_folder(partial) / file.filename());
    }
  }
  for (const char* name : {"summary.json", "hosts.json", "progress.jsonl", "usage.json"}) {
    if (stamp_of(results / name)) {
      share_file(results / name, partial / name);
    }
  }
  records::sync_trees({partial});
  fs::rename(partial, copy);
  sync_path(results);
}

}  // namespace

fs::path keep_earlier_run(const fs::path& results, const std::string& run, uint32_t last_common_epoch) {
  fs::path kept = path_inside(results, "run-" + run);
  if (!fs::exists(kept)) {
    copy_all_but_guests(results, kept);
  }
  if (fs::exists(results / "guests")) {
    fs::rename(results / "guests", kept / "guests");
  }
  for (const fs::path& file : list_folder(records::records_folder(results))) {
    if (stamp_of(file) && !is_common_to_both_runs(file.filename(), last_common_epoch)) {
      fs::remove(file);
    }
  }
  fs::remove(results / "progress.jsonl");
  fs::remove(results / "usage.json");
  records::sync_all({records::records_folder(results), kept, results});
  TapeOrigins(results).forget_after(last_common_epoch);
  return kept;
}

}  // namespace simclock::cluster
