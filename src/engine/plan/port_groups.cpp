#include "engine/plan/port_groups.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <limits>
#include <span>

namespace simclock::engine {
namespace {

// Groups that grow as ties are kept.
class PortGrouping {
 public:
  explicit PortGrouping(const Web& web) : sets_(web.loads.size()), loads_(web.loads), anchored_(web.loads.size()) {
    std::fill_n(anchored_.begin(), web.anchors, true);
    for (size_t item = 0; item < loads_.size(); ++item) {
      weigh(item);
    }
  }

  [[nodiscard]] Heaviest heaviest() const { return heaviest_; }
  size_t root_of(uint32_t item) { return sets_.find_set(item); }

  // False if that would join two anchors.
  bool keep(const Tie& tie) {
    const size_t from = root_of(tie.from);
    const size_t to = root_of(tie.to);
    if (from == to || (anchored_[from] && anchored_[to])) {
      return from == to;
    }
    sets_.link(from, to);
    const size_t root = root_of(from);
    loads_[root] = loads_[from] + loads_[to];
    anchored_[root] = anchored_[from] || anchored_[to];
    weigh(root);
    return true;
  }

 private:
  void weigh(size_t root) {
    double& most = anchored_[root] ? heaviest_.anchored : heaviest_.free;
    most = std::max(most, loads_[root]);
  }

  boost::disjoint_sets_with_storage<> sets_;
  std::vector<double> loads_;
  std::vector<bool> anchored_;
  Heaviest heaviest_;
};

// How many of the ties, which are in order of slack, to keep.
size_t cheapest_cut(const Web& web, Duration enough, const CutPrice& price) {
  PortGrouping grouping(web);
  double least_price = std::numeric_limits<double>::infinity();
  size_t best = 0;
  for (size_t kept = 0; kept < web.ties.size(); ++kept) {
    const Tie& tie = web.ties[kept];
    if (kept == 0 || tie.slack != web.ties[kept - 1].slack) {
      if (const double asked = price(tie.slack, grouping.heaviest()); asked < least_price) {
        least_price = asked;
        best = kept;
      }
    }
    if (!grouping.keep(tie)) {
      return best;
    }
  }
  return price(enough, grouping.heaviest()) <= least_price ? web.ties.size() : best;
}

}  // namespace

std::vector<PortGroup> cut_into_groups(Web web, Duration enough, const CutPrice& price) {
  std::erase_if(web.ties, [&](const Tie& tie) { return tie.slack >= enough; });
  std::ranges::sort(web.ties, {}, &Tie::slack);
  PortGrouping grouping(web);
  for (const Tie& tie : std::span(web.ties).first(cheapest_cut(web, enough, price))) {
    grouping.keep(tie);
  }
  std::vector<PortGroup> groups(web.loads.size());
  for (uint32_t item = 0; item < web.loads.size(); ++item) {
    PortGroup& group = groups[grouping.root_of(item)];
    if (item < web.anchors) {
      group.anchor = item;
    } else {
      group.items.push_back(item);
      group.load += web.loads[item];
    }
  }
  std::erase_if(groups, [](const PortGroup& group) { return group.items.empty(); });
  return groups;
}

double water_level(std::vector<double> loads, double extra) {
  std::ranges::sort(loads);
  size_t wet = 1;
  for (extra += loads[0]; wet < loads.size() && extra / wet > loads[wet]; ++wet) {
    extra += loads[wet];
  }
  return extra / wet;
}

void deal_out(std::vector<PortGroup>& groups, std::vector<double> anchor_loads) {
  double free_load = 0;
  for (const PortGroup& group : groups) {
    (group.anchor ? anchor_loads[*group.anchor] : free_load) += group.load;
  }
  const double level = water_level(anchor_loads, free_load);
  const auto room_at = [&](uint32_t anchor) { return std::max(level - anchor_loads[anchor], 0.0); };
  uint32_t anchor = 0;
  double room = room_at(anchor);
  for (PortGroup& group : groups) {
    if (!group.anchor) {
      while (room < group.load / 2 && anchor + 1 < anchor_loads.size()) {
        room += room_at(++anchor);
      }
      room -= group.load;
      group.anchor = anchor;
    }
  }
}

}  // namespace simclock::engine
