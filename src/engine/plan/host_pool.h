#pragma once

#include <optional>
#include <vector>

#include "engine/plan/host_sites.h"
#include "engine/planner.h"

namespace simclock::engine {

// A host that is to have guests, with its share of its machine.
struct ChosenHost {
  uint32_t index = 0;  // In PlanRequest::hosts.
  uint32_t cores = 1;
  double speed = 1;
  uint64_t memory_bytes = 0;
  uint32_t quiet_cores = 1;  // As for cost::Crew.
};

struct HostSelection {
  std::vector<ChosenHost> hosts;  // In the order in which they are to take stretches of the row of guests.
  Duration round_trip{};
};

// Whether they have room for the guests between them. Hosts whose memory is not known have.
bool have_memory(const std::vector<ChosenHost>& hosts, uint64_t guests_bytes);
// Each host's share of the load: by its cores and speed, as far as its memory allows.
std::vector<double> fair_shares(const std::vector<ChosenHost>& hosts, uint64_t guests_bytes);

// The hosts that may be given guests.
class HostPool {
 public:
  // Both must outlive it. Throws InputError if there is no such host.
  HostPool(const scenario::Scenario& scenario, const PlanRequest& request);

  [[nodiscard]] size_t size() const { return by_preference_.size(); }
  // Those that a guest is pinned to.
  [[nodiscard]] size_t pinned_count() const { return pinned_count_; }
  // Those that are far slower than most.
  [[nodiscard]] std::vector<uint32_t> stragglers() const;
  // None if the guest names no host, or one that has no cores.
  [[nodiscard]] std::optional<uint32_t> pin_of(const scenario::Guest& guest) const;

  // The pinned ones, and then the strongest of the strongest site.
  [[nodiscard]] HostSelection best(size_t count) const;
  // The most of those that are all at one site.
  [[nodiscard]] size_t near_count() const;

 private:
  const PlanRequest& request_;
  HostSites sites_;
  std::vector<uint32_t> by_preference_;
  size_t pinned_count_ = 0;
};

}  // namespace simclock::engine
