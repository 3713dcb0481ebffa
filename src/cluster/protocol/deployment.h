#pragma once

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// A plan, and where its workers are in one epoch.
struct Deployment {
  engine::Plan plan;             // Its hosts are shares.
  std::optional<Replay> replay;  // Without one, each share is on the host of its number.
  std::optional<Handover> handover;
  engine::Plan arrivals;  // With a handover.
  Hosts dismissed;        // They have kept workers, and get none.

  // Both are the plan with the workers' true hosts, and without details. The second has only what is restored.
  [[nodiscard]] engine::Plan placed() const;
  [[nodiscard]] engine::Plan restored() const;
};

// The workers of an epoch that has ended. If they stand at its checkpoint, the next may give them a new plan. Otherwise
// it may go on with them as they are, and repeat only the shares that are lost.
class Survivors {
 public:
  Survivors(engine::Plan plan, Replay present, Epoch epoch, CheckpointId checkpoint, bool are_standing)
      : plan_(std::move(plan)),
        present_(std::move(present)),
        epoch_(epoch),
        checkpoint_(checkpoint),
        are_standing_(are_standing) {}

  // Until a host has promised, it is taken to have all that it had.
  void on_promised(HostId host, const Promised& promise);

  [[nodiscard]] bool are_standing() const { return are_standing_; }
  // For those that are. Nothing if the hosts lack the room to keep them.
  [[nodiscard]] std::optional<Deployment> hand_over(const Team& team, const CheckpointManifest& from,
                                                    engine::Plan next) const;
  // For the others. Nothing if all must go back.
  [[nodiscard]] std::optional<Deployment> deploy(const Team& team, const CheckpointManifest& from) const;
  // Of an earlier call of deploy.
  [[nodiscard]] bool still_suit(const Replay& replay, const Team& team) const;

 private:
  [[nodiscard]] Shares missing(const Team& team) const;
  [[nodiscard]] std::optional<HostId> find_home(Share share, const Replay& so_far, const Team& team,
                                                const CheckpointManifest& from) const;

  engine::Plan plan_;
  Replay present_;
  Epoch epoch_;
  CheckpointId checkpoint_;
  bool are_standing_;
  Shares ended_;
};

}  // namespace simclock::cluster
