#pragma once

// A run is repeated from what its results folder keeps: the scenario as it was resolved, and the files that it sent.

#include <filesystem>
#include <optional>
#include <string>

#include "cluster/coordinator/commands/commands.h"
#include "records/analysis/saved_run.h"

namespace simclock::replay {

// Where a repeat runs, and where its results go.
struct Stage {
  cluster::Invocation invocation;
  cluster::RunSettings settings;
  uint32_t local_hosts = 1;
};

class Recording {
 public:
  // Throws InputError if the folder does not keep its scenario.
  explicit Recording(const std::filesystem::path& results);

  [[nodiscard]] const records::SavedRun& run() const { return run_; }
  [[nodiscard]] const cluster::Summary& summary() const { return summary_; }
  // For any hosts, and with the folder's own copies of its large files.
  [[nodiscard]] const scenario::Scenario& scenario() const { return setup_.scenario; }
  [[nodiscard]] const std::vector<GuestId>& traced_guests() const { return setup_.settings.traced_guests; }

  // These four throw InputError.
  // If it is to run on this machine, that must also have all the files that it needs.
  void require_repeatable(bool is_here) const;
  void require_end() const;
  [[nodiscard]] GuestId guest_called(const std::string& name) const;
  // The packed image of that name in the bundle.
  [[nodiscard]] std::pair<std::filesystem::path, ContentId> image_called(const std::string& name) const;

  // `scenario` is a changed copy of its own. Throws InputError if a file that it needs is nowhere to be had.
  cluster::Summary repeat(const scenario::Scenario& scenario, Stage stage);

  // Of the last repeat, in whole intervals up to `until`. The guest's usage shows a difference that it has yet to tell
  // anyone of. Throws std::runtime_error, with the likely cause.
  void require_same_past(const std::filesystem::path& repeat, Instant until, std::optional<GuestId> guest) const;
  // A program or library of the last repeat that the guests took from their host, and that is not what it was.
  [[nodiscard]] std::optional<std::string> changed_file() const;
  // Why the last repeat may have differed.
  [[nodiscard]] std::string likely_cause() const;

 private:
  void use_kept_copies();
  void require_file(size_t file) const;

  records::SavedRun run_;
  cluster::Summary summary_;
  cluster::Setup setup_;
  std::vector<size_t> unkept_;  // The large files of which the folder has no copy.
  cluster::Fingerprints hosts_files_;
};

// The same run, but with no records, files or judgements beyond what it takes to tell that it is the same.
scenario::Scenario unobserved(scenario::Scenario scenario);

// For results that are thrown away. It goes with all that it holds.
class ScratchFolder {
 public:
  ScratchFolder();
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace simclock::replay
