#pragma once

#include <string>
#include <vector>

#include "cluster/protocol/messages.h"
#include "cluster/protocol/remedy.h"

namespace simclock::cluster {

// Part of a log of the current epoch, for the coordinator to read and compare with what it has read before.
struct Gather {
  Epoch epoch;
  HostId owner = 0;
  uint64_t from = 0;
  StoredFile log;
  Instant epoch_from;  // Workers that have gone on from the last epoch may begin their tapes earlier.
};

struct WorkerSegment {
  uint32_t worker = 0;
  records::SegmentSummary summary;
};

struct Gathered {
  Epoch epoch;
  HostId owner = 0;
  StoredFile log;
  std::vector<WorkerSegment> segments;
};

struct Verdict {
  enum class Kind : uint8_t {
    kEnded,  // The ledger has the experiment's outcome.
    kInterrupted,
    kFailed,
    kUnfit,       // A host cannot run it, and nothing was started.
    kSuperseded,  // Another coordinator has the run now.
    kOutdated,    // The run's hosts, settings or history are not as they were looked up. Nothing new was saved.
  };
  Kind kind = Kind::kFailed;
  std::string reason;
  Remedy remedy = Remedy::kNone;
  bool lacks_log = false;  // No host that answers has a sound copy of one.
  FailureCause cause = FailureCause::kOther;
};

// All that the protocol does to the outside. No call but one may call back into it.
class ProtocolIo {
 public:
  virtual ~ProtocolIo() = default;

  virtual void send(HostId host, const Order& order) = 0;
  virtual void send_to_all(const Hosts& hosts, const Order& order) {
    std::ranges::for_each(hosts, [&](HostId host) { send(host, order); });
  }
  // Closes the connection, and leaves the host alone for `rest` before trying it again.
  virtual void drop(HostId host, const std::string& cause, Duration rest) = 0;
  // For restoring `from`, on the members that the roster does not bar.
  // Throws InputError if the guests cannot fit, however small they are.
  virtual engine::Plan plan(const Hosts& members, const CheckpointManifest& from) = 0;
  // The same while the workers run. They must go on getting permits, so it may pass on the notices of the roll call.
  virtual engine::Plan plan_ahead(const Hosts& members, const CheckpointManifest& from) { return plan(members, from); }
  // The fill that such a plan would have.
  virtual double least_fill(const Hosts& members, const CheckpointManifest& from) = 0;
  // And how many hosts it would give guests.
  virtual size_t hosts_worth_using(const Hosts& members, const CheckpointManifest& from) = 0;
  // Whether the hosts have room for its guests beside those that they have now.
  virtual bool has_room_to_rehearse(const Hosts& members, const CheckpointManifest& from, const engine::Plan& plan) = 0;
  // Whether a new plan would leave the disks room for a checkpoint, and much more of it than the `present` one does.
  virtual bool can_make_room_for_checkpoints(const Hosts& members, const CheckpointManifest& from,
                                             const engine::Plan& present) = 0;
  // The last plan will not be used after all, and the one before it stays.
  virtual void take_back_plan() = 0;
  // An epoch begins under that plan.
  virtual void adopt(const Hosts& members, const engine::Plan& plan) = 0;
  // Answered by Leader::on_gathered, unless a later epoch begins first.
  virtual void gather(const Gather& request) = 0;
  // Whether hosts can be refilled with the log from the results folder.
  virtual bool folder_holds(const StoredFile& log) = 0;
  // Reads the records of earlier coordinators. Answered by Leader::on_caught_up.
  virtual void catch_up(const History& history) = 0;
  // A coordinator that runs on a host stops keeping a copy of the records there.
  virtual void give_up_spare_copy() {}
  // For the manifest of a ledger's new checkpoint. All the ledger's logs have been read.
  virtual std::optional<LedgerBookmark> bookmark_for(const Ledger& ledger) = 0;
  // Checksums of the hosts' files that guests have been seen to read.
  [[nodiscard]] virtual Fingerprints files_read(Instant before) const = 0;
  // Hashes of what else they have been told about those, each by its guest::question_about.
  [[nodiscard]] virtual Fingerprints answers_given() const = 0;
  // For the next ledger.
  [[nodiscard]] virtual const Charter& charter() const = 0;
  // The ledger is committed, so users may see it.
  virtual void publish(const Ledger& ledger) = 0;
  // For the user, and the summary. The same warning may come again.
  virtual void warn(const std::string& warning) = 0;
};

struct Policy {
  uint32_t coordinator = 0;
  bool repeatable = true;
  // The results folder knows records by their epoch's number, and may remember epochs that the hosts have forgotten.
  uint32_t epochs_used = 0;
  Duration checkpoint_every{};   // As for CheckpointPace.
  uint32_t first_epoch = 1;      // A run that goes on from another's state counts on from its epochs.
  Instant no_checkpoint_before;  // Unless one is asked for.
  Duration host_timeout = 5s;
  uint32_t copies = 2;
  RoomLimits limits;
  Duration commit_gap = 100ms;
  size_t clerks = 7;       // As for Committer.
  bool is_deputy = false;  // It coordinates for the hosts, and so only while the run is left to them.
  // Of the ledger from which it has its hosts and settings.
  std::optional<std::pair<Version, Charter>> surveyed;
  std::set<Version> passed_over;  // Ledgers that would prevail, of a history that has lost a file.
};

}  // namespace simclock::cluster
