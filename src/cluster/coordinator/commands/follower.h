#pragma once

#include <optional>

#include "cluster/coordinator/commands/commands.h"
#include "cluster/coordinator/gathering/record_gatherer.h"

namespace simclock::cluster {

// A majority of the hosts is behind the folder, or of another history.
class HostsLackRecords : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Keeps a results folder up to date with a run that another coordinates. It fetches each byte once.
// One thread at a time may use it.
class Follower {
 public:
  explicit Follower(std::filesystem::path results) : results_(std::move(results)) {}

  // Adds to the folder what the run has saved. Nothing if the hosts cannot give that just now, or the run has ended.
  // Throws HostsLackRecords.
  std::optional<Shown> gather(const AddressBook& hosts, const Summary& summary, const std::stop_token& stop);

  // Syncs the folder. Returns what that has of each log, for whoever gathers there next.
  FolderLogs::Mark finish();

 private:
  [[nodiscard]] bool can_go_on_to(const Ledger& ledger) const;
  void open(const Setup& setup);

  std::filesystem::path results_;
  std::optional<Setup> setup_;
  std::optional<RecordGatherer> gatherer_;
  std::optional<Ledger> last_;  // That this gatherer has shown.
  FolderLogs::Mark in_folder_;
};

}  // namespace simclock::cluster
