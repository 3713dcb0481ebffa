#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"

namespace simclock::kernel {

// With `cpu: free`, computing takes no virtual time. This follows what it would have taken, to tell when that misleads.
// The guest never sees it.
class HiddenLoad {
 public:
  // How far real cores may fall behind the guest's clock: above what starting a JVM takes.
  static constexpr Duration kToleratedBacklog = 1s;
  // The same while packets arrive, when others would have noticed. It is far above the noise of sampling.
  static constexpr Duration kToleratedBacklogInTraffic = 100ms;

  explicit HiddenLoad(uint32_t cores) : cores_(cores) {}

  void note_packet() { has_traffic_ = true; }
  // Since the last time, the guest has done work that would have kept a core busy for that long.
  void add(Instant now, Duration work);
  [[nodiscard]] std::optional<std::string> warning() const;

 private:
  // A time through which real cores would never have caught up.
  struct Rush {
    Instant began;
    Instant last;
    Duration work{};
  };
  void extend(Rush& rush, Instant now, Duration work, Duration tolerated);
  [[nodiscard]] Duration backlog_of(const Rush& rush) const { return rush.work / cores_ - (rush.last - rush.began); }

  bool has_traffic_ = false;
  uint32_t cores_;
  Rush of_all_;
  Rush in_traffic_;
  Rush worst_;
};

}  // namespace simclock::kernel
