#include "engine/plan/flat_split.h"

#include <algorithm>
#include <bitset>
#include <map>
#include <optional>

#include "guest/guest.h"

namespace simclock::engine {
namespace {

constexpr double kWorthDealing = 1.3;
// Of the mean load, added to each guest's. Those that were idle when the loads were measured may be busy next.
constexpr double kLoadToCome = 0.25;

using CountByKind = std::map<uint32_t, size_t>;

CountByKind count_kinds(Row row) {
  CountByKind counts;
  for (const Seat& seat : row) {
    ++counts[seat.kind];
  }
  return counts;
}

Duration least_gap_in(Row row) {
  return row.size() > 1 ? std::ranges::min(row.subspan(1), {}, &Seat::gap_before).gap_before : kForever;
}

// The heaviest first, each to the hand that is lightest for its capacity. Equal loads go round a kind at a time.
std::vector<Hand> deal_seats(Row row, std::vector<double> capacities, bool needs_own_slots) {
  Hand seats(row.begin(), row.end());
  std::ranges::stable_sort(seats, {}, [](const Seat& seat) { return std::pair(-seat.load, seat.kind); });
  const double to_come = kLoadToCome * load_of(row) / row.size();
  std::vector<Hand> hands(capacities.size());
  std::vector<double> loads(capacities.size());
  std::vector<std::bitset<guest::kSlotCount>> taken(capacities.size());
  for (const Seat& seat : seats) {
    const uint32_t slot = seat.rank % guest::kSlotCount;
    const auto burden = [&](size_t hand) { return (loads[hand] + seat.load + to_come) / capacities[hand]; };
    std::optional<size_t> best;
    for (size_t hand = 0; hand < hands.size(); ++hand) {
      if (!(needs_own_slots && taken[hand][slot]) && (!best || burden(hand) < burden(*best))) {
        best = hand;
      }
    }
    hands[best.value()].push_back(seat);
    loads[*best] += seat.load + to_come;
    taken[*best].set(slot);
  }
  const Duration gap = least_gap_in(row);
  for (Hand& hand : hands) {
    std::ranges::sort(hand, {}, &Seat::rank);
    std::ranges::for_each(hand, [&](Seat& seat) { seat.gap_before = gap; });
  }
  return hands;
}

}  // namespace

std::vector<uint32_t> kinds_of_guests(const scenario::Scenario& scenario) {
  std::map<std::string_view, uint32_t> by_group;
  std::map<std::vector<std::string>, uint32_t> by_commands;
  std::vector<uint32_t> kinds;
  for (const scenario::Guest& guest : scenario.guests) {
    const auto [found, is_new] = by_group.try_emplace(guest.group);
    if (is_new) {
      std::vector<std::string> commands = {guest.image};
      for (const scenario::Process& process : guest.processes) {
        commands.insert(commands.end(), process.arguments.begin(), process.arguments.end());
      }
      found->second = by_commands.try_emplace(std::move(commands), by_commands.size()).first->second;
    }
    kinds.push_back(found->second);
  }
  return kinds;
}

bool is_flat(Row row) {
  return row.size() > 1 &&
         std::ranges::max(row.subspan(1), {}, &Seat::gap_before).gap_before / cost::kNearFactor < least_gap_in(row);
}

// If the kinds are busy in turn, each takes as long as the part that has most of it.
bool are_kinds_uneven(const std::vector<Row>& parts, size_t count) {
  CountByKind all;
  CountByKind most;
  for (const Row part : parts) {
    for (const auto& [kind, here] : count_kinds(part)) {
      all[kind] += here;
      most[kind] = std::max(most[kind], here);
    }
  }
  size_t as_cut = 0;
  size_t if_dealt = 0;
  for (const auto& [kind, guests] : all) {
    as_cut += most[kind];
    if_dealt += (guests + count - 1) / count;
  }
  return static_cast<double>(as_cut) > kWorthDealing * static_cast<double>(if_dealt);
}

std::vector<Hand> deal_among_hosts(Row row, const std::vector<double>& capacities) {
  return deal_seats(row, capacities, false);
}

std::vector<Hand> deal_among_workers(Row row, size_t count) {
  std::vector<size_t> in_slot(guest::kSlotCount);
  for (const Seat& seat : row) {
    count = std::max(count, ++in_slot[seat.rank % guest::kSlotCount]);
  }
  return deal_seats(row, std::vector<double>(std::min(count, row.size()), 1), true);
}

}  // namespace simclock::engine
