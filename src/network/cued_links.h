#pragma once

// Links that events with a cue change, as the run's decisions have it.

#include <span>
#include <vector>

#include "events/decisions.h"

namespace simclock::network {

// Every change that the links go through, with or without a cue, in time order.
std::vector<scenario::LinkChange> link_changes(const scenario::Network& network, const events::Decisions& decisions);

bool is_cued(const scenario::Network& network, scenario::LinkId link);
// Those of one such link from the start of the run, going by the cues that have fallen by `known_until`.
std::vector<scenario::LinkChange> changes_of_cued_link(const scenario::Network& network,
                                                       const events::Decisions& decisions, scenario::LinkId link,
                                                       Instant known_until);

// Which of scenario::CuedLinks::states holds at an instant that the asker has reached.
class CuedLinkStates {
 public:
  CuedLinkStates(const scenario::Network& network, const events::Decisions& decisions)
      : network_(network), decisions_(decisions) {}

  uint32_t at(Instant instant);

 private:
  const scenario::Network& network_;
  const events::Decisions& decisions_;
  std::optional<uint32_t> version_;
  std::vector<std::pair<Instant, uint32_t>> states_;  // From each instant on.
};

}  // namespace simclock::network
