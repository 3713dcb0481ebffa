#include "report/background_use.h"

#include "network/cued_links.h"
#include "network/link_history.h"

namespace simclock::report {
namespace {

template <class T>
T value_at(const std::map<Instant, T>& steps, Instant at) {
  const auto later = steps.upper_bound(at);
  return later == steps.begin() ? T{} : std::prev(later)->second;
}

}  // namespace

BackgroundUse::BackgroundUse(const scenario::Scenario& scenario, const events::Decisions& decisions) {
  std::map<scenario::LinkId, std::vector<scenario::LinkChange>> changes;
  for (const scenario::LinkChange& change : network::link_changes(scenario.network, decisions)) {
    changes[change.link].push_back(change);
  }
  const network::LinkHistory history(scenario);
  for (const scenario::BackgroundLoad& load : scenario.network.background) {
    const network::BackgroundInflows* inflows = history.background(load.port);
    if (inflows == nullptr || ports_.contains(load.port)) {
      continue;
    }
    std::map<Instant, const scenario::LinkSpec*> specs{{kStart, &history.first_spec(load.port)}};
    for (const scenario::LinkChange& change : changes[load.port / 2]) {
      specs[change.at] = &scenario.network.spec_towards(change.spec, load.port);
    }
    const auto note = [&](const auto& steps) {
      for (const auto& [at, step] : steps) {
        const scenario::LinkSpec& spec = *value_at(specs, at);
        int64_t rate = 0;
        for (const auto& [came_from, rates] : *inflows) {
          rate += value_at(rates, at);
        }
        ports_[load.port][at] =
            spec.down ? 0 : static_cast<double>(rate) / static_cast<double>(spec.bandwidth.bits_per_second);
      }
    };
    note(specs);
    for (const auto& [came_from, rates] : *inflows) {
      note(rates);
    }
  }
}

double BackgroundUse::mean(network::PortId port, Instant from, Instant until) const {
  const auto shares = ports_.find(port);
  if (shares == ports_.end() || until <= from) {
    return 0;
  }
  double seconds = 0;
  for (Instant at = from; at < until;) {
    const auto later = shares->second.upper_bound(at);
    const Instant next = later == shares->second.end() ? until : std::min(later->first, until);
    seconds += value_at(shares->second, at) * in_seconds(next - at);
    at = next;
  }
  return seconds / in_seconds(until - from);
}

}  // namespace simclock::report
