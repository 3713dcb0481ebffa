#pragma once

#include <optional>

#include "cluster/protocol/keepers.h"

namespace simclock::cluster {

// Of a ledger's logs up to that epoch, as a HostRequest has it.
uint64_t hash_of_logs(const Ledger& ledger, uint32_t last_epoch);
// Whether no coordinator that goes on from this checkpoint needs the logs up to that epoch.
bool has_passed(const CheckpointManifest& manifest, uint32_t epoch);
// For users: what the archives have, and what the hosts no longer do.
std::string describe_archives(const Ledger& ledger);

// Works out an epoch's changes to the shelf. It has small logs merged into a volume, in three steps:
//   1. One member writes the volume.
//   2. That one and its partners check and sync it.
//   3. A ledger names it in place of those logs, which the hosts remove once that is committed.
// A step that fails costs nothing but the merge. It also frees the logs that enough archives have.
class Shelver {
 public:
  // `keepers` is of each file of the past epochs, and is kept up to date.
  Shelver(Team& team, std::map<std::string, Hosts>& keepers) : team_(team), keepers_(keepers) {}

  // Call it only while the epoch is settled.
  void advance(const Ledger& ledger);
  // After the members have changed.
  void start_over();
  void on_merged(HostId host, const Merged& answer, const engine::Plan& plan);
  void on_obtained(HostId host, const Obtained& answer) { copies_.take(host, answer); }
  void add(const HostRequest& archive) { archives_.push_back(archive); }

  // For the next ledger, which may name new files.
  [[nodiscard]] std::optional<Shelf> next_shelf(const History& history) const;
  void on_proposed();

 private:
  [[nodiscard]] HostId choose_writer(const Ledger& ledger, const Volume& volume) const;

  Team& team_;
  std::map<std::string, Hosts>& keepers_;
  uint32_t tries_ = 0;
  std::optional<uint64_t> considered_;  // The shelf's revision.
  std::optional<Volume> volume_;        // That is being made.
  Hosts its_keepers_;
  Delivery copies_;
  std::vector<HostRequest> archives_;  // That no ledger has yet.
};

}  // namespace simclock::cluster
