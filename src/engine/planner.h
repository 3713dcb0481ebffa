#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/fields.h"
#include "engine/territory.h"
#include "scenario/scenario.h"

namespace simclock::engine {

enum class Placement : uint8_t { kSpread, kAuto };

struct GuestSize {
  uint64_t memory_bytes = 0;
  uint64_t file_bytes = 0;   // On its host's disk, while it runs.
  uint64_t block_bytes = 0;  // The part of those that is in the store of blocks, whose packs its checkpoints share.

  GuestSize& operator+=(const GuestSize& other) {
    memory_bytes += other.memory_bytes;
    file_bytes += other.file_bytes;
    block_bytes += other.block_bytes;
    return *this;
  }
  SIMCLOCK_FIELDS(memory_bytes, file_bytes, SinceFormat(11, block_bytes))
};

// Of the checkpoint that is to be restored.
struct StoredPack {
  uint64_t bytes = 0;
  std::set<uint32_t> holders;
};

// The share of a host's room beyond which guests do not fit. They are stopped a little above it.
inline constexpr double kFullHost = 0.9;

struct HostOffer {
  uint32_t cores = 1;  // 0: the host may not be given guests.
  uint64_t memory_bytes = 0;
  // Hosts with the same number are on one machine: `cores` and `memory_bytes` are the machine's, shared among those
  // that get guests.
  uint32_t machine = 0;
  uint32_t core_limit = 0;        // --cores; 0 if not given.
  double speed = 1;               // Relative to the others, where that has been measured.
  Duration core_time{};           // For a short job, the same on every host. It is good only for ranking equal hosts.
  Duration round_trip_to_next{};  // In the list, where that has been measured. The first host follows the last.
  uint32_t disk = 0;              // Hosts with the same number share it.
  uint64_t disk_bytes = 0;        // Free for guests' files and fetched packs; 0 if that is not known.
  uint64_t disk_size_bytes = 0;
  uint32_t busy_cores = 0;  // Of `cores`: those that other programs are using.
};

struct SeatedWorker {
  uint32_t host = 0;
  std::vector<GuestId> guests;
};

struct PlanRequest {
  std::vector<HostOffer> hosts;
  Placement placement = Placement::kSpread;
  Duration host_round_trip = 40us;     // Measured, typical of two hosts.
  std::vector<double> guest_load;      // Measured core-seconds for each simulated second; empty before the first start.
  uint64_t guests_bytes = 0;           // The room that all guests need together; 0 to assume that they are small.
  std::vector<GuestSize> guest_sizes;  // Empty until they are known.
  std::vector<StoredPack> packs;
  std::vector<std::vector<uint32_t>> guest_packs;  // Positions in `packs`.
  std::vector<uint64_t> guest_bytes_in_packs;      // So much of its files needs no room beside those.
  // No host gets more than this share of its room, unless no plan can keep to that, or only a much slower one.
  double most_fill = kFullHost;
  std::vector<SeatedWorker>
      present;                   // Guests stay where these have them, unless a plan would be clearly worse for that.
  bool hosts_are_local = false;  // The command has started them itself, so a few of them share a memory.
};

struct WorkerSummary {
  uint32_t host = 0;  // A position in PlanRequest::hosts.
  std::vector<GuestId> guests;
  uint32_t ports = 0;
  uint32_t host_cores = 1;       // That its host was reckoned to have.
  std::vector<GuestSize> sizes;  // That its guests were reckoned to have, if they were known.
  Territory territory;
  SIMCLOCK_FIELDS(host, guests, ports, host_cores, sizes, territory)
};

// The tree through which hosts hear of the clocks that they are not told directly.
struct ClockTree {
  Duration least_lookahead = kForever;  // Neighbours that are at least this far apart write only to pass many packets.
  uint32_t children = 2;
  bool gains_the_window = false;  // No shared port passes packets to another host.
  SIMCLOCK_FIELDS(least_lookahead, children, gains_the_window)
};

// Who runs what. Any plan gives the same result, and a checkpoint can be restored under any plan.
struct Plan {
  std::vector<WorkerSummary> workers;
  Duration lookahead_between_workers = kForever;  // The least; kForever if there is no such pair.
  Duration lookahead_between_hosts = kForever;
  double predicted_slowdown = 0;
  std::string details;  // Routes, offsets and lookaheads, encoded for the workers.
  // For each host with workers, those that it passes packets to or from.
  std::map<uint32_t, std::set<uint32_t>> neighbours;
  // The hosts are agents of one user on one machine, and all their workers keep step in one shared memory.
  bool shares_memory = false;
  double fill = 0;         // Of the fullest memory or disk: the share of its room that the guests are reckoned to need.
  double hop_seconds = 0;  // What all of a packet's hops are expected to cost.
  ClockTree tree;
  SIMCLOCK_FIELDS(workers, tree, lookahead_between_workers, lookahead_between_hosts, predicted_slowdown, details,
                  neighbours, shares_memory, fill, hop_seconds)
};

// Works out routes once; plans are then cheap enough to make again after a fault. `scenario` must outlive it.
class Planner {
 public:
  explicit Planner(const scenario::Scenario& scenario);
  ~Planner();

  // A guest whose `host` has no cores is placed like any other, and so is one that does not fit there. Sizes are only
  // estimates, so if no plan fits, this is about the least overfull. Throws InputError if no host has a core.
  [[nodiscard]] Plan plan(const PlanRequest& request) const;
  // Just the guests and the slowdown of that plan, which is much quicker. It reads the window afresh.
  [[nodiscard]] Plan sketch(const PlanRequest& request) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace simclock::engine
