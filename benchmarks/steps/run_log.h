#pragma once

// The step logs of all workers and relays, for a stretch of a run that had one plan.

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace simclock::steps {

enum class Cause : uint8_t {
  kGuests,
  kPorts,
  kRecords,
  kKeepingStep,
  kRingFull,
  kCheckpoint,
  kCoordinator,
  kWaiting,
  // The rest lie between two workers, on the critical path.
  kWaking,
  kRelay,
  kFlight,
  kLateness,  // Of a message, beyond the least flight between its hosts.
};

inline constexpr std::array<std::string_view, 12> kCauseNames{"guests",    "ports",      "records",     "keeping step",
                                                              "ring full", "checkpoint", "coordinator", "waiting",
                                                              "waking",    "relay",      "flight",      "lateness"};

using TimeByCause = std::array<Duration, kCauseNames.size()>;

// It lasts until the next one begins. All wall times are by their own host's clock.
struct Span {
  WallTime began;
  Instant clock;
  uint32_t subject = 0;  // The guest that runs, or the worker that is awaited.
  Cause cause = Cause::kKeepingStep;
};

struct WorkerLog {
  uint32_t host = 0;
  std::vector<Duration> lookahead_from;
  std::vector<Span> spans;  // The last only ends the others.
};

struct Message {
  WallTime sent;
  WallTime heard;
  int64_t bytes = 0;
  Duration flight{};        // With the difference between the two hosts' clocks taken out.
  Duration least_flight{};  // Half of the quickest round trip at about that time.
};

struct RunLog {
  Instant from;
  Instant until;
  std::vector<WorkerLog> workers;
  std::map<std::pair<uint32_t, uint32_t>, std::vector<Message>> messages;  // By sending and hearing host.
};

// One for each plan, in order. Throws InputError if a worker's log is missing.
std::vector<RunLog> read_logs(const std::filesystem::path& folder);

// Equal parts of virtual time, which are reported apart.
struct Slices {
  Instant from;
  Instant until;
  Duration length;

  [[nodiscard]] size_t of(Instant at) const { return (std::clamp(at, from, until) - from) / length; }
  [[nodiscard]] size_t count() const { return of(until) + 1; }
};

}  // namespace simclock::steps
