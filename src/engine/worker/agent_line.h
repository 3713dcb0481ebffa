#pragma once

#include <string>

#include "engine/host_engine.h"

namespace simclock::engine {

struct WorkerCommand {
  enum class Kind : uint8_t { kHold, kCheckpoint, kRelease };
  Kind kind = Kind::kHold;
  Instant at;
  std::string folder;
  Instant committed;  // Of the last checkpoint that counts.
  SIMCLOCK_FIELDS(kind, at, folder, committed)
};

// A worker's line to its agent. Both calls may block.
class AgentLine {
 public:
  virtual ~AgentLine() = default;
  virtual void report(const EngineEvent& event) = 0;
  virtual WorkerCommand next_order() = 0;
};

}  // namespace simclock::engine
