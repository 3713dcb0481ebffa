#include "records/analysis/audit/least_latency.h"

#include <fmt/format.h>
#include <tbb/parallel_for_each.h>

#include <algorithm>
#include <boost/graph/compressed_sparse_row_graph.hpp>
#include <boost/graph/dijkstra_shortest_paths_no_color_map.hpp>
#include <map>

#include "records/analysis/text.h"

namespace simclock::records {
namespace {

using scenario::RouterId;

struct Hop {
  int64_t nanoseconds;
};
using Graph = boost::compressed_sparse_row_graph<boost::directedS, boost::no_property, Hop, boost::no_property,
                                                 uint32_t, uint32_t>;

using Neighbours = std::vector<std::pair<RouterId, int64_t>>;

// By router. Each link at the best that it ever is, for the smallest packet.
std::vector<Neighbours> best_case_neighbours(const scenario::Network& network) {
  const auto crossing = [&](uint32_t spec) {
    return (network.specs[spec].latency + link_time(network.specs[spec].bandwidth, kIpHeaderBytes)).count();
  };
  std::vector<int64_t> crossings;
  for (const auto& link : network.links) {
    crossings.push_back(crossing(link.spec));
  }
  for (const auto& change : network.changes) {
    crossings[change.link] = std::min(crossings[change.link], crossing(change.spec));
  }
  std::vector<Neighbours> neighbours(network.routers.size());
  for (size_t link = 0; link < crossings.size(); ++link) {
    neighbours[network.links[link].a].emplace_back(network.links[link].b, crossings[link]);
    neighbours[network.links[link].b].emplace_back(network.links[link].a, crossings[link]);
  }
  return neighbours;
}

// Twins are routers with the same links to the same neighbours, as a fabric has many. They are equally far from every
// other router, so the first of them stands for all.
class BestCasePaths {
 public:
  explicit BestCasePaths(const scenario::Network& network) : neighbours_(best_case_neighbours(network)) {
    std::map<std::reference_wrapper<const Neighbours>, RouterId, std::less<Neighbours>> first_with;
    for (Neighbours& its : neighbours_) {
      std::ranges::sort(its);
      first_twins_.push_back(first_with.try_emplace(its, first_twins_.size()).first->second);
    }
    std::vector<std::pair<RouterId, RouterId>> ends;
    std::vector<Hop> hops;
    for (RouterId router = 0; router < neighbours_.size(); ++router) {
      for (const auto& [neighbour, nanoseconds] : neighbours_[router]) {
        if (first_twin(router) == router && first_twin(neighbour) == neighbour) {
          ends.emplace_back(router, neighbour);
          hops.push_back({nanoseconds});
        }
      }
    }
    graph_ = {boost::edges_are_sorted, ends.begin(), ends.end(), hops.begin(),
              static_cast<uint32_t>(neighbours_.size())};
  }

  [[nodiscard]] RouterId first_twin(RouterId router) const { return first_twins_[router]; }

  // From a first twin to each of the others. Its own place holds the distance between two of its twins.
  [[nodiscard]] std::vector<int64_t> distances_from(RouterId router) const {
    std::vector<int64_t> distances(num_vertices(graph_));
    boost::dijkstra_shortest_paths_no_color_map(
        graph_, router, boost::weight_map(get(&Hop::nanoseconds, graph_)).distance_map(distances.data()));
    distances[router] = kForever.count();
    for (const auto& [neighbour, nanoseconds] : neighbours_[router]) {
      distances[router] = std::min(distances[router], 2 * nanoseconds);
    }
    return distances;
  }

 private:
  std::vector<Neighbours> neighbours_;
  std::vector<RouterId> first_twins_;
  Graph graph_;
};

}  // namespace

void QuickestPackets::retire(const Entry& entry) {
  retired_.push_back(entry);
  if (retired_.size() > 2 * compacted_ + by_flow_.size()) {
    compact();
  }
}

void QuickestPackets::compact() {
  std::erase_if(retired_, [](const Entry& entry) { return entry.between_routers == kForever; });
  std::ranges::sort(retired_, {}, [](const Entry& entry) { return std::pair(entry.source, entry.between_routers); });
  const auto same_source = [](const Entry& a, const Entry& b) { return a.source == b.source; };
  retired_.erase(std::unique(retired_.begin(), retired_.end(), same_source), retired_.end());
  compacted_ = retired_.size();
}

const std::vector<QuickestPackets::Entry>& QuickestPackets::finish() {
  retired_.insert(retired_.end(), by_flow_.begin(), by_flow_.end());
  by_flow_.clear();
  compact();
  return retired_;
}

void check_least_latency(const SavedRun& run, const std::vector<QuickestPackets*>& quickest, Findings& findings) {
  const auto& guests = run.scenario.guests;
  const BestCasePaths paths(run.scenario.network);
  std::map<RouterId, std::vector<GuestId>> guests_at;
  for (GuestId guest = 0; guest < guests.size(); ++guest) {
    guests_at[paths.first_twin(guests[guest].router)].push_back(guest);
  }
  const std::vector<std::pair<RouterId, std::vector<GuestId>>> routers(guests_at.begin(), guests_at.end());
  tbb::parallel_for_each(routers, [&](const auto& router) {
    std::vector<int64_t> distances;
    for (const GuestId destination : router.second) {
      for (const auto& packet : quickest[destination]->finish()) {
        if (distances.empty()) {
          distances = paths.distances_from(router.first);
        }
        const RouterId from = guests[packet.source].router;
        const int64_t least =
            from == guests[destination].router ? 0 : std::min(distances[paths.first_twin(from)], kForever.count());
        if (packet.between_routers.count() < least) {
          findings.fail(Check::kNotEarly,
                        fmt::format("the packet that {} sent to {} at {} s arrived {} ns sooner than any path allows",
                                    run.name_of(packet.source), run.name_of(destination), seconds_text(packet.sent),
                                    least - packet.between_routers.count()));
        }
      }
    }
  });
}

}  // namespace simclock::records
