#pragma once

#include <string>
#include <vector>

#include "cluster/protocol/ledger.h"
#include "scenario/cluster_file.h"

namespace simclock::cluster {

// The hosts that a coordinator calls, by number. As an order, it tells an agent where to call them.
struct HostList {
  std::vector<ListedHost> hosts;
  bool has_racks = false;  // Some host has had one, though it may be gone.

  // Empty for those that are not to be called.
  [[nodiscard]] std::vector<scenario::HostAddress> addresses() const;
  SIMCLOCK_FIELDS(hosts, has_racks)
};

// Any agent passes it on to its coordinator. It is repeated for as long as the answer is kUnderWay.
struct HostRequest {
  enum class Kind : uint8_t {
    kAdd,
    kDrain,
    kLeave,    // Drains the sender, which is taken back if it starts again.
    kMove,     // The host with `disk` now stands in `rack`.
    kSeal,     // The logs up to the folder's last epoch are to end, and a checkpoint is to pass them.
    kArchive,  // The folder is kept, and has those logs, whose names, lengths and checksums have the hash `logs`.
  };
  Kind kind = Kind::kAdd;
  std::string host;  // As the user named it.
  std::string rack;
  uint64_t disk = kAnyDisk;
  uint64_t id = 0;
  KeptFolder folder;
  uint64_t logs = 0;
  std::set<uint64_t> past_ids;  // Of the folder.
  SIMCLOCK_FIELDS(kind, host, rack, disk, id, folder, logs, past_ids)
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

// Deals the hosts out among so many racks, in order. With none, it changes nothing.
HostList in_local_racks(HostList list, uint32_t racks);

std::string describe_only_rack(const std::string& rack);
std::string describe_unsure_rack(HostId host, const scenario::HostAddress& address);
std::string describe_new_rack(const scenario::HostAddress& address, const std::string& before, const std::string& now);
// Of a line in a cluster file that was not given for the disk that is there now.
std::string describe_unheeded_rack(const scenario::HostAddress& address, const std::string& in_file,
                                   const std::string& in_run);

// A line for each loss that the racks or `copies` lead users to think that a run on these hosts would get through, and
// that it would not. Throws InputError if there are too few hosts for the copies.
std::vector<std::string> find_weak_spots(const HostList& list, uint32_t copies);

}  // namespace simclock::cluster
