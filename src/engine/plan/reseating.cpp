#include "engine/plan/reseating.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "engine/plan/bulk.h"

namespace simclock::engine {
namespace {

constexpr uint32_t kUnseated = ~uint32_t{0};
// A host may be this much busier or fuller than need be, if that spares it a fetch.
constexpr double kTolerance = 1.1;
// Guests share a few chunks with their neighbours, which makes no home of a neighbour's host.
constexpr double kLeastShareAtHome = 0.25;

struct Strain {
  double load = 0;  // On each core.
  double fill = 0;
};

struct Home {
  double appeal = 0;
  uint64_t bytes = 0;
  size_t party = 0;
  uint32_t host = 0;
};

// The best first: a party's last host, and then those that have most of its packs.
std::vector<Home> homes_of(const std::vector<Party>& parties, const std::vector<ChosenHost>& hosts) {
  std::vector<Home> homes;
  for (size_t party = 0; party < parties.size(); ++party) {
    const Bulk& bulk = parties[party].bulk;
    for (const auto& [index, bytes] : bulk.stored_on) {
      const double share = static_cast<double>(bytes) / bulk.stored_bytes;
      if (const auto host = std::ranges::find(hosts, index, &ChosenHost::index);
          host != hosts.end() && share >= kLeastShareAtHome) {
        homes.push_back(
            {share + (index == bulk.last_host ? 1 : 0), bytes, party, static_cast<uint32_t>(host - hosts.begin())});
      }
    }
  }
  std::ranges::stable_sort(homes, std::greater{}, [](const Home& home) { return std::pair(home.appeal, home.bytes); });
  return homes;
}

// The hardest to fit first, by their share of all load or of all bytes.
std::vector<size_t> by_size(const std::vector<Party>& parties) {
  double load = 0;
  double bytes = 1;
  for (const Party& party : parties) {
    load += party.load;
    bytes += party.bulk.memory_bytes + party.bulk.disk_bytes;
  }
  std::vector<size_t> order(parties.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{}, [&](size_t at) {
    return std::max(parties[at].load / load, (parties[at].bulk.memory_bytes + parties[at].bulk.disk_bytes) / bytes);
  });
  return order;
}

class Table {
 public:
  Table(const std::vector<Party>& parties, const std::vector<ChosenHost>& hosts, std::vector<Party> pinned)
      : parties_(parties), hosts_(hosts), seated_(std::move(pinned)), seats_(parties.size(), kUnseated) {}

  void seat_at_home(const std::vector<Home>& homes, Strain limit) {
    for (const Home& home : homes) {
      if (const Strain strain = strain_with(home.party, home.host);
          seats_[home.party] == kUnseated && strain.load <= limit.load && strain.fill <= limit.fill) {
        seat(home.party, home.host);
      }
    }
  }

  void seat_the_rest(const std::vector<size_t>& order) {
    std::vector<uint32_t> hosts(hosts_.size());
    std::iota(hosts.begin(), hosts.end(), 0);
    for (const size_t party : order) {
      if (seats_[party] == kUnseated) {
        seat(party, std::ranges::min(hosts, {}, [&](uint32_t host) {
               const Strain strain = strain_with(party, host);
               return strain.load * surcharge_for_fill(strain.fill, true);
             }));
      }
    }
  }

  [[nodiscard]] Strain worst() const { return worst_; }
  [[nodiscard]] const std::vector<uint32_t>& seats() const { return seats_; }

 private:
  [[nodiscard]] Strain strain_with(size_t party, uint32_t host) const {
    const Party& there = seated_[host];
    const Party& comer = parties_[party];
    return {(there.load + comer.load) / (hosts_[host].cores * hosts_[host].speed),
            fill_of(hosts_[host], {&there.bulk, &comer.bulk})};
  }

  void seat(size_t party, uint32_t host) {
    const Strain strain = strain_with(party, host);
    worst_ = {std::max(worst_.load, strain.load), std::max(worst_.fill, strain.fill)};
    seated_[host].load += parties_[party].load;
    seated_[host].bulk += parties_[party].bulk;
    seats_[party] = host;
  }

  const std::vector<Party>& parties_;
  const std::vector<ChosenHost>& hosts_;
  std::vector<Party> seated_;  // By host.
  std::vector<uint32_t> seats_;
  Strain worst_;
};

}  // namespace

std::vector<std::vector<uint32_t>> reseat(const std::vector<Party>& parties, const std::vector<ChosenHost>& hosts,
                                          const std::vector<Party>& pinned) {
  const std::vector<size_t> order = by_size(parties);
  const std::vector<Home> homes = homes_of(parties, hosts);
  Table even(parties, hosts, pinned);
  even.seat_the_rest(order);
  const double most_fill = std::max(even.worst().fill * kTolerance, kComfortableFill);
  std::vector<std::vector<uint32_t>> ways;
  for (const double most_load : {even.worst().load * kTolerance, std::numeric_limits<double>::infinity()}) {
    Table table(parties, hosts, pinned);
    table.seat_at_home(homes, {most_load, most_fill});
    table.seat_the_rest(order);
    if (ways.empty() || ways.back() != table.seats()) {
      ways.push_back(table.seats());
    }
  }
  return ways;
}

}  // namespace simclock::engine
