#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fields.h"
#include "scenario/scenario.h"

namespace simclock::engine {

enum class Placement : uint8_t { kSpread, kAuto };

struct HostOffer {
  uint32_t cores = 1;  // 0: the host may not be given guests.
  uint64_t memory_bytes = 0;
  // Hosts with the same number are on one machine: `cores` and `memory_bytes` are the machine's, shared among those
  // that get guests.
  uint32_t machine = 0;
  uint32_t core_limit = 0;        // --cores; 0 if not given.
  double speed = 1;               // Relative to the others, where that has been measured.
  Duration core_time{};           // For a short job, the same on every host. It stands in until loads are measured.
  Duration round_trip_to_next{};  // In the list, where that has been measured. The first host follows the last.
  uint64_t disk_bytes = 0;        // For its guests in the long run; 0 if not known.
  // What the packs that it has now leave free. None of them can go before a restore is over.
  uint64_t free_disk_bytes = 0;
};

// The bytes of one guest, or of several together.
struct Bulk {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;                 // Live files, and what checkpoints may come to take.
  uint64_t image_bytes = 0;                // What a restore must unpack.
  uint64_t stored_bytes = 0;               // The packs that it reads.
  std::map<uint32_t, uint64_t> stored_on;  // How much of those each host has.
  std::optional<uint32_t> last_host;

  Bulk& operator+=(const Bulk& other);
};

struct PlanRequest {
  std::vector<HostOffer> hosts;
  Placement placement = Placement::kSpread;
  Duration host_round_trip = 40us;  // Measured, typical of two hosts.
  std::vector<double> guest_load;   // Measured core-seconds for each simulated second; empty before the first start.
  std::vector<Bulk> guest_bulk;     // Empty to assume that they are small.
  // The guests are running, and the caller weighs a move's cost itself. Otherwise the plan should be quick to restore,
  // and must not fill a host, which may be why the last one ended.
  bool is_move = false;
};

struct WorkerSummary {
  uint32_t host = 0;  // A position in PlanRequest::hosts.
  std::vector<GuestId> guests;
  uint32_t ports = 0;
  uint32_t host_cores = 1;  // That its host was reckoned to have.
  SIMCLOCK_FIELDS(host, guests, ports, host_cores)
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
  double fullest = 0;  // The largest part of a host's memory or disk that its guests need.
  double seconds_to_restore = 0;
  SIMCLOCK_FIELDS(workers, lookahead_between_workers, lookahead_between_hosts, predicted_slowdown, details, neighbours,
                  shares_memory, fullest, seconds_to_restore)
};

// Works out routes once; plans are then cheap enough to make again after a fault. `scenario` must outlive it.
class Planner {
 public:
  explicit Planner(const scenario::Scenario& scenario);
  ~Planner();

  // A guest whose `host` has no cores is placed like any other. Throws InputError if the guests cannot fit.
  [[nodiscard]] Plan plan(const PlanRequest& request) const;
  // Just the guests and the slowdown of that plan, which is much quicker. It reads the window afresh.
  [[nodiscard]] Plan sketch(const PlanRequest& request) const;
  // Plan::fullest, for workers that were planned earlier.
  [[nodiscard]] double fullest(const PlanRequest& request, const std::vector<WorkerSummary>& workers) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace simclock::engine
