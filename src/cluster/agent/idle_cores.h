#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/protocol/messages.h"

namespace simclock::cluster {

// Which of the machine's cores have lately had nothing to do. No I/O.
class IdleCores {
 public:
  // Linux counts in hundredths of a second, so no shorter span tells anything.
  static constexpr Duration kShortestSpan = 12ms;

  // `stat` is the text of /proc/stat. The answers are then about the time since the last call.
  void note(const std::string& stat, WallTime now);
  [[nodiscard]] bool contains(int cpu) const { return idle_.contains(cpu); }
  [[nodiscard]] WallTime noted_at() const { return noted_at_; }

 private:
  std::map<int, uint64_t> ticks_;
  WallTime noted_at_;
  std::set<int> idle_;
};

// Those of this process's cores that other programs keep busy, or that other runs have claimed. It takes 12 or 24 ms.
uint32_t count_busy_cores();

// Since the machine started, and this process.
MachineTime measure_machine_time();

}  // namespace simclock::cluster
