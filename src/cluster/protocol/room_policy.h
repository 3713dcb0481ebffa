#pragma once

#include "cluster/protocol/checkpoint_fallback.h"
#include "cluster/protocol/decision.h"
#include "cluster/protocol/epoch_driver.h"

namespace simclock::cluster {

// Answers a lack of memory or disk. A shortage only stops its epoch. What follows is decided once, in the next
// election, since each host takes stock before it promises.
class RoomPolicy {
 public:
  RoomPolicy(const Policy& policy, ProtocolIo& io, Roster& roster, CheckpointFallback& fallback)
      : policy_(policy), io_(io), roster_(roster), fallback_(fallback) {}

  void begin_epoch(const engine::Plan& plan) { shortages_.begin_epoch(plan); }
  Decision on_shortage(const EpochDriver& driver, const Shortage& shortage);
  // During an election, about the epoch before it.
  void on_late_shortage(const Shortage& shortage);
  // For the hosts that an election has brought together. Unless the run is to go on with them all, the answer is a
  // LeaveOut or a Verdict. It may put off the next checkpoint beyond the furthest instant that was `reached`.
  Decision judge(const Team& team, const History& history, Instant reached, Instant& no_checkpoint_before);
  // After the host has taken stock.
  Decision review_stock(const EpochDriver& driver, HostId host);
  // After each try at a checkpoint. Returns whether guests are to move, so that the next one fits.
  bool moves_to_make_room(const EpochDriver& driver);

 private:
  void warn_of_records(const Ledger& ledger, const Stock& stock);
  const Policy& policy_;
  ProtocolIo& io_;
  Roster& roster_;
  CheckpointFallback& fallback_;
  std::set<Shortage> unjudged_;
  Hosts members_;  // Of the epoch that met those.
  Shortages shortages_;
  uint32_t beside_checkpoints_ = 0;  // How many of those in a row came while a new checkpoint may have held room.
  Instant put_off_at_;
  uint32_t moves_for_room_ = 0;  // Since a checkpoint last fitted.
};

}  // namespace simclock::cluster
