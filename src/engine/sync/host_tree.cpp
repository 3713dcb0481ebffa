#include "engine/sync/host_tree.h"

#include <algorithm>
#include <utility>

namespace simclock::engine {
namespace {

// A clock is passed on whenever it reaches another mark. Marks, unlike strides, add no lag at each hop. They are never
// further apart than a lookahead, since a worker must be able to reach the next.
constexpr Duration kMostBetweenMarks = records::kInterval / 2;

Instant last_mark(Instant clock, Duration between_marks) {
  const Instant start = interval_start(clock);
  return start + (clock - start) / between_marks * between_marks;
}

}  // namespace

std::set<uint32_t> HostTree::branches_of(const Plan& plan, uint32_t host) {
  const TreeShape shape(plan, host);
  std::set<uint32_t> branches;
  for (const auto& [other, neighbours] : plan.neighbours) {
    if (const auto branch = shape.branch_towards(other)) {
      branches.insert(*branch);
    }
  }
  return branches;
}

HostTree::HostTree(Exchange& exchange, const Plan& plan, uint32_t host, const Lookaheads& lookaheads, Grid grid)
    : exchange_(exchange),
      shape_(plan, host),
      grid_(plan.tree.gains_the_window ? grid : Grid(0ns)),
      between_marks_(
          std::clamp(plan.tree.least_lookahead / 2, 1ns, std::min(kMostBetweenMarks, lookaheads.of_news.least()))),
      worth_skipping_(std::min(plan.lookahead_between_hosts + grid_.window(), kMostBetweenMarks) *
                      kRoundsWorthSkipping) {
  for (const WorkerId worker : exchange.watched_workers()) {
    const uint32_t other = plan.workers[worker].host;
    if (const auto towards = shape_.branch_towards(other)) {
      Branch& branch = branches_[*towards];
      if (!plan.neighbours.at(host).contains(other)) {
        branch.distant_worker = worker;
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
  if (last_mark(grid_.point_from(state.clock), between_marks_) >
          last_mark(grid_.point_from(told.clock), between_marks_) ||
      interval_start(state.clock) > interval_start(told.clock)) {
    return true;
  }
  if (state.outlook.next_event - state.clock <= worth_skipping_) {
    return false;
  }
  // The others must learn how far their clocks have to go before a skip, even while some on this side have not.
  return state.outlook.sent_until != told.outlook.sent_until ||
         is_news_for_skipping(told.outlook, state.outlook, sent_until);
}

std::vector<Waybill> HostTree::tell(uint32_t branch, const WorkerState& state) {
  branches_.at(branch).told = state;
  return std::exchange(branches_.at(branch).untold, {});
}

void HostTree::hear(uint32_t branch, const WorkerState& state) {
  Branch& from = branches_.at(branch);
  from.heard = state;
  if (const auto worker = from.distant_worker) {
    exchange_.board(*worker).set_outlook(state.outlook);
    exchange_.publish_clock(*worker, state.clock);
  }
}

void HostTree::pass_on(const Waybill& waybill) {
  if (const auto towards = shape_.branch_towards(waybill.to)) {
    Branch& branch = branches_.at(*towards);
    branch.untold.push_back(waybill);
    Waybill& latest = branch.latest[uint64_t{waybill.from} << 32 | waybill.to];
    latest = {waybill.from, waybill.to, std::max(latest.message, waybill.message)};
  }
}

void HostTree::repeat_waybills(uint32_t branch) {
  for (const auto& [hosts, waybill] : branches_.at(branch).latest) {
    branches_.at(branch).untold.push_back(waybill);
  }
}

}  // namespace simclock::engine
