#pragma once

#include <optional>
#include <vector>

#include "engine/plan/plan_layout.h"
#include "engine/planner.h"

namespace simclock::engine {

// The host tree, as one host sees it. The hosts, in order, are its levels one after another.
class TreeShape {
 public:
  TreeShape(const Plan& plan, uint32_t host);

  // There is no tree if all hosts tell each other directly.
  [[nodiscard]] bool is_needed() const { return is_needed_; }
  // The first host on the way to another.
  [[nodiscard]] std::optional<uint32_t> branch_towards(uint32_t other) const;

 private:
  [[nodiscard]] size_t position_of(uint32_t host) const;

  std::vector<uint32_t> hosts_;
  uint32_t host_;
  size_t children_;
  bool is_needed_;
};

// The workers whose clocks that host follows, in order: its own and its neighbours', and in each branch of the tree one
// that stands for all the rest.
std::vector<WorkerId> workers_watched_by(const Plan& plan, uint32_t host);

}  // namespace simclock::engine
