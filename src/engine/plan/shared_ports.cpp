#include "engine/plan/shared_ports.h"

#include <algorithm>
#include <map>

#include "engine/plan/forecast.h"
#include "engine/plan/port_groups.h"

namespace simclock::engine {
namespace {

// A position in GuestPlacement::shares.
using ShareId = uint32_t;

// Shared ports, and the hops that touch them, by port.
struct Region {
  std::vector<PortId> ports;
  std::vector<Tie> ties;
};

double busiest_given(Heaviest heaviest, double level) { return std::max(heaviest.anchored, level + heaviest.free); }

std::vector<ShareId> about_the_nearest(const std::map<ShareId, Duration>& distances) {
  const Duration nearest = std::ranges::min_element(distances, {}, [](const auto& one) { return one.second; })->second;
  std::vector<ShareId> near;
  for (const auto& [share, distance] : distances) {
    if (distance <= nearest + nearest / 4) {
      near.push_back(share);
    }
  }
  return near;
}

class SharedPortPlacer {
 public:
  SharedPortPlacer(const PlanBasis& basis, std::vector<PortPlace>& ports)
      : basis_(basis), turns_(basis.turns), guests_(basis.guests), ports_(ports), items_(ports.size()) {
    for (ShareId share = 0; share < guests_.shares.size(); ++share) {
      share_by_worker_.resize(guests_.shares[share].end_worker, share);
    }
  }

  // First to hosts, in large groups; then in smaller ones to the workers of each host.
  void place() {
    Region all = list_shared_ports();
    if (all.ports.empty()) {
      return;
    }
    loads_ = loads_by_worker(basis_, ports_);
    find_nearest_senders();
    std::vector<Region> regions = share_among_hosts(std::move(all));
    for (ShareId share = 0; share < regions.size(); ++share) {
      share_among_workers(regions[share], guests_.shares[share]);
    }
  }

 private:
  struct Sender {
    WorkerId worker = kNoWorker;
    uint32_t seat = 0;
    auto operator<=>(const Sender&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  };

  [[nodiscard]] bool is_shared(PortId port) const { return ports_[port].stage == Stage::kShared; }

  [[nodiscard]] Region list_shared_ports() const {
    Region all;
    std::ranges::copy_if(turns_.used_ports(), std::back_inserter(all.ports),
                         [&](PortId port) { return is_shared(port); });
    for (const PortId port : all.ports.empty() ? all.ports : turns_.used_ports()) {
      for (const PortId next : turns_.after(port)) {
        if (is_shared(port) || is_shared(next)) {
          all.ties.push_back({slack(turns_, ports_, port, next), port, next});
        }
      }
    }
    return all;
  }

  // The guest that can reach each port soonest.
  void find_nearest_senders() {
    nearest_.resize(ports_.size());
    for (WorkerId worker = 0; worker < guests_.workers.size(); ++worker) {
      for (uint32_t seat = 0; const GuestId guest : guests_.workers[worker].guests) {
        nearest_[network::PortNumbering(basis_.scenario).uplink(guest)] = {worker, seat++};
      }
    }
    turns_.flow_downstream([&](PortId port, PortId next) {
      const bool learns = nearest_[next].worker == kNoWorker && nearest_[port].worker != kNoWorker &&
                          turns_.from_guests(port) + turns_.least_delay(port) - 1ns == turns_.from_guests(next);
      nearest_[next] = learns ? nearest_[port] : nearest_[next];
      return learns;
    });
  }

  // The anchors stand for the ports that are not shared, and the groups' items are ports. The way to a shared port has
  // about half of `gap`, so a cut need have no more.
  template <class AnchorOf>
  std::vector<PortGroup> groups_of(const Region& region, const std::vector<double>& anchor_loads, AnchorOf anchor_of,
                                   Duration gap, const CutPrice& price) {
    Web web{static_cast<uint32_t>(anchor_loads.size()), anchor_loads};
    for (const PortId port : region.ports) {
      items_[port] = web.loads.size();
      web.loads.push_back(basis_.workload.of_port(port));
    }
    const auto item_of = [&](PortId port) { return is_shared(port) ? items_[port] : anchor_of(ports_[port].worker); };
    for (const Tie& tie : region.ties) {
      web.ties.push_back({tie.slack, item_of(tie.from), item_of(tie.to)});
    }
    std::vector<PortGroup> groups = cut_into_groups(std::move(web), gap / 2, price);
    for (PortGroup& group : groups) {
      std::ranges::for_each(group.items, [&](uint32_t& item) { item = region.ports[item - anchor_loads.size()]; });
    }
    return groups;
  }

  // For each group, the hosts that it may go to: any other would bring far hosts into close step.
  [[nodiscard]] std::vector<std::vector<ShareId>> hosts_near(const std::vector<PortGroup>& groups,
                                                             const std::vector<Tie>& ties) const {
    std::vector<uint32_t> group_of(ports_.size());
    for (uint32_t group = 0; group < groups.size(); ++group) {
      std::ranges::for_each(groups[group].items, [&](PortId port) { group_of[port] = group; });
    }
    std::vector<std::map<ShareId, Duration>> neighbours(groups.size());
    for (const auto& [slack, from, to] : ties) {
      if (is_shared(from) != is_shared(to)) {
        const auto [shared, own] = is_shared(from) ? std::pair{from, to} : std::pair{to, from};
        // Doubling the slack downstream breaks ties towards senders, so that fewer pairs of hosts need to talk.
        const Duration distance = slack * (is_shared(from) ? 2 : 1);
        const auto found = neighbours[group_of[shared]].try_emplace(share_by_worker_[ports_[own].worker], distance);
        found.first->second = std::min(found.first->second, distance);
      }
    }
    std::vector<std::vector<ShareId>> near;
    for (size_t index = 0; const PortGroup& group : groups) {
      const ShareId home = group.anchor.value_or(share_by_worker_[nearest_[group.items.front()].worker]);
      const auto& its = neighbours[index++];
      near.push_back(group.anchor || its.empty() ? std::vector{home} : about_the_nearest(its));
    }
    return near;
  }

  // The heaviest group first, each to the near host that carries least so far. Its packets cost the host's relay far
  // more than they cost a worker, so the load of the host's guests only breaks ties.
  std::vector<Region> share_among_hosts(Region all) {
    const auto& shares = guests_.shares;
    std::vector<Region> regions(shares.size());
    if (shares.size() == 1) {
      regions.front() = std::move(all);
      return regions;
    }
    std::vector<double> loads(shares.size());
    for (WorkerId worker = 0; worker < loads_.size(); ++worker) {
      loads[share_by_worker_[worker]] += loads_[worker];
    }
    const auto capacity = [&](ShareId share) { return shares[share].host.cores * shares[share].host.speed; };
    const double level = water_level(loads, load_of(all));
    const auto price = [&](Duration slack, Heaviest heaviest) {
      return busiest_given(heaviest, level) / capacity(0) +
             cost::between_hosts({slack, shares.size()}, shares.size(), guests_.host_round_trip);
    };
    const auto share_of = [&](WorkerId worker) { return share_by_worker_[worker]; };
    std::vector<PortGroup> groups = groups_of(all, loads, share_of, guests_.host_gap, price);
    std::ranges::stable_sort(groups, std::greater{}, &PortGroup::load);

    std::vector<ShareId> share_by_port(ports_.size());
    std::vector<double> carried(shares.size());
    for (size_t index = 0; const std::vector<ShareId>& near : hosts_near(groups, all.ties)) {
      const ShareId idlest = std::ranges::min(near, {}, [&](ShareId share) {
        return std::pair((carried[share] + groups[index].load) / capacity(share), loads[share]);
      });
      carried[idlest] += groups[index].load;
      for (const PortId port : groups[index++].items) {
        share_by_port[port] = idlest;
        regions[idlest].ports.push_back(port);
      }
    }
    const auto home = [&](PortId port) {
      return is_shared(port) ? share_by_port[port] : share_of(ports_[port].worker);
    };
    for (const Tie& tie : all.ties) {
      if (home(tie.from) == home(tie.to)) {
        regions[home(tie.from)].ties.push_back(tie);
      }
    }
    return regions;
  }

  void share_among_workers(const Region& region, const GuestPlacement::Share& share) {
    std::vector<double> loads(loads_.begin() + share.first_worker, loads_.begin() + share.end_worker);
    cost::Crew crew = share.crew();
    std::ranges::for_each(loads, [&](double load) { crew.add_worker(load); });
    const double level = water_level(loads, load_of(region));
    const auto price = [&](Duration slack, Heaviest heaviest) {
      return busiest_given(heaviest, level) + cost::on_one_host(crew, {slack, crew.workers});
    };
    const auto worker_of = [&](WorkerId worker) { return worker - share.first_worker; };
    std::vector<PortGroup> groups = groups_of(region, loads, worker_of, guests_.worker_gap, price);
    // In this order each worker gets one part of the network, and a packet seldom changes worker.
    std::ranges::stable_sort(groups, {}, [&](const PortGroup& group) { return nearest_[group.items.front()]; });
    // Workers without guests are there to take them all.
    const auto has_guests = [&](size_t at) { return !guests_.workers[share.first_worker + at].guests.empty(); };
    for (size_t at = 0; at < loads.size() && !has_guests(loads.size() - 1); ++at) {
      loads[at] += has_guests(at) ? 2 * load_of(region) : 0;
    }
    deal_out(groups, std::move(loads));
    for (const PortGroup& group : groups) {
      std::ranges::for_each(group.items,
                            [&](PortId port) { ports_[port].worker = share.first_worker + group.anchor.value_or(0); });
    }
  }

  [[nodiscard]] double load_of(const Region& region) const {
    double load = 0;
    std::ranges::for_each(region.ports, [&](PortId port) { load += basis_.workload.of_port(port); });
    return load;
  }

  const PlanBasis& basis_;
  const TurnGraph& turns_;
  const GuestPlacement& guests_;
  std::vector<PortPlace>& ports_;
  std::vector<uint32_t> items_;  // By port, in the web that is being cut.
  std::vector<ShareId> share_by_worker_;
  std::vector<double> loads_;    // By worker, before it has shared ports.
  std::vector<Sender> nearest_;  // By port.
};

}  // namespace

void place_shared_ports(const PlanBasis& basis, std::vector<PortPlace>& ports) {
  SharedPortPlacer(basis, ports).place();
}

}  // namespace simclock::engine
