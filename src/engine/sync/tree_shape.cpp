#include "engine/sync/tree_shape.h"

#include <algorithm>

namespace simclock::engine {

TreeShape::TreeShape(const Plan& plan, uint32_t host)
    : host_(host), children_(plan.tree.children), is_needed_(plan.tree.least_lookahead != kForever) {
  for (const auto& [each, neighbours] : plan.neighbours) {
    hosts_.push_back(each);
    is_needed_ |= neighbours.size() + 1 < plan.neighbours.size();
  }
}

size_t TreeShape::position_of(uint32_t host) const { return std::ranges::lower_bound(hosts_, host) - hosts_.begin(); }

std::optional<uint32_t> TreeShape::branch_towards(uint32_t other) const {
  if (!is_needed_ || other == host_) {
    return std::nullopt;
  }
  const auto parent_of = [this](size_t position) { return (position - 1) / children_; };
  const size_t start = position_of(host_);
  for (size_t at = position_of(other); at > start; at = parent_of(at)) {
    if (parent_of(at) == start) {
      return hosts_[at];
    }
  }
  return hosts_[parent_of(start)];
}

std::vector<WorkerId> workers_watched_by(const Plan& plan, uint32_t host) {
  const TreeShape tree(plan, host);
  std::vector<WorkerId> watched;
  std::set<uint32_t> branches;
  for (WorkerId worker = 0; worker < plan.workers.size(); ++worker) {
    const uint32_t its_host = plan.workers[worker].host;
    const std::optional<uint32_t> branch = tree.branch_towards(its_host);
    if (!branch || plan.shares_memory || plan.neighbours.at(host).contains(its_host) ||
        branches.insert(*branch).second) {
      watched.push_back(worker);
    }
  }
  return watched;
}

}  // namespace simclock::engine
