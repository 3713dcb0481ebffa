#pragma once

#include <map>
#include <vector>

#include "base/fields.h"
#include "network/cued_links.h"
#include "scenario/scenario.h"

namespace simclock::network {

using StateId = uint32_t;
// A packet that was dropped follows this state's routes, to be recorded at its destination.
inline constexpr StateId kAllLinksUp = 0;

// The distinct states of the links that routing sees in a run, numbered as they first come. A link that flaps makes
// two.
class LinkStates {
 public:
  struct Change {
    scenario::LinkId link = 0;
    Duration latency{};  // kForever if it is down.
    SIMCLOCK_FIELDS(link, latency)
  };

  LinkStates() = default;
  explicit LinkStates(const scenario::Scenario& scenario);

  [[nodiscard]] StateId count() const { return changes_.size(); }
  // Whether a cue can change the routes.
  [[nodiscard]] bool has_cues() const { return !variants_.empty(); }
  // The state that routers go by at that instant, with the links that have cues as they are at first.
  [[nodiscard]] StateId at(Instant instant) const {
    return count() == 1 ? kAllLinksUp : std::prev(in_force_from_.upper_bound(std::min(instant, last_instant_)))->second;
  }
  // The asker must know of the cues up to Network::routing_lag() before.
  [[nodiscard]] StateId at(Instant instant, CuedLinkStates& cued) const {
    return has_cues() ? variants_.at(at(instant))[variant_of_[cued.at(std::min(instant, last_instant_) - lag_)]]
                      : at(instant);
  }
  // How a state differs from the one numbered before it.
  [[nodiscard]] const std::vector<Change>& changes(StateId state) const { return changes_[state]; }
  [[nodiscard]] bool connects(StateId state, scenario::RouterId a, scenario::RouterId b) const {
    return state == kAllLinksUp || islands_[state][part_of_[a]] == islands_[state][part_of_[b]];
  }

  SIMCLOCK_FIELDS(changes_, in_force_from_, part_of_, islands_, SinceFormat(5, variant_of_), SinceFormat(5, variants_),
                  SinceFormat(7, lag_), SinceFormat(7, last_instant_))

 private:
  void list_states(const scenario::Network& network);
  void find_islands(const scenario::Scenario& scenario);

  Duration lag_{};
  Instant last_instant_;  // Of the scenario's `duration`.
  std::vector<std::vector<Change>> changes_;
  std::map<Instant, StateId> in_force_from_;
  // By the state of the links that have cues: which of their ways to differ for routing it has. The first has the
  // first.
  std::vector<uint32_t> variant_of_;
  std::map<StateId, std::vector<StateId>> variants_;
  std::vector<uint32_t> part_of_;               // By router. Those in one part are joined by links that never change.
  std::vector<std::vector<uint32_t>> islands_;  // By state and part: equal for parts that can reach each other.
};

}  // namespace simclock::network
