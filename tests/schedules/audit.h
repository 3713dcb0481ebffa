#pragma once

#include "cluster/results/documents.h"
#include "schedules/wiretap.h"
#include "schedules/world/world.h"

namespace simclock::schedules {

inline constexpr const char* kDataFolder = "/data";
inline constexpr const char* kResults = "/results";
inline constexpr const char* kRun = "run";

// Holds all that agents and coordinators say against what would outlast a power loss at that moment.
class Audit {
 public:
  explicit Audit(const std::vector<Machine*>& hosts) : hosts_(hosts) {}

  static std::string run_folder();

  void on_sent(const cluster::Order& order);
  void on_taken(const cluster::Order& order);
  void on_sent(const cluster::Notice& notice);
  // Before a command starts on a machine that has lost power.
  void note_summary_left_on(const Machine& machine);
  // On the thread of the command that shows it.
  void on_shown(const cluster::Summary& summary);
  // Of a run that has ended.
  static void check_results(Machine& machine, const cluster::Summary& summary);

  // A fault is about to take these files of the run from the host, which the product cannot help.
  void excuse(const Machine& host, const std::vector<std::string>& names);
  void end_excuses() { excused_.clear(); }
  [[nodiscard]] std::vector<Machine*> harmed_hosts() const;

  // As each would be after a power loss.
  [[nodiscard]] static bool holds(const Machine& host, const cluster::StoredFile& file);
  [[nodiscard]] cluster::Hosts holders_of(const cluster::StoredFile& file) const;
  [[nodiscard]] static cluster::Vote vote_of(Machine& host);

  [[nodiscard]] Instant saved_until() const { return saved_until_; }            // The most that was announced.
  [[nodiscard]] const cluster::History& proposal() const { return proposal_; }  // The newest.

  bool follows_hosts = true;  // It knows their folders only under the first id of the run.
  bool may_fork = false;      // Enough disks are rolled back for the run to forget what it has committed.

 private:
  void on_proposed(const cluster::Ledger& ledger);
  void check_checkpoint(bool is_new);
  void check_lineage(const cluster::Ledger& ledger);
  void check_votes(Instant saved_until);
  // With those that are excused.
  [[nodiscard]] size_t copies_of(const cluster::StoredFile& file) const;
  void expect_recorded(Instant from, Instant until, const std::vector<cluster::StoredFile>& logs) const;
  [[nodiscard]] bool is_excused(const Machine& host, const std::string& name) const;

  const std::vector<Machine*>& hosts_;
  std::map<const Machine*, std::set<std::string>> excused_;
  std::map<std::tuple<const Machine*, cluster::Epoch, uint64_t>, cluster::Obtain> requests_;
  std::set<std::pair<const Machine*, cluster::Version>> confirming_;  // Ledgers that a host need not sync.
  std::map<cluster::CheckpointId, cluster::CheckpointManifest> manifests_;
  std::map<cluster::Version, cluster::Ledger> proposed_;
  std::set<cluster::CheckpointId> discarded_;
  std::set<const Process*> coordinators_;
  cluster::Epoch newest_epoch_;
  cluster::History proposal_;
  std::optional<cluster::Ledger> deposed_;  // The last proposal, if it was excused.
  cluster::Ledger committed_;               // The newest that a later one proves to be.
  Instant saved_until_;
  std::map<const Machine*, Instant> shown_until_;
  std::map<const Machine*, Instant> left_until_;  // By the summary that outlasted a power loss.
  std::map<GuestId, std::string> saved_output_;
};

}  // namespace simclock::schedules
