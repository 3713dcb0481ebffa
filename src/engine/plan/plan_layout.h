#pragma once

// The part of a plan that only workers and relays read.
//
// Workers keep step in *shifted* time: an event at a port at true time t has shifted time t - offset. Guests have
// offset 0. Offsets move each path's latency out of the hops inside a worker and into the hops between workers, where
// it is lookahead. A port still sees its own events in true order, so results do not depend on the offsets.

#include <algorithm>
#include <vector>

#include "base/fields.h"
#include "network/guest_order.h"
#include "network/packed_routes.h"
#include "network/transit.h"

namespace simclock::engine {

using WorkerId = uint32_t;
inline constexpr WorkerId kNoWorker = ~WorkerId{0};

// A round runs the inbound ports, the guests, the outbound ports and the shared ports, in that order.
enum class Stage : uint8_t {
  kInbound,   // Everything after it leads to this worker's guests alone.
  kOutbound,  // Everything before it comes from this worker's guests alone.
  kShared,
};

struct PortPlace {
  Duration offset{};
  WorkerId worker = kNoWorker;
  Stage stage : 2 = Stage::kShared;
  uint32_t index : 30 = 0;  // Among its worker's ports. A HostLayout works it out.

  template <class Archive>
  void serialize(Archive& archive) {
    Stage whole = stage;
    archive(offset, worker, whole);
    stage = whole;
  }
};

// The least shifted time that a packet takes from one worker to another; or, within a worker, back to its inbound
// ports.
struct Lookahead {
  Duration from_guests = kForever;  // From guests and outbound ports, which run ahead to the window's next grid point.
  Duration from_shared = kForever;

  [[nodiscard]] Duration least() const { return std::min(from_guests, from_shared); }
  SIMCLOCK_FIELDS(from_guests, from_shared)
};

struct Lookaheads {
  using Row = std::vector<std::pair<WorkerId, Lookahead>>;

  std::vector<Row> from;  // By worker: to those that it passes packets to, in order.
  Lookahead of_news;      // For any other pair: the time within which news must come.

  [[nodiscard]] const Lookahead& between(WorkerId sender, WorkerId receiver) const {
    const auto found = std::ranges::lower_bound(from[sender], receiver, {}, &Row::value_type::first);
    return found != from[sender].end() && found->first == receiver ? found->second : of_news;
  }
  [[nodiscard]] bool carries_packets(WorkerId sender, WorkerId receiver) const {
    return &between(sender, receiver) != &of_news;
  }
  SIMCLOCK_FIELDS(from, of_news)
};

// As in port_copies.h. Both are empty if the shared ports have no copies.
struct PortCopies {
  std::vector<WorkerId> copiers;         // In order, one for each host.
  std::vector<WorkerId> copier_by_rank;  // Of each guest's host.

  [[nodiscard]] bool is_copier(WorkerId worker) const { return std::ranges::binary_search(copiers, worker); }
  SIMCLOCK_FIELDS(copiers, copier_by_rank)
};

struct PlanLayout {
  network::GuestOrder order;
  network::LinkStates link_states;
  network::PackedRoutes routes;
  std::vector<PortPlace> ports;
  Lookaheads lookahead;
  PortCopies copies;

  [[nodiscard]] bool is_copied(network::PortId port) const {
    return !copies.copiers.empty() && ports[port].stage == Stage::kShared && ports[port].worker != kNoWorker;
  }
  // The one that takes the packet itself at its next port.
  [[nodiscard]] WorkerId worker_for(const network::Transit& packet) const {
    return is_copied(packet.port) ? copies.copier_by_rank[packet.destination] : ports[packet.port].worker;
  }
  SIMCLOCK_FIELDS(order, link_states, routes, ports, lookahead, copies)
};

}  // namespace simclock::engine
