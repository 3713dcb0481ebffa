#pragma once

// The assertions of the Antithesis SDK, from what its local output has written.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/packet.h"

namespace simclock::records {

struct SavedRun;

// All that is known of one assertion, over a run or over several. The SDK reports only a process's first of each
// outcome, so there are no counts.
struct Assertion {
  std::string kind;   // Always, AlwaysOrUnreachable, Sometimes, Reachable or Unreachable.
  std::string place;  // In the source.
  bool reached = false;
  bool held = false;      // At least once.
  std::string violation;  // For people: the first, if there was any.
  std::string message;
  std::string id;  // The SDK's, unless that is the message.
};

// By their messages. A namesake of another kind or id has a number after that.
using Assertions = std::map<std::string, Assertion>;

void add(Assertions& all, const Assertions& more);

// For people: those that one outcome has broken, whatever else happens.
std::vector<std::string> violations(const Assertions& assertions);
// And those that still lack an outcome, which another run could supply.
std::vector<std::string> shortfalls(const Assertions& assertions);

// For people: the first program whose SDK looked for a place to report to, and found none.
std::optional<std::string> find_mute_sdk(const SavedRun& run, const std::vector<GuestId>& guests);

// Throws std::runtime_error for a byte that cannot be read, since it might have told of a violation.
Assertions read_assertions(const SavedRun& run, const std::vector<GuestId>& guests);

}  // namespace simclock::records
