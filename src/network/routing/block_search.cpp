#include "network/routing/block_search.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "network/routing/distances.h"

namespace simclock::network {
namespace {

using scenario::RouterId;

constexpr Choices kNone = ChoiceSets::kNone;

// A link that is down counts as longer than any path of links that are up. Distances then always exist, and a route
// that takes such a link is never used, since LinkStates tells the router that there is none.
Duration latency_when_down(const NetworkBlock& block) {
  std::vector<Duration> longest = block.latencies;
  for (const auto& step : block.steps) {
    for (const auto& [link, latency] : step.changes) {
      longest[link] = latency == kForever ? longest[link] : std::max(longest[link], latency);
    }
  }
  return std::accumulate(longest.begin(), longest.end(), Duration{longest.size() + 1});
}

// Keeps the choices of just those routers that some gate's packets may cross, and notes each change as a patch. A
// packet can be at a router when any state begins, so a router that one state uses has choices in all.
class BlockSearch {
 public:
  explicit BlockSearch(const NetworkBlock& block)
      : block_(block),
        down_(latency_when_down(block)),
        distances_({block.router_ids.size(), block.links, block.latencies}),
        routers_(block.router_ids.size()),
        routes_{.patches = std::vector<std::vector<Patch>>(routers_.size())} {
    for (const auto& stretch : block.stretches) {
      routers_[stretch.gate].users = 1;
    }
  }

  void add_stretch(NetworkBlock::GatedRanks stretch, Rank end) {
    if (block_.contraction) {
      distances_.aim_at(stretch.gate, *block_.contraction);
    } else {
      distances_.aim_at(stretch.gate);
    }
    // New choices are taken up before old ones are let go, so that a router which stays on a route is left alone.
    choose([](RouterId) {});
    let_go_of_abandoned();
    do {
      has_grown_ = false;
      later_patches_.clear();
      go_through_states(stretch.first, end);
    } while (has_grown_);
    for (const RouterId id : std::exchange(changed_, {})) {
      if (routers_[id].now != routers_[id].first) {
        end_first_patch(id, stretch.first);
      }
    }
    for (const auto& [id, patch] : later_patches_) {
      routes_.patches[id].push_back(patch);
    }
  }

  BlockRoutes finish(Rank end) && {
    for (RouterId id = 0; id < routers_.size(); ++id) {
      end_first_patch(id, end);
    }
    return std::move(routes_);
  }

 private:
  struct Router {
    uint32_t users = 0;  // The choices that lead here, abandoned ones too, and one if it is a gate.
    Choices now = kNone;
    Choices first = kNone;  // In its patch for the first state,
    Rank since = 0;         // which began here.
  };

  void end_first_patch(RouterId id, Rank rank) {
    Router& router = routers_[id];
    if (router.first != kNone) {
      routes_.patches[id].push_back({kAllLinksUp, router.since, rank, router.first});
    }
    router.first = router.now;
    router.since = rank;
  }

  // From the first state, and back to it.
  void go_through_states(Rank first, Rank end) {
    for (const auto& step : block_.steps) {
      for (const auto& [link, latency] : step.changes) {
        distances_.set_latency(link, latency == kForever ? down_ : latency);
      }
      choose([&](RouterId id) { later_patches_.emplace_back(id, Patch{step.state, first, end, routers_[id].now}); });
    }
    for (const auto& step : block_.steps) {
      for (const auto& change : step.changes) {
        distances_.set_latency(change.link, block_.latencies[change.link]);
      }
    }
    choose([](RouterId) {});
  }

  // Brings the choices up to date with the distances, and reports each router whose choices are not what they were.
  template <class Report>
  void choose(Report report) {
    distances_.take_disturbed([&](RouterId id) {
      if (routers_[id].users > 0) {
        to_choose_.push_back(id);
      }
    });
    // NOLINTNEXTLINE(modernize-loop-convert): the list grows meanwhile.
    for (size_t next = 0; next < to_choose_.size(); ++next) {
      if (const RouterId id = to_choose_[next]; choose_again(id)) {
        changed_.push_back(id);
        report(id);
      }
    }
    to_choose_.clear();
  }

  // Returns whether its choices have changed.
  bool choose_again(RouterId id) {
    ports_.clear();
    for (const auto& edge : distances_.graph().edges(id)) {
      if (distances_.leads_on(id, edge)) {
        ports_.push_back(edge.port);
      }
    }
    Choices& now = routers_[id].now;
    if (std::ranges::equal(ports_, routes_.sets.ports(now))) {
      return false;
    }
    abandoned_.push_back(std::exchange(now, routes_.sets.name(ports_)));
    for (const PortId port : ports_) {
      if (const RouterId next = far_router(port); routers_[next].users++ == 0) {
        to_choose_.push_back(next);
        has_grown_ = true;
      }
    }
    return true;
  }

  void let_go_of_abandoned() {
    while (!abandoned_.empty()) {
      const Choices choices = abandoned_.back();
      abandoned_.pop_back();
      for (const PortId port : routes_.sets.ports(choices)) {
        if (const RouterId next = far_router(port); --routers_[next].users == 0) {
          changed_.push_back(next);
          abandoned_.push_back(std::exchange(routers_[next].now, kNone));
        }
      }
    }
  }

  [[nodiscard]] RouterId far_router(PortId port) const {
    return port % 2 == 0 ? block_.links[port / 2].b : block_.links[port / 2].a;
  }

  const NetworkBlock& block_;
  Duration down_;
  Distances distances_;
  std::vector<Router> routers_;
  BlockRoutes routes_;
  std::vector<RouterId> to_choose_;
  std::vector<RouterId> changed_;  // In this stretch, like the next.
  std::vector<std::pair<RouterId, Patch>> later_patches_;
  bool has_grown_ = false;  // Another router has come into use.
  std::vector<Choices> abandoned_;
  std::vector<PortId> ports_;
};

}  // namespace

BlockRoutes search_block(const NetworkBlock& block, size_t first, size_t end, Rank guest_count) {
  const auto rank_at = [&](size_t stretch) {
    return stretch < block.stretches.size() ? block.stretches[stretch].first : guest_count;
  };
  BlockSearch search(block);
  for (size_t stretch = first; stretch < end; ++stretch) {
    search.add_stretch(block.stretches[stretch], rank_at(stretch + 1));
  }
  return std::move(search).finish(rank_at(end));
}

}  // namespace simclock::network
