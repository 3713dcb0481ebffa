#pragma once

// Links that events with a cue change, as the run's decisions have it.

#include <span>
#include <vector>

#include "events/decisions.h"

namespace simclock::network {

// Every change that the links go through, with or without a cue, in time order.
std::vector<scenario::LinkChange> link_changes(const scenario::Network& network, const events::Decisions& decisions);

// Which of scenario::CuedLinks::states holds at an instant that the asker has reached.
class CuedLinkStates {
 public:
  CuedLinkStates(const scenario::Network& network, const events::Decisions& decisions)
      : network_(network), decisions_(decisions) {}

  // The one that routes have followed by then.
  uint32_t routed_at(Instant sent);

 private:
  const scenario::Network& network_;
  const events::Decisions& decisions_;
  std::optional<uint32_t> version_;
  std::vector<std::pair<Instant, uint32_t>> states_;  // From each instant on.
};

// One such link. A port may be worked out far ahead of the guests, and then nobody can know which cues have fallen by
// its time. But whoever has a packet knows of those that fell before it was sent. So packets bring the news.
class CuedLink {
 public:
  CuedLink(const scenario::Network& network, const events::Decisions& decisions, scenario::LinkId link)
      : network_(network), decisions_(decisions), link_(link) {}

  // Returns whether changes() has changed.
  bool hear(Instant sent);
  [[nodiscard]] Instant heard_until() const { return heard_until_; }
  // It takes effect at the next hear(), since a worker knows no cues while it restores.
  void restore(Instant heard_until) { heard_until_ = heard_until; }
  // From the start of the run, in time order.
  [[nodiscard]] std::span<const scenario::LinkChange> changes() const { return changes_; }

 private:
  const scenario::Network& network_;
  const events::Decisions& decisions_;
  scenario::LinkId link_;
  Instant heard_until_;
  std::ptrdiff_t tracks_begun_ = 0;
  std::vector<scenario::LinkChange> changes_;
};

}  // namespace simclock::network
