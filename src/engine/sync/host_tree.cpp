#include "engine/sync/host_tree.h"

#include <algorithm>

#include "engine/sync/grid.h"
#include "scenario/scenario.h"

namespace simclock::engine {
namespace {

// More make the tree shallower, and its inner hosts busier.
constexpr size_t kChildren = 2;

// A clock is passed on whenever it reaches another mark. Marks, unlike strides, add no lag at each hop.
constexpr Duration kBetweenMarks = records::kInterval / 2;
static_assert(kBetweenMarks <= scenario::kNewsDelay - scenario::kMaxWindow,
              "a worker must be able to reach the next mark");

Instant last_mark(Instant clock) {
  const Instant start = interval_start(clock);
  return start + (clock - start) / kBetweenMarks * kBetweenMarks;
}

// The hosts, in order, are the tree's levels one after another.
class Tree {
 public:
  explicit Tree(const Plan& plan) {
    for (const auto& [host, neighbours] : plan.neighbours) {
      hosts_.push_back(host);
      is_needed_ |= neighbours.size() + 1 < plan.neighbours.size();
    }
  }

  [[nodiscard]] bool is_needed() const { return is_needed_; }

  [[nodiscard]] uint32_t first_hop(uint32_t from, uint32_t to) const {
    const size_t start = position_of(from);
    for (size_t at = position_of(to); at > start; at = parent_of(at)) {
      if (parent_of(at) == start) {
        return hosts_[at];
      }
    }
    return hosts_[parent_of(start)];
  }

 private:
  static size_t parent_of(size_t position) { return (position - 1) / kChildren; }
  [[nodiscard]] size_t position_of(uint32_t host) const {
    return std::ranges::lower_bound(hosts_, host) - hosts_.begin();
  }

  std::vector<uint32_t> hosts_;
  bool is_needed_ = false;
};

}  // namespace

std::set<uint32_t> HostTree::branches_of(const Plan& plan, uint32_t host) {
  const Tree tree(plan);
  std::set<uint32_t> branches;
  for (const auto& [other, neighbours] : plan.neighbours) {
    if (tree.is_needed() && other != host) {
      branches.insert(tree.first_hop(host, other));
    }
  }
  return branches;
}

HostTree::HostTree(Exchange& exchange, const Plan& plan, uint32_t host)
    : exchange_(exchange),
      worth_skipping_(std::min(plan.lookahead_between_hosts, kBetweenMarks) * kRoundsWorthSkipping) {
  const Tree tree(plan);
  for (WorkerId worker = 0; worker < plan.workers.size() && tree.is_needed(); ++worker) {
    if (const uint32_t other = plan.workers[worker].host; other != host) {
      Branch& branch = branches_[tree.first_hop(host, other)];
      if (!plan.neighbours.at(host).contains(other)) {
        branch.distant_workers.push_back(worker);
      }
    }
  }
}

WorkerState HostTree::state_for(uint32_t branch, WorkerState own) const {
  for (const auto& [host, other] : branches_) {
    if (host != branch) {
      own.include(other.heard);
    }
  }
  return own;
}

bool HostTree::is_due(uint32_t branch, const WorkerState& state, Instant sent_until) const {
  const WorkerState& told = branches_.at(branch).told;
  if (last_mark(state.clock) > last_mark(told.clock)) {
    return true;
  }
  if (state.outlook.next_event - state.clock <= worth_skipping_) {
    return false;
  }
  // The others must learn how far their clocks have to go before a skip, even while some on this side have not.
  return state.outlook.sent_until != told.outlook.sent_until ||
         is_news_for_skipping(told.outlook, state.outlook, sent_until);
}

void HostTree::hear(uint32_t branch, const WorkerState& state) {
  Branch& from = branches_.at(branch);
  from.heard = state;
  for (const WorkerId worker : from.distant_workers) {
    exchange_.board(worker).set_outlook(state.outlook);
    exchange_.publish_clock(worker, state.clock);
  }
}

}  // namespace simclock::engine
