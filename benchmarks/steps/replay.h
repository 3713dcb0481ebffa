#pragma once

// The least wall time that a run's logged work needs, if no worker may pass its horizon. Only work and the flight of
// news cost anything here: no checkpoint, relay, wake-up or lack of bandwidth.

#include <vector>

#include "run_log.h"

namespace simclock::steps {

struct Work {
  Instant at;
  Duration cost;
  uint32_t worker = 0;
  uint32_t guest = 0;  // kNoGuest for ports and records.

  static constexpr uint32_t kNoGuest = ~uint32_t{0};
};

struct Machines {
  std::vector<uint32_t> host_of;                 // By worker.
  std::vector<std::vector<Duration>> lookahead;  // To each worker, from each.
};

struct Rule {
  Duration round_trip{};
  // Hosts tell only their clocks, so a busy one waits for the others to answer its own. Otherwise each knows that
  // the others are quiet until they hear from it.
  bool awaits_echoes = false;
};

// In the order of virtual time.
std::vector<Work> work_of(const RunLog& log);
Machines machines_of(const RunLog& log);

// Gives the guests out afresh, evenly by their whole work, and each port's work to the guest that ran next.
Machines deal_afresh(std::vector<Work>& work, uint32_t hosts, uint32_t cores, Duration lookahead);

// The wall time of each slice.
std::vector<Duration> replay(const std::vector<Work>& work, const Machines& machines, Rule rule, const Slices& slices);

}  // namespace simclock::steps
