#pragma once

// The one rule for who a host is, and which rack it is in.
//
// A host is its disk, and keeps its number. An address is only where to call. So a disk that the table does not know is
// a new host, and gets nothing from the host that had its address. A rack comes from the agent's `--rack`, or from what
// a user has said of that very disk, and not of one that it is a copy of. If the two differ, the host is refused.

#include <optional>
#include <string>

#include "cluster/protocol/host_list.h"

namespace simclock::cluster {

// What a user says of the agent that answers at an address now.
struct NamedRack {
  std::string name;  // Empty if the user says nothing.
  // The host is known to have moved, so this replaces what the user has said before.
  bool is_after_move = false;

  bool operator==(const NamedRack&) const = default;
};

// An agent's answer to a call.
struct Hello {
  HostId called_as = 0;
  uint64_t disk = kAnyDisk;
  std::string stated_rack;  // By its `--rack`.
  NamedRack named_rack;
  bool is_copy = false;           // The disk has answered here while it was also heard elsewhere.
  uint64_t data_folder = 0;       // 0 if it is the one that the table has.
  scenario::HostAddress address;  // Where it has answered. Empty if that is where the table has the called host.
};

struct Greeted {
  HostList table;                      // As it was, if the agent is refused.
  std::optional<std::string> refusal;  // For the user.
  // It is not the host that was called, and is not let in. The table now has it where it has answered.
  bool is_misdirected = false;
};

// Puts the disk into the table, under the number that was called if it is new. `present` are the hosts that are
// connected.
Greeted greet(HostList table, const Hello& hello, const Hosts& present);

// The number under which the table has that disk.
std::optional<HostId> host_with_disk(const std::vector<ListedHost>& hosts, uint64_t disk);

}  // namespace simclock::cluster
