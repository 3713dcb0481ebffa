#pragma once

#include <string>
#include <variant>

#include "cluster/protocol/protocol_io.h"

// What a policy makes of a fault. Only the Leader acts on it.
namespace simclock::cluster {

struct GoOn {};

// A new epoch, from the last checkpoint.
struct Restart {
  std::string lost;
  std::string cause;
  std::optional<WallTime> since;  // When the fault began, if not now.
  bool keeps_workers = false;     // The fault is no reason for a new plan.
  Hosts cut;                      // Its two ends, if that was the fault.
};

struct LeaveOut {
  HostId host = 0;
  std::string cause;
  bool will_recur = false;  // As soon as the host is back, most likely. So it is left alone for longer.
  bool has_spoilt_log = false;
};

// The epoch frees what it can of the disks, and then ends.
struct MakeRoom {
  HostId host = 0;
  std::string cause;
};

using Decision = std::variant<GoOn, Restart, LeaveOut, MakeRoom, Verdict>;

inline std::string blame(HostId host, const std::string& reason) { return host_name(host) + ": " + reason; }

inline constexpr const char* kResumeAdvice = "; if lost hosts come back, `simclock resume` can go on";

}  // namespace simclock::cluster
