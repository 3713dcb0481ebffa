#pragma once

#include <map>
#include <set>
#include <vector>

#include "scenario/network/background_loads.h"

namespace simclock::scenario {

// The bandwidth of each port between routers, as far as it is known before the run.
class PortSpeeds {
 public:
  explicit PortSpeeds(const Network& network);

  // At the start. With no port, there is no limit.
  [[nodiscard]] uint64_t first_of(uint32_t port) const;
  [[nodiscard]] bool is_never_faster(uint32_t port, uint32_t other) const;

 private:
  struct Changes {
    std::map<Instant, uint64_t> speeds;
    std::set<uint64_t> cued;
    uint64_t least = 0;
    uint64_t most = 0;

    bool operator==(const Changes&) const = default;
  };

  [[nodiscard]] uint64_t at(Instant instant, uint32_t port) const;

  const Network& network_;
  std::map<uint32_t, Changes> changes_;
};

// How some of the background traffic comes to a port.
struct Approach {
  uint32_t port = 0;
  uint32_t came_from = BackgroundLoad::kStartsHere;
  std::vector<uint32_t> spacers;  // As in BackgroundLoad.

  auto operator<=>(const Approach&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
};

// What one flow has been through on its ways to each router.
class Ways {
 public:
  Ways(const Network& network, const PortSpeeds& speeds) : network_(network), speeds_(speeds) {}

  // In the flow's order.
  void take(const BackgroundFlow::Step& step);

  Duration time_to(RouterId router) { return routers_[router].time; }
  Approach approach(const BackgroundFlow::Step& step, uint32_t came_from);

 private:
  struct Router {
    uint32_t last_common = BackgroundLoad::kStartsHere;  // The last port that lies on all the ways to it.
    Duration time{};
  };
  // Of a port, and of those that lie on all the ways to it.
  struct Passage {
    uint32_t common_before = BackgroundLoad::kStartsHere;
    uint32_t depth = 0;
    std::vector<uint32_t> crossed;  // Those that may be slower than all after them. The port itself is last.
  };

  const Network& network_;
  const PortSpeeds& speeds_;
  std::map<RouterId, Router> routers_;
  std::map<uint32_t, Passage> passages_;
};

}  // namespace simclock::scenario
