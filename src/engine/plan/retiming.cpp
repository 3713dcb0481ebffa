// A port's offset is  a * from_guests - (1 - a) * to_guests,  for a weight `a` from 1 at the sender to 0 at the
// receiver. Both distances obey the triangle inequality, so no hop has negative slack as long as `a` never rises along
// a route. Hops at one weight have next to none, and where `a` falls by d the hop gains d times the whole path's
// latency.

#include "engine/plan/retiming.h"

#include "base/error.h"
#include "engine/plan/shared_ports.h"

namespace simclock::engine {
namespace {

// Weights, in tenths. Sharing a port among one host's workers is cheap, so it gets little of the path.
constexpr int kOneSender = 10;
constexpr int kOneSendingHost = 9;
constexpr int kSharedWidely = 5;
constexpr int kOneReceivingHost = 1;
constexpr int kOneReceiver = 0;

struct ShardRange {
  ShardId first = kNoShard;
  ShardId last = 0;

  bool include(ShardRange other) {
    const ShardRange before = *this;
    first = std::min(first, other.first);
    last = std::max(last, other.last);
    return first != before.first || last != before.last;
  }
};

class PortPlacer {
 public:
  PortPlacer(const scenario::Scenario& scenario, const TurnGraph& turns, const GuestPlacement& guests,
             Duration first_cut)
      : numbering_(scenario), turns_(turns), guests_(guests), first_cut_(first_cut), ports_(turns.port_count()) {}

  std::vector<PortPlace> place() && {
    classify();
    place_shared_ports(turns_, guests_, ports_);
    return std::move(ports_);
  }

 private:
  [[nodiscard]] uint32_t host_of(ShardId shard) const { return guests_.shards[shard].host; }

  // Weights from a half up give the first cuts no more than `first_cut_`, and leave the rest of a long path to the
  // later ones. The larger of two offsets that obey the inequality obeys it too.
  [[nodiscard]] Duration offset_for(PortId port, int weight) const {
    Duration path = turns_.from_guests(port) + turns_.to_guests(port);
    if (weight >= kSharedWidely) {
      path = std::min(path, 2 * first_cut_);
    }
    return turns_.from_guests(port) - path * (kOneSender - weight) / kOneSender;
  }

  void classify() {
    std::vector<ShardRange> senders(ports_.size());
    std::vector<ShardRange> receivers(ports_.size());
    for (ShardId shard = 0; shard < guests_.shards.size(); ++shard) {
      for (const GuestId guest : guests_.shards[shard].guests) {
        senders[numbering_.uplink(guest)] = receivers[numbering_.downlink(guest)] = {shard, shard};
      }
    }
    turns_.flow_downstream([&](PortId port, PortId next) { return senders[next].include(senders[port]); });
    turns_.flow_upstream([&](PortId port, PortId next) { return receivers[port].include(receivers[next]); });

    for (const PortId port : turns_.used_ports()) {
      const ShardRange from = senders[port];
      const ShardRange to = receivers[port];
      if (to.first == to.last && !numbering_.is_uplink(port)) {
        ports_[port] = {offset_for(port, kOneReceiver), to.first, Stage::kInbound};
      } else if (from.first == from.last) {
        ports_[port] = {offset_for(port, kOneSender), from.first, Stage::kOutbound};
      } else {
        const bool one_sending = host_of(from.first) == host_of(from.last);
        const bool one_receiving = host_of(to.first) == host_of(to.last);
        const int weight = one_sending == one_receiving ? kSharedWidely
                           : one_sending                ? kOneSendingHost
                                                        : kOneReceivingHost;
        ports_[port].offset = offset_for(port, weight);
      }
    }
  }

  network::PortNumbering numbering_;
  const TurnGraph& turns_;
  const GuestPlacement& guests_;
  Duration first_cut_;
  std::vector<PortPlace> ports_;
};

}  // namespace

std::vector<PortPlace> place_ports(const scenario::Scenario& scenario, const TurnGraph& turns,
                                   const GuestPlacement& guests, Duration first_cut) {
  return PortPlacer(scenario, turns, guests, first_cut).place();
}

std::vector<std::vector<Lookahead>> find_lookaheads(const scenario::Scenario& scenario, const TurnGraph& turns,
                                                    const std::vector<PortPlace>& ports, size_t shard_count) {
  // News of an exit must reach every shard before the end that it brings, even where no packet goes. The shard that
  // hears it may have let its own guests run a window ahead.
  const Lookahead news{.from_guests = scenario::kEndDelay - scenario.window};
  std::vector lookaheads(shard_count, std::vector(shard_count, news));
  for (const PortId port : turns.used_ports()) {
    const PortPlace& from = ports[port];
    for (const PortId next : turns.after(port)) {
      const PortPlace& to = ports[next];
      const Duration hop = slack(turns, ports, port, next);
      ensure(hop > 0ns, "retiming left a hop that takes no time");
      if (from.shard != to.shard || (from.stage != Stage::kInbound && to.stage == Stage::kInbound)) {
        Lookahead& lookahead = lookaheads[from.shard][to.shard];
        Duration& least = from.stage == Stage::kOutbound ? lookahead.from_guests : lookahead.from_shared;
        least = std::min(least, hop);
      }
    }
  }
  return lookaheads;
}

}  // namespace simclock::engine
