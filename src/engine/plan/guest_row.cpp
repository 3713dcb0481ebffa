#include "engine/plan/guest_row.h"

#include <algorithm>
#include <bitset>
#include <numeric>
#include <set>

#include "guest/guest.h"

namespace simclock::engine {
namespace {

constexpr size_t kGroupsOfAnEvenPart = 5;
constexpr double kWorthReordering = 0.95;
constexpr int kHalvings = 16;

Row joined(Row left, Row right) { return {left.data(), left.size() + right.size()}; }

using Slots = std::bitset<guest::kSlotCount>;

Slots slots_of(Row row) {
  Slots slots;
  for (const Seat& seat : row) {
    slots.set(seat.rank % guest::kSlotCount);
  }
  return slots;
}

struct WeighedRow {
  Row row;
  double load;
  Slots slots;
};

std::vector<Row> fill_parts(const std::vector<WeighedRow>& groups, double most_load) {
  std::vector<Row> parts;
  double load = 0;
  Slots taken;
  for (const auto& [group, its_load, wanted] : groups) {
    if (!parts.empty() && load + its_load <= most_load && (taken & wanted).none()) {
      parts.back() = joined(parts.back(), group);
      load += its_load;
      taken |= wanted;
    } else {
      parts.push_back(group);
      load = its_load;
      taken = wanted;
    }
  }
  return parts;
}

std::vector<size_t> positions_by_size(const std::vector<double>& sizes) {
  std::vector<size_t> positions(sizes.size());
  std::iota(positions.begin(), positions.end(), 0);
  std::ranges::stable_sort(positions, {}, [&](size_t position) { return sizes[position]; });
  return positions;
}

}  // namespace

double load_of(Row row) {
  return std::accumulate(row.begin(), row.end(), 0.0, [](double sum, const Seat& seat) { return sum + seat.load; });
}

cost::Coupling coupling_across(std::span<const Duration> cuts) {
  cost::Coupling coupling{cuts.empty() ? kForever : std::ranges::min(cuts)};
  for (size_t in_a_row = 1; const Duration cut : cuts) {
    in_a_row = cut / cost::kNearFactor <= coupling.lookahead ? in_a_row + 1 : 1;
    coupling.parts = std::max(coupling.parts, in_a_row);
  }
  return coupling;
}

cost::Coupling coupling_of(const std::vector<Row>& parts) {
  std::vector<Duration> cuts;
  for (size_t part = 1; part < parts.size(); ++part) {
    cuts.push_back(parts[part].front().gap_before);
  }
  return coupling_across(cuts);
}

std::vector<Row> cut_at_gaps(Row row, Duration least_gap) {
  std::vector<Row> groups;
  size_t first = 0;
  for (size_t next = 1; next <= row.size(); ++next) {
    if (next == row.size() || row[next].gap_before >= least_gap) {
      groups.push_back(row.subspan(first, next - first));
      first = next;
    }
  }
  return groups;
}

std::vector<std::vector<Row>> groupings(Row row) {
  std::set<Duration, std::greater<>> gaps;
  for (const Seat& seat : row.subspan(1)) {
    gaps.insert(seat.gap_before);
  }
  // An irregular graph has a width for each gap, so widths that give nearly the same groups are skipped.
  std::vector<std::vector<Row>> found = {{row}};
  for (auto gap = gaps.begin(); gap != gaps.end(); ++gap) {
    auto groups = cut_at_gaps(row, *gap);
    const auto next = std::next(gap);
    if (next == gaps.end() || *next < *gap / 2 || groups.size() * 4 >= found.back().size() * 5) {
      found.push_back(std::move(groups));
    }
  }
  return found;
}

bool divide_evenly(const std::vector<Row>& groups, size_t parts) {
  double heaviest = 0;
  double total = 0;
  for (const Row group : groups) {
    heaviest = std::max(heaviest, load_of(group));
    total += load_of(group);
  }
  return heaviest * parts * kGroupsOfAnEvenPart <= total;
}

std::vector<Row> share_out(const std::vector<Row>& groups, const std::vector<double>& capacities) {
  double load_left = 0;
  for (const Row group : groups) {
    load_left += load_of(group);
  }
  double capacity_left = std::accumulate(capacities.begin(), capacities.end(), 0.0);
  std::vector<Row> parts;
  size_t next = 0;
  for (const double capacity : capacities) {
    const double share = load_left * capacity / capacity_left;
    const size_t later_parts = capacities.size() - parts.size() - 1;
    Row part = groups[next++];
    double load = load_of(part);
    while (groups.size() - next > later_parts && (later_parts == 0 || load + load_of(groups[next]) / 2 <= share)) {
      load += load_of(groups[next]);
      part = joined(part, groups[next++]);
    }
    parts.push_back(part);
    load_left -= load;
    capacity_left -= capacity;
  }
  return parts;
}

std::vector<size_t> match_to_capacities(const std::vector<Row>& parts, const std::vector<double>& capacities) {
  std::vector<double> loads(parts.size());
  std::ranges::transform(parts, loads.begin(), load_of);
  const std::vector<size_t> by_load = positions_by_size(loads);
  const std::vector<size_t> by_capacity = positions_by_size(capacities);
  std::vector<size_t> matched(parts.size());
  double worst_matched = 0;
  double worst_in_order = 0;
  for (size_t at = 0; at < parts.size(); ++at) {
    matched[by_load[at]] = by_capacity[at];
    worst_matched = std::max(worst_matched, loads[by_load[at]] / capacities[by_capacity[at]]);
    worst_in_order = std::max(worst_in_order, loads[at] / capacities[at]);
  }
  if (worst_matched > worst_in_order * kWorthReordering) {
    std::iota(matched.begin(), matched.end(), 0);
  }
  return matched;
}

bool fits_in_a_worker(Row row) { return slots_of(row).count() == row.size(); }

std::vector<Row> pack(const std::vector<Row>& groups, size_t most_parts) {
  std::vector<double> loads;
  std::vector<WeighedRow> weighed;
  weighed.reserve(groups.size());
  for (const Row group : groups) {
    weighed.push_back({group, loads.emplace_back(load_of(group)), slots_of(group)});
  }
  double too_low = 0;
  double enough = std::accumulate(loads.begin(), loads.end(), 0.0) * 2;
  most_parts = std::max(most_parts, fill_parts(weighed, enough).size());
  for (int halving = 0; halving < kHalvings; ++halving) {
    const double middle = (too_low + enough) / 2;
    (fill_parts(weighed, middle).size() <= most_parts ? enough : too_low) = middle;
  }
  // No part can be idler than the busiest group, so the others may as well be filled to that.
  return fill_parts(weighed, std::max(enough, std::ranges::max(loads)));
}

}  // namespace simclock::engine
