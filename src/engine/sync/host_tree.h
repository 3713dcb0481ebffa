#pragma once

#include <map>
#include <set>
#include <vector>

#include "engine/sync/exchange.h"

namespace simclock::engine {

// How a host hears of those that it exchanges no packets with. It must still stop when they do, hear their news in
// time, and know when all are idle. So the hosts form a tree, and each tells its branches one state that stands for
// every worker on its own side. News travels in the same messages, and so is never behind that state's clock.
class HostTree {
 public:
  // The hosts next to `host` in the tree. There is no tree if all are each other's neighbours.
  static std::set<uint32_t> branches_of(const Plan& plan, uint32_t host);

  HostTree(Exchange& exchange, const Plan& plan, uint32_t host);

  [[nodiscard]] bool is_branch(uint32_t host) const { return branches_.contains(host); }
  // `own` is of this host's workers.
  [[nodiscard]] WorkerState state_for(uint32_t branch, WorkerState own) const;
  // `sent_until` is the latest that this host knows of.
  [[nodiscard]] bool is_due(uint32_t branch, const WorkerState& state, Instant sent_until) const;
  void told(uint32_t branch, const WorkerState& state) { branches_.at(branch).told = state; }
  void hear(uint32_t branch, const WorkerState& state);

 private:
  struct Branch {
    std::vector<WorkerId> distant_workers;  // Those beyond it that are on no neighbour.
    WorkerState heard;
    WorkerState told;
  };

  Exchange& exchange_;
  Duration worth_skipping_;
  std::map<uint32_t, Branch> branches_;
};

}  // namespace simclock::engine
