#pragma once

#include "cluster/protocol/checkpoint_fallback.h"
#include "cluster/protocol/decision.h"
#include "cluster/protocol/epoch_driver.h"

namespace simclock::cluster {

// Answers a lack of memory or disk: with another plan, and at worst without the checkpoint.
class RoomPolicy {
 public:
  RoomPolicy(const Policy& policy, ProtocolIo& io, Roster& roster, CheckpointFallback& fallback)
      : policy_(policy), io_(io), roster_(roster), fallback_(fallback) {}

  void begin_epoch(const engine::Plan& plan) { shortages_.begin_epoch(plan); }
  Decision on_shortage(const EpochDriver& driver, const Shortage& shortage);
  // After the host has taken stock.
  Decision review_stock(const EpochDriver& driver, HostId host);
  // After each try at a checkpoint. Returns whether guests are to move, so that the next one fits.
  bool moves_to_make_room(const EpochDriver& driver);

 private:
  [[nodiscard]] Verdict failure_for(const EpochDriver& driver, const Shortage& shortage) const;
  [[nodiscard]] bool may_have_room(const Hosts& away, const EpochDriver& driver) const;
  [[nodiscard]] bool would_fit_without_checkpoint(const EpochDriver& driver, const Shortage& shortage) const;

  const Policy& policy_;
  ProtocolIo& io_;
  Roster& roster_;
  CheckpointFallback& fallback_;
  Shortages shortages_;
  uint32_t moves_for_room_ = 0;  // Since a checkpoint last fitted.
};

}  // namespace simclock::cluster
