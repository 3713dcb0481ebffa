#include "scenario/shadow/directed_paths.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace simclock::scenario {

bool DirectedPaths::is_symmetric() const {
  std::vector<std::tuple<size_t, size_t, Passage>> forward;
  std::vector<std::tuple<size_t, size_t, Passage>> back;
  for (size_t source = 0; source < edges_.size(); ++source) {
    for (const auto& [target, passage] : edges_[source]) {
      forward.emplace_back(source, target, passage);
      back.emplace_back(target, source, passage);
    }
  }
  std::ranges::sort(forward);
  std::ranges::sort(back);
  return forward == back;
}

std::vector<std::optional<Passage>> DirectedPaths::from(size_t source, bool direct) const {
  std::vector<std::optional<Passage>> best(edges_.size());
  best[source] = Passage{};
  for (std::set<std::pair<Passage, size_t>> open{{{}, source}}; !open.empty();) {
    const auto [so_far, node] = open.extract(open.begin()).value();
    if (best[node] != so_far || (direct && node != source)) {
      continue;
    }
    for (const auto& [next, edge] : edges_[node]) {
      const Passage whole{so_far.latency + edge.latency, so_far.loss + (1 - so_far.loss) * edge.loss};
      if (!best[next] || whole < *best[next]) {
        best[next] = whole;
        open.emplace(whole, next);
      }
    }
  }
  return best;
}

}  // namespace simclock::scenario
