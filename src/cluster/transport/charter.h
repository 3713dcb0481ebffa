#pragma once

// What hosts and commands tell each other about a run that has been left to its hosts.

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "cluster/protocol/ledger.h"
#include "cluster/transport/socket.h"

namespace simclock::cluster {

// A coordinator's JSON documents, less all that can be worked out from the records. Each may be empty.
struct Bulletin {
  std::string summary;
  std::string hosts;
  std::string progress;  // The last line.
  std::string usage;     // Only at the end.
  SIMCLOCK_FIELDS(summary, hosts, progress, usage)
};

// Whether the hosts are to keep the run going. Each keeps the newest that it has seen, and passes it on in every call.
struct Charter {
  uint64_t term = 0;  // How often the run has been left to its hosts.
  bool is_over = false;
  uint64_t revision = 0;
  std::vector<HostAddress> addresses;
  Duration host_timeout{};
  Duration began{};    // By the calendar, since 1970: when the run would have begun if it had never been stopped.
  uint32_t epoch = 0;  // The last before it was left to them.
  Bulletin last_word;

  [[nodiscard]] bool is_in_force() const { return term > 0 && !is_over; }
  [[nodiscard]] bool is_newer_than(const Charter& other) const {
    return std::tie(term, is_over, revision) > std::tie(other.term, other.is_over, other.revision);
  }
  SIMCLOCK_FIELDS(term, is_over, revision, addresses, host_timeout, began, epoch, last_word)
};

// Answered with CaretakerNews, once the newer of the two charters is on disk.
struct CaretakerCall {
  Charter charter;
  HostAddress called;
  std::optional<HostAddress> coordinator;  // The caller, if it coordinates.
  SIMCLOCK_FIELDS(charter, called, coordinator)
};

struct CaretakerNews {
  Charter charter;
  bool coordinates = false;
  Bulletin bulletin;  // If it does.
  bool hears_coordinator = false;
  bool can_stand = true;  // It reached a quorum when it last tried, and has no coordinator that hangs.
  // Its own tries to coordinate that have failed for a lack of hosts or for its disk, and how far the run had come.
  uint32_t failed_tries = 0;
  Instant failed_at;
  std::string failure;
  // Of its vote.
  Electorate seat;
  Version version;
  std::vector<Electorate> electorates;
  Instant final_until;
  SIMCLOCK_FIELDS(charter, coordinates, bulletin, hears_coordinator, can_stand, failed_tries, failed_at, failure, seat,
                  version, electorates, final_until)
};

}  // namespace simclock::cluster
