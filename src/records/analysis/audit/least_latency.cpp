#include "records/analysis/audit/least_latency.h"

#include <fmt/format.h>
#include <tbb/enumerable_thread_specific.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <numeric>

#include "records/analysis/text.h"

namespace simclock::records {

ShortestPaths best_case_paths(const scenario::Network& network) {
  std::vector<int64_t> crossings;
  crossings.reserve(network.specs.size());
  for (const scenario::LinkSpec& spec : network.specs) {
    crossings.push_back((spec.latency + link_time(spec.bandwidth, kIpHeaderBytes)).count());
  }
  std::vector<ShortestPaths::Link> links;
  links.reserve(network.links.size());
  for (const auto& link : network.links) {
    links.push_back({link.a, link.b, crossings[link.spec]});
  }
  for (const auto& change : network.changes) {
    links[change.link].length = std::min(links[change.link].length, crossings[change.spec]);
  }
  return {static_cast<uint32_t>(network.routers.size()), links};
}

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

void check_least_latency(const SavedRun& run, const ShortestPaths& paths, const std::vector<QuickestPackets*>& quickest,
                         Findings& findings) {
  const auto& guests = run.scenario.guests;
  std::vector<uint32_t> routers;
  std::ranges::transform(guests, std::back_inserter(routers), &scenario::Guest::router);
  std::vector<GuestId> in_order(guests.size());
  std::iota(in_order.begin(), in_order.end(), 0);
  std::ranges::sort(in_order, {}, [&](GuestId guest) { return paths.turn_of(routers[guest]); });
  tbb::enumerable_thread_specific<ShortestPaths::Searches> all_searches;
  tbb::parallel_for(size_t{0}, in_order.size(), [&](size_t turn) {
    const GuestId destination = in_order[turn];
    ShortestPaths::Searches& searches = all_searches.local();
    for (const auto& packet : quickest[destination]->finish()) {
      const int64_t least =
          paths.distance(routers[destination], routers[packet.source], searches).value_or(kForever.count());
      if (packet.between_routers.count() < least) {
        findings.fail(Check::kNotEarly,
                      fmt::format("the packet that {} sent to {} at {} s arrived {} ns sooner than any path allows",
                                  run.name_of(packet.source), run.name_of(destination), seconds_text(packet.sent),
                                  least - packet.between_routers.count()));
      }
    }
  });
}

}  // namespace simclock::records
