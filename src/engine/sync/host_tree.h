#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "engine/sync/exchange.h"
#include "engine/sync/grid.h"
#include "engine/sync/tree_shape.h"

namespace simclock::engine {

// Orders one host's messages. The clock comes first, so that a stand-in's overtake those of the host that was lost.
struct MessageSerial {
  Instant clock = kNotStarted;
  uint64_t count = 0;

  auto operator<=>(const MessageSerial&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
};

// Says that packets have gone directly from one host to another. Until they are there, a clock that follows this
// through the tree does not hold for their sender.
struct Waybill {
  uint32_t from = 0;
  uint32_t to = 0;
  MessageSerial message;
};

// How a host hears of those that do not write to it. It must still stop when they do, hear their news in time, and know
// when all are idle. So the hosts form a tree, and each tells its branches one state that stands for every worker on
// its own side. News and waybills travel in the same messages, and so are never behind that state's clock. See
// journal/decisions/engine/grapevine.md.
class HostTree {
 public:
  // The hosts next to `host` in the tree.
  static std::set<uint32_t> branches_of(const Plan& plan, uint32_t host);

  HostTree(Exchange& exchange, const Plan& plan, uint32_t host, const Lookaheads& lookaheads, Grid grid);

  [[nodiscard]] const TreeShape& shape() const { return shape_; }
  [[nodiscard]] bool is_branch(uint32_t host) const { return branches_.contains(host); }
  // `own` is of this host's workers.
  [[nodiscard]] WorkerState state_for(uint32_t branch, WorkerState own) const;
  // `sent_until` is the latest that this host knows of.
  [[nodiscard]] bool is_due(uint32_t branch, const WorkerState& state, Instant sent_until) const;
  // Returns the waybills that must go with the state.
  std::vector<Waybill> tell(uint32_t branch, const WorkerState& state);
  void hear(uint32_t branch, const WorkerState& state);

  void pass_on(const Waybill& waybill);
  // For a stand-in, since the lost host may not have passed them on.
  void repeat_waybills(uint32_t branch);

 private:
  struct Branch {
    std::optional<WorkerId> distant_worker;  // Stands for those beyond it that are on no neighbour.
    WorkerState heard;
    WorkerState told;
    std::vector<Waybill> untold;
    std::unordered_map<uint64_t, Waybill> latest;  // For each pair of hosts.
  };

  Exchange& exchange_;
  TreeShape shape_;
  Grid grid_;  // Up to whose next point a clock vouches for all that leaves its host.
  Duration between_marks_;
  Duration worth_skipping_;
  std::map<uint32_t, Branch> branches_;
};

}  // namespace simclock::engine
