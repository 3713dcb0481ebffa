#pragma once

#include <string>
#include <vector>

#include "cluster/protocol/ledger.h"
#include "scenario/cluster_file.h"

namespace simclock::cluster {

// The hosts that a coordinator calls, by number. As an order, it tells an agent where to call them.
struct HostList {
  std::vector<ListedHost> hosts;

  // Empty for those that are not to be called.
  [[nodiscard]] std::vector<scenario::HostAddress> addresses() const;
  SIMCLOCK_FIELDS(hosts)
};

// Any agent passes it on to its coordinator. It is repeated for as long as the answer is kUnderWay.
struct HostRequest {
  enum class Kind : uint8_t {
    kAdd,
    kDrain,
    kLeave,  // Drains the sender, which is taken back if it starts again.
  };
  Kind kind = Kind::kAdd;
  std::string host;  // As the user named it.
  std::string rack;
  uint64_t id = 0;
  SIMCLOCK_FIELDS(kind, host, rack, id)
};

struct HostAnswer {
  enum class Kind : uint8_t { kUnderWay, kDone, kRefused, kNoCoordinator };
  Kind kind = Kind::kUnderWay;
  std::string text;  // The host's name, or why it is refused.
  uint64_t id = 0;

  // Any other is the agent's own. It may be cut off from the coordinator.
  [[nodiscard]] bool is_from_coordinator() const { return id != 0; }
  SIMCLOCK_FIELDS(kind, text, id)
};

// Those that it lacks, unless they are empty. Returns whether there were any.
bool add_addresses(std::vector<scenario::HostAddress>& all, const std::vector<scenario::HostAddress>& more);

// The host whose machine an agent is on, if that shows. It may have been called as another, since addresses change.
std::optional<HostId> host_on_machine(const std::vector<ListedHost>& hosts, uint64_t machine_id, uint64_t disk);

// Deals the hosts out among so many racks, in order. With none, it changes nothing.
HostList in_local_racks(HostList list, uint32_t racks);

std::string describe_only_rack(const std::string& rack);

// A line for each loss that the racks or `copies` lead users to think that a run on these hosts would get through, and
// that it would not. Throws InputError if there are too few hosts for the copies.
std::vector<std::string> find_weak_spots(const HostList& list, uint32_t copies);

}  // namespace simclock::cluster
