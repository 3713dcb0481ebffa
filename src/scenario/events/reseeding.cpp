#include "scenario/events/reseeding.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"

namespace simclock::scenario {

void add_reseed(Scenario& scenario, Instant at, uint64_t seed) {
  const GuestEvent event{
      .at = at, .kind = GuestEvent::Kind::kReseed, .occurrence = static_cast<uint32_t>(scenario.occurrences.size())};
  scenario.occurrences.push_back({.at = at, .action = "reseed"});
  scenario.reseeds.push_back({at, seed});
  for (Guest& guest : scenario.guests) {
    guest.events.insert(std::ranges::upper_bound(guest.events, at, {}, &GuestEvent::at), event);
  }
  order_reseeds(scenario);
}

bool links_draw_from_start(const Scenario& scenario) {
  const auto draws = [](const LinkSpec& link) {
    return link.loss > 0 || link.jitter > 0ns || link.reorder > 0 || link.duplicate > 0;
  };
  const Network& network = scenario.network;
  return network.has_background || std::ranges::any_of(scenario.guests, draws, &Guest::access) ||
         std::ranges::any_of(scenario.cards, draws, &Card::access) ||
         std::ranges::any_of(network.links, [&](const Link& link) {
           return draws(network.spec_towards(link.spec, 0)) || draws(network.spec_towards(link.spec, 1));
         });
}

void order_reseeds(Scenario& scenario) {
  std::ranges::stable_sort(scenario.reseeds, {}, &Reseed::at);
  for (uint64_t salt = 0; Reseed & reseed : scenario.reseeds) {
    salt = reseed.salt = Random(salt, fmt::format("reseed {} {}", reseed.seed, to_ns(reseed.at))).next() | 1;
  }
  for (Guest& guest : scenario.guests) {
    for (uint32_t number = 0; GuestEvent & event : guest.events) {
      event.value = event.kind == GuestEvent::Kind::kReseed && !event.cued ? number++ : event.value;
    }
  }
}

}  // namespace simclock::scenario
