// A port's offset is  a * from_guests - (1 - a) * to_guests,  for a weight `a` from 1 at the sender to 0 at the
// receiver. Both distances obey the triangle inequality, so no hop has negative slack as long as `a` never rises along
// a route. Hops at one weight have next to none, and where `a` falls by d the hop gains d times the whole path's
// latency.

#include "engine/plan/retiming.h"

#include <boost/pending/disjoint_sets.hpp>
#include <map>

#include "base/error.h"

namespace simclock::engine {
namespace {

// Weights, in tenths. Sharing a port among one host's workers is cheap, so it gets little of the path.
constexpr int kOneSender = 10;
constexpr int kOneSendingHost = 9;
constexpr int kSharedWidely = 5;
constexpr int kOneReceivingHost = 1;
constexpr int kOneReceiver = 0;

// A cut between shared ports must offer this fraction of what the guests' own placement does.
constexpr int kLeastCutDivisor = 8;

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

Duration slack(const TurnGraph& turns, const std::vector<PortPlace>& ports, PortId port, PortId next) {
  return turns.least_delay(port) + ports[port].offset - ports[next].offset;
}

class PortPlacer {
 public:
  PortPlacer(const scenario::Scenario& scenario, const TurnGraph& turns, const GuestPlacement& guests,
             Duration first_cut)
      : numbering_(scenario), turns_(turns), guests_(guests), first_cut_(first_cut), ports_(turns.port_count()) {}

  std::vector<PortPlace> place() && {
    classify();
    place_shared_ports();
    return std::move(ports_);
  }

 private:
  // Ports that must stay together, and the shards next to them with the least slack to each.
  struct Clump {
    std::vector<PortId> ports;
    std::map<ShardId, Duration> neighbours;
  };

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
        shared_.push_back(port);
      }
    }
  }

  [[nodiscard]] bool is_shared(PortId port) const { return ports_[port].stage == Stage::kShared; }

  // Groups the shared ports so that every hop between two groups has at least `least_slack`.
  [[nodiscard]] std::vector<Clump> clumps_of(Duration least_slack) const {
    boost::disjoint_sets_with_storage<> sets(ports_.size());
    for (const PortId port : shared_) {
      for (const PortId next : turns_.after(port)) {
        if (is_shared(next) && slack(turns_, ports_, port, next) < least_slack) {
          sets.union_set(port, next);
        }
      }
    }
    std::map<size_t, Clump> by_root;
    for (const PortId port : shared_) {
      by_root[sets.find_set(port)].ports.push_back(port);
    }
    for (const PortId port : turns_.used_ports()) {
      for (const PortId next : turns_.after(port)) {
        if (is_shared(port) != is_shared(next)) {
          auto& neighbours = by_root[sets.find_set(is_shared(port) ? port : next)].neighbours;
          // Doubling the slack downstream breaks ties towards senders, so that fewer pairs of shards need to talk.
          const Duration distance = slack(turns_, ports_, port, next) * (is_shared(port) ? 2 : 1);
          auto& least = neighbours.try_emplace(ports_[is_shared(port) ? next : port].shard, distance).first->second;
          least = std::min(least, distance);
        }
      }
    }
    std::vector<Clump> clumps;
    clumps.reserve(by_root.size());
    for (auto& [root, clump] : by_root) {
      clumps.push_back(std::move(clump));
    }
    std::ranges::stable_sort(clumps, std::greater{}, [](const Clump& clump) { return clump.ports.size(); });
    return clumps;
  }

  // Of the allowed shards that are about as near to the clump as any, the one with the fewest shared ports.
  template <class Allowed>
  ShardId choose_shard(const Clump& clump, std::vector<size_t>& port_counts, Allowed allowed) const {
    const auto distance = [&](ShardId shard) {
      const auto found = clump.neighbours.find(shard);
      return found == clump.neighbours.end() ? kForever : found->second;
    };
    Duration nearest = kForever;
    for (const auto& [shard, least] : clump.neighbours) {
      nearest = allowed(shard) ? std::min(nearest, least) : nearest;
    }
    ShardId best = kNoShard;
    for (ShardId shard = 0; shard < port_counts.size(); ++shard) {
      if (allowed(shard) && distance(shard) <= nearest + nearest / 4 &&
          (best == kNoShard || port_counts[shard] < port_counts[best])) {
        best = shard;
      }
    }
    port_counts[best] += clump.ports.size();
    return best;
  }

  // First to hosts, in large clumps; then in smaller ones to the workers of each host.
  void place_shared_ports() {
    if (shared_.empty()) {
      return;
    }
    std::vector<uint32_t> host_by_port(ports_.size());
    std::vector<size_t> port_counts(guests_.shards.size());
    for (const Clump& clump : clumps_of(guests_.host_gap / kLeastCutDivisor)) {
      const uint32_t host = host_of(choose_shard(clump, port_counts, [](ShardId) { return true; }));
      for (const PortId port : clump.ports) {
        host_by_port[port] = host;
      }
    }
    std::ranges::fill(port_counts, 0);
    for (const Clump& clump : clumps_of(guests_.worker_gap / kLeastCutDivisor)) {
      const uint32_t host = host_by_port[clump.ports.front()];
      const ShardId shard = choose_shard(clump, port_counts, [&](ShardId other) { return host_of(other) == host; });
      for (const PortId port : clump.ports) {
        ports_[port].shard = shard;
      }
    }
  }

  network::PortNumbering numbering_;
  const TurnGraph& turns_;
  const GuestPlacement& guests_;
  Duration first_cut_;
  std::vector<PortPlace> ports_;
  std::vector<PortId> shared_;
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
