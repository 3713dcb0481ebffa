#include "engine/plan/shared_ports.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

namespace simclock::engine {
namespace {

// A cut between shared ports must offer this fraction of what the guests' own placement does.
constexpr int kLeastCutDivisor = 8;
// In a mesh whose links are much shorter than the gaps between its guests, that leaves one clump with most of the run's
// work. Such a clump is worth cutting more finely, down to a lookahead at which workers still gain from each other.
constexpr size_t kPortsOfAMesh = 2000;
constexpr Duration kFinestCut = 8us;

// Ports that must stay together, and the shards next to them with the least slack to each.
struct Clump {
  std::vector<PortId> ports;
  std::map<ShardId, Duration> neighbours;
};

class SharedPortPlacer {
 public:
  SharedPortPlacer(const TurnGraph& turns, const GuestPlacement& guests, std::vector<PortPlace>& ports)
      : turns_(turns), guests_(guests), ports_(ports) {
    std::ranges::copy_if(turns.used_ports(), std::back_inserter(shared_), [&](PortId port) { return is_shared(port); });
  }

  // First to hosts, in large clumps; then in smaller ones to the workers of each host.
  void place() {
    if (shared_.empty()) {
      return;
    }
    std::vector<uint32_t> host_by_port(ports_.size());
    std::vector<size_t> port_counts(guests_.shards.size());
    for (const Clump& clump : clumps_with_neighbours(guests_.host_gap / kLeastCutDivisor)) {
      const uint32_t host = host_of(choose_shard(clump, port_counts, [](ShardId) { return true; }));
      for (const PortId port : clump.ports) {
        host_by_port[port] = host;
      }
    }
    std::ranges::fill(port_counts, 0);
    const Duration least_slack = guests_.worker_gap / kLeastCutDivisor;
    for (const Clump& clump : clumps_with_neighbours(least_slack)) {
      const uint32_t host = host_by_port[clump.ports.front()];
      if (!spread_mesh(clump, host, least_slack)) {
        give(clump, choose_shard(clump, port_counts, [&](ShardId other) { return host_of(other) == host; }));
      }
    }
  }

 private:
  [[nodiscard]] uint32_t host_of(ShardId shard) const { return guests_.shards[shard].host; }
  [[nodiscard]] bool is_shared(PortId port) const { return ports_[port].stage == Stage::kShared; }

  void give(const Clump& clump, ShardId shard) {
    for (const PortId port : clump.ports) {
      ports_[port].shard = shard;
    }
  }

  // Groups shared ports so that every hop between two groups has at least `least_slack`. The largest comes first.
  [[nodiscard]] std::vector<Clump> clumps_of(const std::vector<PortId>& members, Duration least_slack) const {
    boost::disjoint_sets_with_storage<> sets(ports_.size());
    for (const PortId port : members) {
      for (const PortId next : turns_.after(port)) {
        if (is_shared(next) && slack(turns_, ports_, port, next) < least_slack) {
          sets.union_set(port, next);
        }
      }
    }
    std::map<size_t, Clump> by_root;
    for (const PortId port : members) {
      by_root[sets.find_set(port)].ports.push_back(port);
    }
    std::vector<Clump> clumps;
    clumps.reserve(by_root.size());
    for (auto& [root, clump] : by_root) {
      clumps.push_back(std::move(clump));
    }
    std::ranges::stable_sort(clumps, std::greater{}, [](const Clump& clump) { return clump.ports.size(); });
    return clumps;
  }

  [[nodiscard]] std::vector<Clump> clumps_with_neighbours(Duration least_slack) const {
    std::vector<Clump> clumps = clumps_of(shared_, least_slack);
    std::vector<Clump*> clump_of(ports_.size());
    for (Clump& clump : clumps) {
      for (const PortId port : clump.ports) {
        clump_of[port] = &clump;
      }
    }
    for (const PortId port : turns_.used_ports()) {
      for (const PortId next : turns_.after(port)) {
        if (is_shared(port) != is_shared(next)) {
          auto& neighbours = clump_of[is_shared(port) ? port : next]->neighbours;
          // Doubling the slack downstream breaks ties towards senders, so that fewer pairs of shards need to talk.
          const Duration distance = slack(turns_, ports_, port, next) * (is_shared(port) ? 2 : 1);
          auto& least = neighbours.try_emplace(ports_[is_shared(port) ? next : port].shard, distance).first->second;
          least = std::min(least, distance);
        }
      }
    }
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

  // The shard of the guest that can reach each port soonest.
  [[nodiscard]] std::vector<ShardId> nearest_senders() const {
    std::vector<ShardId> nearest(ports_.size(), kNoShard);
    for (const PortId port : turns_.used_ports()) {
      nearest[port] = is_shared(port) ? kNoShard : ports_[port].shard;
    }
    turns_.flow_downstream([&](PortId port, PortId next) {
      const bool learns = nearest[next] == kNoShard && nearest[port] != kNoShard &&
                          turns_.from_guests(port) + turns_.least_delay(port) - 1ns == turns_.from_guests(next);
      nearest[next] = learns ? nearest[port] : nearest[next];
      return learns;
    });
    return nearest;
  }

  // The coarsest cut whose pieces can be shared out evenly; none if it would have to be too fine.
  [[nodiscard]] std::vector<Clump> cut_mesh(const Clump& mesh, size_t ways, Duration too_coarse) const {
    for (Duration cut = too_coarse * 3 / 4; cut >= kFinestCut; cut = cut * 3 / 4) {
      if (std::vector<Clump> pieces = clumps_of(mesh.ports, cut);
          pieces.front().ports.size() * ways <= mesh.ports.size()) {
        return pieces;
      }
    }
    return {};
  }

  // Gives each of a host's workers one region of a mesh, so that a packet seldom changes worker. False if it is no
  // mesh.
  bool spread_mesh(const Clump& mesh, uint32_t host, Duration least_slack) {
    std::vector<ShardId> workers;
    for (ShardId shard = 0; mesh.ports.size() >= kPortsOfAMesh && shard < guests_.shards.size(); ++shard) {
      if (host_of(shard) == host) {
        workers.push_back(shard);
      }
    }
    const bool exceeds_a_share = mesh.ports.size() * guests_.shards.size() > turns_.used_ports().size();
    std::vector<Clump> pieces;
    if (workers.size() > 1 && exceeds_a_share) {
      pieces = cut_mesh(mesh, workers.size(), least_slack);
    }
    if (pieces.empty()) {
      return false;
    }
    const std::vector<ShardId> nearest = nearest_senders();
    std::ranges::stable_sort(pieces, {}, [&](const Clump& piece) { return nearest[piece.ports.front()]; });
    size_t given = 0;
    for (const Clump& piece : pieces) {
      give(piece, workers[given * workers.size() / mesh.ports.size()]);
      given += piece.ports.size();
    }
    return true;
  }

  const TurnGraph& turns_;
  const GuestPlacement& guests_;
  std::vector<PortPlace>& ports_;
  std::vector<PortId> shared_;
};

}  // namespace

void place_shared_ports(const TurnGraph& turns, const GuestPlacement& guests, std::vector<PortPlace>& ports) {
  SharedPortPlacer(turns, guests, ports).place();
}

}  // namespace simclock::engine
