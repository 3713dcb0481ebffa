#include "cli/results_links.h"

#include <fmt/format.h>

#include <array>

#include "base/error.h"
#include "base/folders.h"
#include "cluster/agent/hosted_run.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;

// Each name, and how many levels below it are simclock's. Further down are the guests' own files, which may be links
// and are never followed: guests/NAME/files/..., hosts/NAME/... and agents/HOST/runs/ID/scratch/EPOCH/....
constexpr auto kOwnNames = std::to_array<std::pair<const char*, int>>({
    {"summary.json", 0},
    {"hosts.json", 0},
    {"usage.json", 0},
    {"progress.jsonl", 0},
    {".reserve", 0},
    {"records", 1},
    {"guests", 2},
    {"hosts", 1},
    {"agents", 8},
});

void refuse_links_from(const fs::path& path, int levels) {
  refuse_link(path);
  if (levels > 0 && fs::is_directory(path)) {
    const bool is_scratch =
        path.filename() == cluster::kScratchFolder && path.parent_path().parent_path().filename() == "runs";
    std::error_code error;
    for (fs::directory_iterator entry(path, error), end; !error && entry != end; entry.increment(error)) {
      refuse_links_from(entry->path(), is_scratch ? 0 : levels - 1);
    }
    // Another command may be pruning, and then it has the folder locked.
    if (error && error != std::errc::no_such_file_or_directory) {
      throw InputError(fmt::format("cannot read {}: {}", path.string(), error.message()));
    }
  }
}

}  // namespace

void refuse_link(const fs::path& path) {
  if (fs::is_symlink(path)) {
    throw InputError(
        fmt::format("{} is a symbolic link, and simclock writes through none in a results folder; remove "
                    "it, or put what it names in its place",
                    path.string()));
  }
}

void refuse_links(const fs::path& results) {
  for (const auto& [name, levels] : kOwnNames) {
    refuse_links_from(without_dots(results) / name, levels);
  }
}

}  // namespace simclock::cli
