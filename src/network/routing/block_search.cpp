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
// that takes such a link is never used, since LinkStates tells the sender that there is none.
Duration latency_when_down(const NetworkBlock& block) {
  std::vector<Duration> longest = block.latencies;
  for (const auto& step : block.steps) {
    for (const auto& [link, latency] : step.changes) {
      longest[link] = latency == kForever ? longest[link] : std::max(longest[link], latency);
    }
  }
  return std::accumulate(longest.begin(), longest.end(), Duration{longest.size() + 1});
}

// Keeps the choices of just those routers that some gate's packets cross, and notes each change as a patch.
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
    follow([&](RouterId id) { end_first_patch(id, stretch.first); });
    for (const auto& step : block_.steps) {
      for (const auto& [link, latency] : step.changes) {
        distances_.set_latency(link, latency == kForever ? down_ : latency);
      }
      follow([&](RouterId id) { routes_.patches[id].push_back({step.state, stretch.first, end, routers_[id].now}); });
    }
    for (const auto& step : block_.steps) {
      for (const auto& change : step.changes) {
        distances_.set_latency(change.link, block_.latencies[change.link]);
      }
    }
    follow([](RouterId) {});
  }

  BlockRoutes finish(Rank end) && {
    for (RouterId id = 0; id < routers_.size(); ++id) {
      end_first_patch(id, end);
    }
    return std::move(routes_);
  }

 private:
  struct Router {
    uint32_t users = 0;  // The choices of other routers that lead here, and one if it is a gate.
    Choices now = kNone;
    Choices before = kNone;  // As follow() last left it.
    Rank since = 0;          // Where its patch for the first state began.
  };

  void end_first_patch(RouterId id, Rank rank) {
    Router& router = routers_[id];
    if (router.before != kNone) {
      routes_.patches[id].push_back({kAllLinksUp, router.since, rank, router.before});
    }
    router.since = rank;
  }

  // Brings the choices up to date with the distances, and reports each router whose choices are not what they were.
  template <class Report>
  void follow(Report report) {
    distances_.take_disturbed([&](RouterId id) {
      if (routers_[id].users > 0) {
        touched_.push_back(id);
      }
    });
    // New choices are taken up before old ones are let go, so that a router which stays on a route is left alone.
    // NOLINTNEXTLINE(modernize-loop-convert): the list grows meanwhile.
    for (size_t next = 0; next < touched_.size(); ++next) {
      choose_again(touched_[next]);
    }
    while (!abandoned_.empty()) {
      const Choices choices = abandoned_.back();
      abandoned_.pop_back();
      let_go(choices);
    }
    for (const RouterId id : touched_) {
      if (Router& router = routers_[id]; router.now != router.before) {
        report(id);
        router.before = router.now;
      }
    }
    touched_.clear();
  }

  void choose_again(RouterId id) {
    ports_.clear();
    for (const auto& edge : distances_.graph().edges(id)) {
      if (distances_.leads_on(id, edge)) {
        ports_.push_back(edge.port);
      }
    }
    Choices& now = routers_[id].now;
    if (std::ranges::equal(ports_, routes_.sets.ports(now))) {
      return;
    }
    abandoned_.push_back(std::exchange(now, routes_.sets.name(ports_)));
    for (const PortId port : ports_) {
      if (const RouterId next = far_router(port); routers_[next].users++ == 0) {
        touched_.push_back(next);
      }
    }
  }

  void let_go(Choices choices) {
    for (const PortId port : routes_.sets.ports(choices)) {
      if (const RouterId next = far_router(port); --routers_[next].users == 0) {
        touched_.push_back(next);
        abandoned_.push_back(std::exchange(routers_[next].now, kNone));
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
  std::vector<RouterId> touched_;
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
