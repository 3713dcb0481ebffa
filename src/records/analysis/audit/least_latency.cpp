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

// Each link at the best that it ever is, for the smallest packet.
Graph best_case_graph(const scenario::Network& network) {
  const auto crossing = [&](uint32_t spec) {
    return (network.specs[spec].latency + link_time(network.specs[spec].bandwidth, kIpHeaderBytes)).count();
  };
  std::vector<std::pair<RouterId, RouterId>> ends;
  std::vector<Hop> hops;
  for (const auto& link : network.links) {
    ends.insert(ends.end(), {{link.a, link.b}, {link.b, link.a}});
    hops.insert(hops.end(), 2, {crossing(link.spec)});
  }
  for (const auto& change : network.changes) {
    const size_t forward = size_t{2} * change.link;
    hops[forward] = hops[forward + 1] = {std::min(hops[forward].nanoseconds, crossing(change.spec))};
  }
  return {boost::edges_are_unsorted_multi_pass, ends.begin(), ends.end(), hops.begin(),
          static_cast<uint32_t>(network.routers.size())};
}

std::vector<int64_t> distances_from(const Graph& graph, RouterId router) {
  std::vector<int64_t> distances(num_vertices(graph));
  boost::dijkstra_shortest_paths_no_color_map(
      graph, router, boost::weight_map(get(&Hop::nanoseconds, graph)).distance_map(distances.data()));
  return distances;
}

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
  const Graph graph = best_case_graph(run.scenario.network);
  std::map<RouterId, std::vector<GuestId>> guests_at;
  for (GuestId guest = 0; guest < guests.size(); ++guest) {
    guests_at[guests[guest].router].push_back(guest);
  }
  const std::vector<std::pair<RouterId, std::vector<GuestId>>> routers(guests_at.begin(), guests_at.end());
  tbb::parallel_for_each(routers, [&](const auto& router) {
    std::vector<int64_t> distances;
    for (const GuestId destination : router.second) {
      for (const auto& packet : quickest[destination]->finish()) {
        if (distances.empty()) {
          distances = distances_from(graph, router.first);
        }
        const int64_t least = std::min(distances[guests[packet.source].router], kForever.count());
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
