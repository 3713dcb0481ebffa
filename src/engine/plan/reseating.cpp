#include "engine/plan/reseating.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

namespace simclock::engine {
namespace {

// Of a berth's share of the load. Measurements are no better than the first.
constexpr double kHighLevel = 1.04;
constexpr double kLowLevel = 0.85;
// A berth gains nothing by giving up the neighbours of a group that has so much of its load.
constexpr double kDominantShare = 0.9;
// Of the highest level. An exchange moves two groups, so it must gain more than a measurement's error.
constexpr double kLevelWorthAnExchange = 0.93;

uint32_t berth_of_most(Row group, const std::vector<uint32_t>& present) {
  std::map<uint32_t, size_t> counts;
  std::ranges::for_each(group, [&](const Seat& seat) { ++counts[present[seat.rank]]; });
  return std::ranges::max_element(counts, {}, [](const auto& count) { return count.second; })->first;
}

class Reseater {
 public:
  Reseater(const std::vector<Row>& groups, std::vector<Berth> berths)
      : berths_(std::move(berths)), members_(berths_.size()), chosen_(groups.size(), kNoBerth) {
    std::ranges::transform(groups, std::back_inserter(loads_), load_of);
    double load = 0;
    double capacity = 0;
    std::ranges::for_each(loads_, [&](double its) { load += its; });
    std::ranges::for_each(berths_, [&](const Berth& berth) { load += berth.load, capacity += berth.capacity; });
    std::ranges::for_each(berths_, [&](Berth& berth) { berth.capacity *= load / capacity; });
  }

  void seat(size_t group, uint32_t berth) {
    if (const uint32_t before = std::exchange(chosen_[group], berth); before != kNoBerth) {
      berths_[before].load -= loads_[group];
      members_[before].erase(group);
    }
    berths_[berth].load += loads_[group];
    members_[berth].insert(group);
  }

  // Neighbours stay together for as long as there is room.
  void seat_the_rest() {
    for (size_t group = 0; group < chosen_.size(); ++group) {
      if (chosen_[group] == kNoBerth) {
        const bool follows = group > 0 && level_of(chosen_[group - 1], loads_[group]) <= 1;
        seat(group, follows ? chosen_[group - 1] : lowest_with(loads_[group]));
      }
    }
  }

  // Returns whether it has moved a group. Each move lowers the higher of two levels, so there is an end.
  bool relieve_the_highest() {
    const uint32_t high = highest();
    const uint32_t low = lowest_with(0);
    const auto is_dominant = [&](size_t group) { return loads_[group] > kDominantShare * berths_[high].load; };
    if ((level_of(high) <= kHighLevel && level_of(low) >= kLowLevel) ||
        std::ranges::any_of(members_[high], is_dominant)) {
      return false;
    }
    const auto level_after = [&](size_t group) {
      return std::max(level_of(high, -loads_[group]), level_of(low, loads_[group]));
    };
    const auto best = std::ranges::min_element(members_[high], {}, level_after);
    if (best == members_[high].end() || level_after(*best) >= level_of(high) * (1 - 1e-6)) {
      return false;
    }
    seat(size_t{*best}, low);
    return true;
  }

  // Where each berth has a group or two, none has room for one more. A weak one can still give its heaviest to a
  // stronger one, for a lighter. Returns whether it has.
  bool exchange_with_the_highest() {
    const uint32_t high = highest();
    const auto heaviest = std::ranges::max_element(members_[high], {}, [&](size_t group) { return loads_[group]; });
    if (heaviest == members_[high].end()) {
      return false;
    }
    const size_t given = *heaviest;
    const auto level_after = [&](size_t taken) {
      const double difference = loads_[given] - loads_[taken];
      return std::max(level_of(high, -difference), level_of(chosen_[taken], difference));
    };
    size_t taken = given;
    for (size_t other = 0; other < chosen_.size(); ++other) {
      const bool is_stronger = berths_[chosen_[other]].capacity > berths_[high].capacity;
      taken = is_stronger && level_after(other) < level_after(taken) ? other : taken;
    }
    if (level_after(taken) >= level_of(high) * kLevelWorthAnExchange) {
      return false;
    }
    seat(given, chosen_[taken]);
    seat(taken, high);
    return true;
  }

  std::vector<uint32_t> take_result() { return std::move(chosen_); }

 private:
  [[nodiscard]] double level_of(uint32_t berth, double added = 0) const {
    return (berths_[berth].load + added) / berths_[berth].capacity;
  }
  [[nodiscard]] uint32_t highest() const {
    return std::ranges::max_element(berths_, {}, [](const Berth& each) { return each.load / each.capacity; }) -
           berths_.begin();
  }
  [[nodiscard]] uint32_t lowest_with(double added) const {
    return std::ranges::min_element(berths_, {},
                                    [=](const Berth& each) { return (each.load + added) / each.capacity; }) -
           berths_.begin();
  }

  std::vector<Berth> berths_;  // Their capacities are their shares of the load.
  std::vector<std::set<size_t>> members_;
  std::vector<double> loads_;  // By group.
  std::vector<uint32_t> chosen_;
};

}  // namespace

std::vector<uint32_t> reseat(const std::vector<Row>& groups, const std::vector<uint32_t>& present,
                             std::vector<Berth> berths) {
  Reseater reseater(groups, std::move(berths));
  for (size_t group = 0; group < groups.size(); ++group) {
    if (const uint32_t berth = berth_of_most(groups[group], present); berth != kNoBerth) {
      reseater.seat(group, berth);
    }
  }
  reseater.seat_the_rest();
  while (reseater.relieve_the_highest() || reseater.exchange_with_the_highest()) {
  }
  return reseater.take_result();
}

}  // namespace simclock::engine
