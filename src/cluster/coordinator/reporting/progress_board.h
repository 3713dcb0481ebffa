#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/protocol/messages.h"

namespace simclock::cluster {

// The worker that the others are waiting for.
struct Holdup {
  HostId host = 0;
  uint32_t worker = 0;
  std::optional<GuestId> guest;  // If that guest has been computing for long, without giving its worker back.
  Duration computing_for{};
};

// A guest that holds its worker and gets nowhere.
struct StuckGuest {
  HostId host = 0;
  GuestId guest = 0;
  Duration lasting{};
  bool creeps = false;          // Its clock moves, but only because it is found spinning again and again.
  bool lacks_mappings = false;  // It is a VM that keeps faulting, since its host will not map all its pages.
};

// What the workers' heartbeats add up to.
class ProgressBoard {
 public:
  // `reached` and `packets` are what earlier coordinators reported.
  ProgressBoard(Instant reached, uint64_t packets) : high_water_(reached), packets_(packets) {}

  void begin_epoch(const engine::Plan& plan);
  // While a worker of the host is stalled, its guests are not to blame.
  void update(HostId host, const engine::HostProgress& progress, bool stalled, WallTime now);

  // Of the slowest worker; nothing until each has been heard from in this epoch.
  [[nodiscard]] std::optional<Instant> clock() const;
  // Neither goes back when a recovery repeats something.
  [[nodiscard]] Instant high_water() const { return high_water_; }
  [[nodiscard]] uint64_t packets() const { return packets_; }

  [[nodiscard]] uint64_t messages_between_hosts() const;
  [[nodiscard]] std::optional<Holdup> holdup() const;
  // The one that is most to blame.
  [[nodiscard]] std::optional<StuckGuest> stuck_guest() const;
  // How long each host's workers have waited for other workers, summed over workers and epochs.
  [[nodiscard]] std::map<HostId, Duration> waited() const;

 private:
  struct Worker {
    HostId host = 0;
    std::optional<engine::WorkerProgress> last;
    WallTime heard;
    WallTime delayed_until;
    Duration clock_still_for{};
    Duration computing_for{};
  };

  std::vector<Worker> workers_;
  // Both are of the workers that have been heard from.
  std::multiset<Instant> clocks_;
  uint64_t epochs_packets_ = 0;
  std::map<HostId, uint64_t> messages_;
  Instant high_water_;
  uint64_t packets_;
  uint64_t earlier_messages_ = 0;
  std::map<HostId, Duration> earlier_waits_;
};

}  // namespace simclock::cluster
