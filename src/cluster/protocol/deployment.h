#pragma once

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// A plan, and where its workers are in one epoch.
struct Deployment {
  engine::Plan plan;             // Its hosts are shares.
  std::optional<Replay> replay;  // Without one, each share starts anew on the host of its number.

  // Both are the plan with the workers' true hosts, and without details. The second has only those that start anew.
  [[nodiscard]] engine::Plan placed() const;
  [[nodiscard]] engine::Plan restored() const;
};

// The workers of an epoch that has met a fault. The next may go on with them, if it has all shares but one.
class Survivors {
 public:
  Survivors(engine::Plan plan, Replay present, Epoch epoch, CheckpointId checkpoint)
      : plan_(std::move(plan)), present_(std::move(present)), epoch_(epoch), checkpoint_(checkpoint) {}

  // Until a host has promised, it is taken to have all that it had.
  void on_promised(HostId host, const Promised& promise);

  // Nothing if all must go back.
  [[nodiscard]] std::optional<Deployment> deploy(const Team& team, const CheckpointManifest& from) const;
  // Of an earlier call of deploy.
  [[nodiscard]] bool still_suit(const Replay& replay, const Team& team) const;

 private:
  [[nodiscard]] Shares missing(const Team& team) const;
  [[nodiscard]] std::optional<HostId> find_home(Share share, const Team& team, const CheckpointManifest& from) const;

  engine::Plan plan_;
  Replay present_;
  Epoch epoch_;
  CheckpointId checkpoint_;
  Shares ended_;
};

}  // namespace simclock::cluster
