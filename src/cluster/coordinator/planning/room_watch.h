#pragma once

#include "cluster/coordinator/planning/crowding_watch.h"
#include "cluster/coordinator/planning/plan_source.h"

namespace simclock::cluster {

// Decides when guests move for room, before any host has run short.
class RoomWatch {
 public:
  enum class Lack : uint8_t {
    kForCheckpoints,  // They still fit, but some host's guests could not double.
    kForGuests,       // They have nearly filled some host's memory or disk.
  };
  // The last that was committed.
  enum class Checkpoint : uint8_t {
    kNew,      // Since the last look.
    kPresent,  // The guests have not left it.
    kOld,
  };

  explicit RoomWatch(const PlanSource& source);

  // What guests should be moved for, if anything.
  std::optional<Lack> look(const PlanSource::Situation& situation, const engine::Plan& present, Checkpoint checkpoint,
                           WallTime now);
  // A look goes by a sketch, from which the real plan may differ.
  [[nodiscard]] bool relieves(Lack lack, const PlanSource::Situation& situation, const engine::Plan& present,
                              const engine::Plan& next) const;

 private:
  const PlanSource& source_;
  CrowdingWatch for_checkpoints_;
  CrowdingWatch for_guests_;
};

}  // namespace simclock::cluster
