#pragma once

#include <map>
#include <optional>

#include "cluster/protocol/checkpoint_pace.h"
#include "cluster/protocol/standstill.h"
#include "cluster/protocol/watermark.h"

namespace simclock::cluster {

// One try at a checkpoint: hold every worker, name the instant, and wait until each new piece is on two hosts.
class CheckpointRound {
 public:
  // `previous` is the time of the last try: there is no use in another at the same instant. `committed` is that of the
  // checkpoint that this one builds on.
  CheckpointRound(Team& team, Watermark& watermark, uint64_t number, Instant previous, Instant committed);

  // Once all are held, it calls `before_going_on` with the instant that they are to run to.
  void on_held(HostId host, const Held& answer, const std::function<void(Instant)>& before_going_on);
  void on_checkpointed(HostId host, const Checkpointed& answer);
  void on_usage(HostId host, const WorkerUsage& usage);
  // Returns the pieces' owner, if the answer is about this checkpoint.
  std::optional<HostId> on_obtained(HostId host, const Obtained& answer);

  // After the members have changed. No ledger may name the checkpoint yet.
  void copy_again();

  [[nodiscard]] bool holding() const { return holding_; }
  [[nodiscard]] bool written() const { return shares_.size() == team_.runners.size(); }
  [[nodiscard]] bool called_off() const { return !holding() && !at_; }
  // By a host that has finished, or is still at a checkpoint of an earlier epoch.
  [[nodiscard]] bool was_refused() const { return standstill_.latest() == kNever; }
  // A host whose disk has no room for it, once no host is still writing any of it.
  [[nodiscard]] std::optional<HostId> lacks_room() const;
  [[nodiscard]] CheckpointId id() const { return {team_.epoch, at_.value_or(kStart)}; }
  // Call it whenever time has passed.
  void tick(WallTime now) { written_at_ = written() ? std::min(written_at_, now) : written_at_; }
  [[nodiscard]] CheckpointPace::Cost cost(WallTime ended) const;
  // Once the pieces, and the records that lead up to them, are on two hosts.
  [[nodiscard]] std::optional<CheckpointManifest> manifest(const CheckpointManifest& committed,
                                                           uint32_t network_pieces) const;

  // Every host has answered, so none is writing any more.
  [[nodiscard]] bool copied() const;

 private:
  struct Share {
    std::vector<StoredFile> pieces;
    engine::PacksByGuest packs;
    engine::PieceLabels labels;
    Delivery delivery;
  };

  void copy(HostId owner, Share& share);

  Team& team_;
  Watermark& watermark_;
  Standstill standstill_;
  bool holding_ = true;
  Instant previous_;
  Instant committed_;
  std::optional<Instant> at_;
  std::map<HostId, Share> shares_;
  Duration cost_{};
  std::map<HostId, std::pair<Duration, Duration>> queued_;  // As first and last told.
  WallTime written_at_ = WallTime::max();
  std::optional<HostId> lacks_room_;
};

}  // namespace simclock::cluster
