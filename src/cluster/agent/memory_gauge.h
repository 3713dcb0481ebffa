#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"

namespace simclock::cluster {

// Watches the memory of one set of workers, beside all others of this agent.
//
// Each run has a *booking* here: its limit if it has one, and otherwise what it held when the last other run came. When
// memory runs short, only the run that is furthest over its booking gives way.
class MemoryGauge {
 public:
  // `limit_bytes` is 0 if the run has none.
  MemoryGauge(std::string run, uint64_t limit_bytes);
  MemoryGauge(const MemoryGauge&) = delete;
  ~MemoryGauge();

  // Why workers that hold this much must stop, if so: they are over the limit, or Linux would soon start killing
  // processes. What other programs use is no reason by itself.
  std::optional<std::string> find_shortage(uint64_t held_bytes);

 private:
  std::string run_;
  uint64_t limit_bytes_;
  uint64_t held_bytes_ = 0;
  WallTime safe_until_;
};

}  // namespace simclock::cluster
