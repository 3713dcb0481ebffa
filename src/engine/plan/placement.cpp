#include "engine/plan/placement.h"

#include <bitset>
#include <limits>
#include <map>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "engine/plan/cost_model.h"
#include "engine/plan/guest_row.h"
#include "guest/guest.h"

namespace simclock::engine {
namespace {

constexpr double kInfinite = std::numeric_limits<double>::infinity();
// A plan with more hosts or workers must promise this much more to be worth its extra moving parts.
constexpr double kWorthwhileGain = 0.9;

struct Host {
  uint32_t index;
  uint32_t cores;
  double speed;
  uint64_t memory_bytes;
};

struct WorkerSplit {
  std::vector<Row> workers;
  double slowdown = kInfinite;
};

bool slots_are_distinct(Row row) {
  std::bitset<guest::kSlotCount> taken;
  for (const Seat& seat : row) {
    taken.set(seat.rank % guest::kSlotCount);
  }
  return taken.count() == row.size();
}

double slowdown_of(const std::vector<Row>& workers, uint32_t cores, Duration window) {
  double busiest = 0;
  double total = 0;
  for (const Row worker : workers) {
    busiest = std::max(busiest, load_of(worker));
    total += load_of(worker);
  }
  const double workers_per_core = static_cast<double>(workers.size()) / cores;
  return cost::in_step(
      std::max(busiest, total / cores), workers.size(), narrowest_cut(workers) + window,
      workers_per_core > 1 ? cost::kSleepingRoundSeconds * workers_per_core : cost::kSpinningRoundSeconds);
}

// Cuts are chosen as if there were no window. One would make a cut through a pod look cheap, but the ports that its two
// sides then share gain nothing from a window.
WorkerSplit split_among_workers(Row row, uint32_t cores) {
  WorkerSplit best;
  const auto consider = [&](std::vector<Row> workers) {
    const double slowdown = slowdown_of(workers, cores, 0ns);
    if (slowdown < best.slowdown * kWorthwhileGain && std::ranges::all_of(workers, slots_are_distinct)) {
      best = {std::move(workers), slowdown};
    }
  };
  for (const auto& groups : groupings(row)) {
    if (std::ranges::all_of(groups, [](Row group) { return group.size() <= kMostGuestsPerWorker; })) {
      consider(pack(groups, cores, kMostGuestsPerWorker));
      // Where the groups do not divide evenly among the cores, the host's scheduler can even them out.
      // Guests pinned to one host may also be far apart in rank and share a slot, which only more workers can mend.
      if (groups.size() <= 2 * cores || best.workers.empty()) {
        consider(groups);
      }
    }
  }
  return best;
}

class Placer {
 public:
  Placer(const scenario::Scenario& scenario, const network::GuestOrder& order, const PlanRequest& request)
      : scenario_(scenario), order_(order), request_(request) {}

  [[nodiscard]] GuestPlacement place() const {
    const std::vector<uint32_t> usable = hosts_by_preference();
    if (usable.empty()) {
      throw InputError("no host has a core for guests");
    }
    const size_t most = std::min(usable.size(), std::max(order_.guests.size(), pinned_host_count()));
    if (request_.placement == Placement::kSpread) {
      return place_on(share_machines({usable.begin(), usable.begin() + most}));
    }
    GuestPlacement best{.slowdown = kInfinite};
    for (size_t count = std::max<size_t>(pinned_host_count(), 1); count <= most; count += 1 + count / 16) {
      const auto hosts = share_machines({usable.begin(), usable.begin() + count});
      if (has_memory(hosts)) {
        if (GuestPlacement placement = place_on(hosts); placement.slowdown < best.slowdown * kWorthwhileGain) {
          best = std::move(placement);
        }
      }
    }
    return best.shards.empty() ? place_on(share_machines({usable.begin(), usable.begin() + most})) : best;
  }

 private:
  [[nodiscard]] std::optional<uint32_t> pin_of(const scenario::Guest& guest) const {
    const bool usable = guest.host && *guest.host < request_.hosts.size() && request_.hosts[*guest.host].cores > 0;
    return usable ? guest.host : std::nullopt;
  }

  [[nodiscard]] std::vector<bool> pinned_hosts() const {
    std::vector<bool> pinned(request_.hosts.size());
    for (const auto& guest : scenario_.guests) {
      if (const auto host = pin_of(guest)) {
        pinned[*host] = true;
      }
    }
    return pinned;
  }

  [[nodiscard]] size_t pinned_host_count() const { return std::ranges::count(pinned_hosts(), true); }

  [[nodiscard]] std::vector<uint32_t> hosts_by_preference() const {
    std::vector<uint32_t> hosts;
    for (uint32_t host = 0; host < request_.hosts.size(); ++host) {
      if (request_.hosts[host].cores > 0) {
        hosts.push_back(host);
      }
    }
    const std::vector<bool> pinned = pinned_hosts();
    std::ranges::stable_sort(hosts, std::greater{}, [&](uint32_t host) {
      return std::pair<bool, double>{pinned[host], request_.hosts[host].cores * request_.hosts[host].speed};
    });
    return hosts;
  }

  [[nodiscard]] std::vector<Host> share_machines(std::vector<uint32_t> chosen) const {
    std::ranges::sort(chosen);
    std::map<uint32_t, uint32_t> sharing;
    for (const uint32_t host : chosen) {
      ++sharing[request_.hosts[host].machine];
    }
    std::vector<Host> hosts;
    for (const uint32_t host : chosen) {
      const HostOffer& offer = request_.hosts[host];
      const uint32_t ways = sharing[offer.machine];
      const uint32_t cores = offer.core_limit > 0 ? std::min(offer.core_limit, offer.cores) : offer.cores / ways;
      hosts.push_back({host, std::max(cores, 1U), offer.speed, offer.memory_bytes / ways});
    }
    return hosts;
  }

  [[nodiscard]] bool has_memory(const std::vector<Host>& hosts) const {
    uint64_t total = 0;
    for (const Host& host : hosts) {
      total += host.memory_bytes;
    }
    return total == 0 || total >= order_.guests.size() * cost::kAssumedGuestBytes;
  }

  // The guests whose entry in `host_by_rank` is `host`.
  [[nodiscard]] std::vector<Seat> seats_of(const std::vector<uint32_t>& host_by_rank, uint32_t host) const {
    std::vector<Seat> seats;
    Duration gap{};
    for (network::Rank rank = 0; rank < host_by_rank.size(); ++rank) {
      gap = std::max(gap, order_.gap_before[rank]);
      if (host_by_rank[rank] == host) {
        // A measured load has a floor, so that guests that were idle are still shared out.
        const double load = request_.guest_load.empty()
                                ? cost::kAssumedGuestLoad
                                : std::max(request_.guest_load[order_.guests[rank]], cost::kAssumedGuestLoad / 100);
        seats.push_back({rank, std::exchange(gap, 0ns), load});
      }
    }
    return seats;
  }

  [[nodiscard]] GuestPlacement place_on(const std::vector<Host>& hosts) const {
    constexpr uint32_t kFree = ~uint32_t{0};
    std::vector<uint32_t> host_by_rank;
    for (const GuestId guest : order_.guests) {
      host_by_rank.push_back(pin_of(scenario_.guests[guest]).value_or(kFree));
    }
    const std::vector<Seat> free_seats = seats_of(host_by_rank, kFree);
    if (free_seats.empty()) {
      return finish(hosts, host_by_rank, scenario_.window);
    }
    const std::vector<Host> takers = takers_of_free_guests(hosts, host_by_rank, free_seats.size());
    std::vector<double> capacities(takers.size());
    std::ranges::transform(takers, capacities.begin(), [](const Host& host) { return host.cores * host.speed; });

    double least_slowdown = kInfinite;
    std::vector<uint32_t> best;
    for (const auto& groups : groupings(free_seats)) {
      if (groups.size() < takers.size()) {
        continue;
      }
      const std::vector<Row> parts = share_out(groups, capacities);
      for (size_t part = 0; part < parts.size(); ++part) {
        for (const Seat& seat : parts[part]) {
          host_by_rank[seat.rank] = takers[part].index;
        }
      }
      if (const double slowdown = finish(hosts, host_by_rank, 0ns).slowdown; slowdown < least_slowdown) {
        least_slowdown = slowdown;
        best = host_by_rank;
      }
      if (takers.size() == 1) {
        break;
      }
    }
    return finish(hosts, best, scenario_.window);
  }

  // Every host, or if there are too few guests for that, those with the fewest pinned to them.
  static std::vector<Host> takers_of_free_guests(std::vector<Host> hosts, const std::vector<uint32_t>& host_by_rank,
                                                 size_t free_guests) {
    if (hosts.size() > free_guests) {
      std::ranges::stable_sort(hosts, {},
                               [&](const Host& host) { return std::ranges::count(host_by_rank, host.index); });
      hosts.resize(free_guests);
    }
    return hosts;
  }

  [[nodiscard]] GuestPlacement finish(const std::vector<Host>& hosts, const std::vector<uint32_t>& host_by_rank,
                                      Duration window) const {
    GuestPlacement placement;
    double busiest = 0;
    size_t busy_hosts = 0;
    for (const Host& host : hosts) {
      const std::vector<Seat> seats = seats_of(host_by_rank, host.index);
      if (seats.empty()) {
        continue;
      }
      ++busy_hosts;
      const WorkerSplit split = split_among_workers(seats, host.cores);
      busiest = std::max(busiest, slowdown_of(split.workers, host.cores, window) / host.speed);
      placement.worker_gap = std::min(placement.worker_gap, narrowest_cut(split.workers));
      for (const Row worker : split.workers) {
        auto& shard = placement.shards.emplace_back(ShardSummary{.host = host.index});
        for (const Seat& seat : worker) {
          shard.guests.push_back(order_.guests[seat.rank]);
        }
      }
    }
    for (size_t rank = 1; rank < host_by_rank.size(); ++rank) {
      if (host_by_rank[rank] != host_by_rank[rank - 1]) {
        placement.host_gap = std::min(placement.host_gap, order_.gap_before[rank]);
      }
    }
    placement.worker_gap = std::min(placement.worker_gap, placement.host_gap);
    placement.slowdown =
        cost::in_step(busiest, busy_hosts, placement.host_gap + window, cost::between_hosts(request_.host_round_trip));
    return placement;
  }

  const scenario::Scenario& scenario_;
  const network::GuestOrder& order_;
  const PlanRequest& request_;
};

}  // namespace

GuestPlacement place_guests(const scenario::Scenario& scenario, const network::GuestOrder& order,
                            const PlanRequest& request) {
  return Placer(scenario, order, request).place();
}

}  // namespace simclock::engine
