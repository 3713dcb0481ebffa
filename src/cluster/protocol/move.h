#pragma once

#include <optional>

#include "cluster/protocol/team.h"

namespace simclock::cluster {

// The next plan, while the workers still run under the present one. Each host fetches the packs of the guests that it
// is to get, and then what further checkpoints add, until so little changes that they may as well stand still for it.
class Move {
 public:
  struct Destination {
    Hosts members;
    Hosts barred;
    engine::Plan plan;
  };
  enum class Step : uint8_t { kWait, kCheckpoint, kLastCheckpoint };

  // `arrivals` is the plan with only the guests that change process.
  Move(Destination destination, engine::Plan arrivals)
      : destination_(std::move(destination)), arrivals_(std::move(arrivals)) {}

  // Call it while no checkpoint is under way. `last_took` is how long the last of this epoch would have kept workers
  // standing, if there has been one.
  Step advance(Team& team, const CheckpointManifest& manifest, std::optional<Duration> last_took, WallTime now);
  // A pack that is missing, or does not fit, is left to the restore.
  void on_obtained(HostId host, const Obtained& answer);

  [[nodiscard]] const Destination& destination() const { return destination_; }
  // Those that were told to fetch the piece. None of them counts as a copy.
  [[nodiscard]] Hosts fetchers_of(const std::string& piece) const;

 private:
  void copy_ahead(Team& team, const CheckpointManifest& manifest, WallTime now);

  Destination destination_;
  engine::Plan arrivals_;
  std::map<std::string, Hosts> fetchers_;
  std::optional<CheckpointId> copied_;
  uint64_t shipment_ = 0;
  Hosts awaited_;
  bool is_copying_ = false;  // As of the last step.
  WallTime began_;           // Of the last shipment.
  uint32_t checkpoints_ = 0;
  Duration least_standstill_ = kForever;  // That an earlier one would have cost.
};

}  // namespace simclock::cluster
