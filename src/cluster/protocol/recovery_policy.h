#pragma once

#include "cluster/protocol/checkpoint_fallback.h"
#include "cluster/protocol/retry_policy.h"
#include "cluster/protocol/room_policy.h"

namespace simclock::cluster {

// Where the run is when a fault comes.
struct Scene {
  const EpochDriver* driver = nullptr;  // Null during an election.
  const History* history = nullptr;     // The last that was proposed, if any.
  WallTime now;
  std::optional<WallTime> clock_moved_at;
  bool is_first_epoch = false;  // Of a new run.

  [[nodiscard]] Standing standing() const { return driver != nullptr ? history->ledger.standing() : Standing{}; }
  [[nodiscard]] bool nothing_has_run() const {
    return is_first_epoch && (driver == nullptr || history->files().empty());
  }
};

// Decides who is to blame for each fault, and whether to go on without them. It changes hosts' standings, but sends
// nothing.
class RecoveryPolicy {
 public:
  RecoveryPolicy(const Policy& policy, ProtocolIo& io, Roster& roster)
      : policy_(policy), io_(io), roster_(roster), fallback_(policy, io), room_(policy, io, roster, fallback_) {}

  Decision on_trouble(const Scene& scene, HostId host, const Trouble& trouble);
  Decision on_stall(const Scene& scene, HostId host, const Stall& stall);
  Decision on_lost_file(const Scene& scene, const EpochDriver::Loss& loss);
  // Whether the epoch can still save, with all the copies that it should.
  Decision review_saving(const Scene& scene);
  // `is_last`: all the others have voted.
  [[nodiscard]] Decision on_late_vote(const Scene& scene, HostId host, Duration waited, bool is_last) const;
  // Counts a loss that ends the epoch. The run ends if too many have been lost since it last got anywhere.
  std::optional<Verdict> on_lost_host(const Scene& scene, HostId host, const std::string& cause);

  // Keeps the next plan off those whose workers keep stalling, if the other members have room for the guests.
  void avoid_stalling_hosts(const Hosts& members, const CheckpointManifest& from, WallTime now);
  void begin_epoch(const engine::Plan& plan);

  [[nodiscard]] bool can_do_without(const Scene& scene, const Hosts& hosts) const;

  // Its agent may take its workers to be sound.
  [[nodiscard]] bool has_stalled_worker(HostId host) const { return host == restarting_; }

  CheckpointFallback& fallback() { return fallback_; }
  RoomPolicy& room() { return room_; }

 private:
  Decision on_death_of_worker(const Scene& scene, HostId host, const std::string& reason);
  Decision on_cut(const Scene& scene, HostId host, const Trouble& trouble);
  Decision bar(HostId host, const std::string& cause);
  // Lifts the bars, if it must.
  bool finds_another_for_guests(const Scene& scene, const Hosts& hosts, HostId instead_of);

  const Policy& policy_;
  ProtocolIo& io_;
  Roster& roster_;
  RetryPolicy retries_;
  CheckpointFallback fallback_;
  RoomPolicy room_;
  int stalls_in_saving_ = 0;          // Each doubles the patience, in case the hosts are merely slow.
  std::optional<HostId> restarting_;  // Its worker stalled, and may be past killing.
};

}  // namespace simclock::cluster
