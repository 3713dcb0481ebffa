#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace simclock::scenario {

// What a packet meets on an edge, or along several. The lesser is the better, as Shadow ranks them.
struct Passage {
  Duration latency{};
  double loss = 0;

  auto operator<=>(const Passage&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
};

// A graph each of whose edges leads one way.
class DirectedPaths {
 public:
  explicit DirectedPaths(size_t nodes) : edges_(nodes) {}

  void add_edge(size_t source, size_t target, Passage passage) { edges_[source].emplace_back(target, passage); }
  // Whether each edge has a reverse that is just like it.
  [[nodiscard]] bool is_symmetric() const;
  // The best way to each node that can be reached, over one edge if `direct`.
  [[nodiscard]] std::vector<std::optional<Passage>> from(size_t source, bool direct) const;

 private:
  std::vector<std::vector<std::pair<size_t, Passage>>> edges_;  // By source.
};

}  // namespace simclock::scenario
