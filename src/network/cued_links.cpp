#include "network/cued_links.h"

#include <algorithm>
#include <utility>

namespace simclock::network {
namespace {

using scenario::CuedLinks;
using scenario::LinkChange;
using States = std::vector<std::pair<Instant, uint32_t>>;

Instant beginning_of(const CuedLinks::Track& track, const events::Decisions& decisions) {
  return decisions.instant_of(kStart, {track.cue});
}

// Each instant at which the state changes, going by the cues up to `known_until`.
States walk(const CuedLinks& links, const events::Decisions& decisions, Instant known_until) {
  std::vector<std::pair<Instant, uint32_t>> steps;
  for (uint32_t track = 0; track < links.tracks.size(); ++track) {
    if (const Instant begun = beginning_of(links.tracks[track], decisions); begun <= known_until && begun != kNever) {
      for (const Duration step : links.tracks[track].steps) {
        steps.emplace_back(begun + step, track);
      }
    }
  }
  std::ranges::sort(steps);
  States states;
  uint32_t state = 0;
  for (const auto& [at, track] : steps) {
    state = links.states[state].next[track];
    if (!states.empty() && states.back().first == at) {
      states.pop_back();
    }
    states.emplace_back(at, state);
  }
  return states;
}

void add_changes(const CuedLinks& links, const States& states, size_t place, std::vector<LinkChange>& changes) {
  uint32_t spec = links.states.front().specs[place];
  for (const auto& [at, state] : states) {
    if (links.states[state].specs[place] != spec) {
      spec = links.states[state].specs[place];
      changes.push_back({at, links.links[place], spec});
    }
  }
}

}  // namespace

std::vector<LinkChange> link_changes(const scenario::Network& network, const events::Decisions& decisions) {
  std::vector<LinkChange> changes = network.changes;
  std::erase_if(changes, [](const LinkChange& change) { return change.at == kNever; });
  const States states = walk(network.cued_links, decisions, kNever);
  for (size_t place = 0; place < network.cued_links.links.size(); ++place) {
    add_changes(network.cued_links, states, place, changes);
  }
  std::ranges::stable_sort(changes, {}, &LinkChange::at);
  return changes;
}

uint32_t CuedLinkStates::at(Instant instant) {
  if (version_ != decisions_.version()) {
    version_ = decisions_.version();
    states_ = walk(network_.cued_links, decisions_, kNever);
  }
  const auto later = std::ranges::upper_bound(states_, instant, {}, &States::value_type::first);
  return later == states_.begin() ? 0 : std::prev(later)->second;
}

bool is_cued(const scenario::Network& network, scenario::LinkId link) {
  return std::ranges::binary_search(network.cued_links.links, link);
}

std::vector<LinkChange> changes_of_cued_link(const scenario::Network& network, const events::Decisions& decisions,
                                             scenario::LinkId link, Instant known_until) {
  const CuedLinks& links = network.cued_links;
  std::vector<LinkChange> changes;
  add_changes(links, walk(links, decisions, known_until),
              std::ranges::lower_bound(links.links, link) - links.links.begin(), changes);
  return changes;
}

}  // namespace simclock::network
