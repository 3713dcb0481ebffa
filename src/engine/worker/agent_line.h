#pragma once

#include <string>

#include "engine/host_engine.h"

namespace simclock::engine {

struct WorkerCommand {
  enum class Kind : uint8_t { kHold, kCheckpoint, kRelease, kLeavePlan };
  Kind kind = Kind::kHold;
  Instant at;
  std::string folder;
  Instant committed;              // Of the last checkpoint that counts.
  uint64_t most_spool_bytes = 0;  // See AgentsHelp.
  network::CheckpointNumber number = 0;
  uint64_t first_spool_bytes = 0;
  SIMCLOCK_FIELDS(kind, at, folder, committed, most_spool_bytes, number, first_spool_bytes)
};

// A worker's line to its agent. The first two calls may block.
class AgentLine {
 public:
  virtual ~AgentLine() = default;
  virtual void report(const EngineEvent& event) = 0;
  virtual WorkerCommand next_order() = 0;
  // Memory that the agent shares, of which a checkpoint may use as much as its order says.
  virtual MutableByteView spool() = 0;
};

}  // namespace simclock::engine
