#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/fields.h"
#include "network/guest_order.h"
#include "network/link_states.h"
#include "network/routing/choice_sets.h"

namespace simclock::network {

// Least-latency routes for every state of the links. A router has a version for each state in which its own choices
// change. A version has an entry for each stretch of destinations that it treats alike, and choices only for those
// that some guest's packets may cross it to reach, however the states change while they are under way.
class RouteTable {
 public:
  // Holds from `first` up to the next entry's. A version's first entry is for rank 0, and its last only ends the one
  // before.
  struct Entry {
    Rank first = 0;
    Choices choices = ChoiceSets::kNone;
    bool operator==(const Entry&) const = default;
    SIMCLOCK_FIELDS(first, choices)
  };
  // Holds from `first` up to the next version's. A router on any route has one for the first state.
  struct Version {
    StateId first = 0;
    std::vector<Entry> entries;
    SIMCLOCK_FIELDS(first, entries)
  };

  RouteTable(const scenario::Scenario& scenario, const GuestOrder& order, const LinkStates& states);
  RouteTable(std::vector<std::vector<Version>> versions, ChoiceSets sets)
      : versions_(std::move(versions)), sets_(std::move(sets)) {}

  [[nodiscard]] size_t router_count() const { return versions_.size(); }
  [[nodiscard]] std::span<const Version> versions(scenario::RouterId router) const { return versions_[router]; }
  // In port order.
  [[nodiscard]] std::span<const PortId> ports(const Entry& entry) const { return sets_.ports(entry.choices); }
  // The equal ports by which a router sends a packet on. Some packet must come to it.
  [[nodiscard]] std::span<const PortId> choices(scenario::RouterId router, StateId state, Rank destination) const;
  [[nodiscard]] const ChoiceSets& sets() const { return sets_; }

 private:
  std::vector<std::vector<Version>> versions_;
  ChoiceSets sets_;
};

// Of entries or versions, those from the one that holds at `first` on.
template <class T>
std::span<const T> holding_from(std::span<const T> all, uint32_t first) {
  return {std::prev(std::ranges::upper_bound(all, first, {}, &T::first)), all.end()};
}

}  // namespace simclock::network
