#pragma once

#include <cstdint>
#include <stdexcept>

namespace simclock::cluster {

// What could let a run go on, once a coordinator has failed to.
enum class Remedy : uint8_t {
  kNone,              // Only its user can help.
  kMoreHosts,         // Some that are away may have what it lacks.
  kOtherCoordinator,  // This one's own disk, folder or network may be to blame.
  kSuccessor,         // Another has the run already.
};

// Those that another command acts on.
enum class FailureCause : uint8_t {
  kOther,
  kFullDisks,
  kFullMemory,
  kLostRecords,  // It holds only until `collect` has looked again.
  kUnlikeOtherRuns,
  kMissingFiles,  // The run has ended, but the folder lacks guests' files that were chosen for it.
};

// A guest has met another version of a host's file than the study's other runs did.
class UnlikeOtherRuns : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace simclock::cluster
