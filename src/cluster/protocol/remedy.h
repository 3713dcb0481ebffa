#pragma once

#include <cstdint>

namespace simclock::cluster {

// What could let a run go on, once a coordinator has failed to.
enum class Remedy : uint8_t {
  kNone,              // Only its user can help.
  kMoreHosts,         // Some that are away may have what it lacks.
  kOtherCoordinator,  // This one's own disk, folder or network may be to blame.
  kSuccessor,         // Another has the run already.
};

}  // namespace simclock::cluster
