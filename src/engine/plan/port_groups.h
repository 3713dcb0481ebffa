#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/time.h"

namespace simclock::engine {

// A hop from one item to another.
struct Tie {
  Duration slack;
  uint32_t from = 0;
  uint32_t to = 0;
};

// What is to be cut up. The first items are anchors, which must end up apart.
struct Web {
  uint32_t anchors = 0;
  std::vector<double> loads;  // By item.
  std::vector<Tie> ties;
};

struct PortGroup {
  std::optional<uint32_t> anchor;
  std::vector<uint32_t> items;  // Without the anchor, like the load.
  double load = 0;
};

// The heaviest group that has an anchor, counting the anchor's load, and the heaviest that has none.
struct Heaviest {
  double anchored = 0;
  double free = 0;
};

// What it costs to cut every tie that has at least `slack`.
using CutPrice = std::function<double(Duration slack, Heaviest heaviest)>;

// Cuts all ties from some slack up, which is at most `enough`. A finer cut gives less lookahead, and lighter groups
// that can be shared out more evenly, so the one with the least price is taken.
std::vector<PortGroup> cut_into_groups(Web web, Duration enough, const CutPrice& price);

// What the lightest of `loads` would come to if `extra` were poured over them.
double water_level(std::vector<double> loads, double extra);

// Gives the free groups anchors, both in order, so that the anchors' loads come out level.
void deal_out(std::vector<PortGroup>& groups, std::vector<double> anchor_loads);

}  // namespace simclock::engine
