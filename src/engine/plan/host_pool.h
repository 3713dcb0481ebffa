#pragma once

#include <optional>
#include <vector>

#include "engine/planner.h"

namespace simclock::engine {

// A host that is to have guests, with its share of its machine.
struct Host {
  uint32_t index = 0;  // In PlanRequest::hosts.
  uint32_t cores = 1;
  double speed = 1;
  uint64_t memory_bytes = 0;
};

// The hosts that may be given guests.
class HostPool {
 public:
  // Both must outlive it. Throws InputError if there is no such host.
  HostPool(const scenario::Scenario& scenario, const PlanRequest& request);

  [[nodiscard]] size_t size() const { return by_preference_.size(); }
  // Those that a guest is pinned to.
  [[nodiscard]] size_t pinned_count() const { return pinned_count_; }
  // Those that are far slower than most.
  [[nodiscard]] size_t straggler_count() const;
  // None if the guest names no host, or one that has no cores.
  [[nodiscard]] std::optional<uint32_t> pin_of(const scenario::Guest& guest) const;

  // The pinned ones and then the strongest, in the order in which they are to take stretches of the row of guests.
  [[nodiscard]] std::vector<Host> best(size_t count) const;

 private:
  const PlanRequest& request_;
  std::vector<uint32_t> by_preference_;
  size_t pinned_count_ = 0;
};

}  // namespace simclock::engine
