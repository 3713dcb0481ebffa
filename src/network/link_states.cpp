#include "network/link_states.h"

#include <boost/pending/disjoint_sets.hpp>
#include <utility>

#include "network/router_graph.h"

namespace simclock::network {
namespace {

using scenario::LinkId;

Duration cost_of(const scenario::LinkSpec& spec) { return spec.down ? kForever : spec.route_cost(); }

// Follows the links' latencies, and remembers every state in which it has been asked for a number.
class StateNumberer {
 public:
  explicit StateNumberer(const scenario::Network& network)
      : network_(network), all_up_(initial_latencies(network)), last_numbered_(all_up_) {}

  void set(LinkId link, uint32_t spec) {
    const Duration latency = cost_of(network_.specs[spec]);
    const bool was_unusual = unusual_.erase(link) > 0;
    if (latency != all_up_[link]) {
      unusual_[link] = latency;
    }
    if (was_unusual || latency != all_up_[link]) {
      touched_[link] = latency;
    }
  }

  // A new state is added to `changes`.
  StateId number(std::vector<std::vector<LinkStates::Change>>& changes) {
    const auto [found, is_new] = numbers_.try_emplace({unusual_.begin(), unusual_.end()}, changes.size());
    if (is_new) {
      changes.emplace_back();
      for (const auto& [link, latency] : std::exchange(touched_, {})) {
        if (std::exchange(last_numbered_[link], latency) != latency) {
          changes.back().push_back({link, latency});
        }
      }
    }
    return found->second;
  }

 private:
  const scenario::Network& network_;
  std::vector<Duration> all_up_;
  std::vector<Duration> last_numbered_;
  std::map<LinkId, Duration> unusual_;  // How the links differ from all_up_, which names the state.
  std::map<LinkId, Duration> touched_;  // Since the last new state.
  std::map<std::vector<std::pair<LinkId, Duration>>, StateId> numbers_;
};

}  // namespace

LinkStates::LinkStates(const scenario::Scenario& scenario)
    : lag_(scenario.network.routing_lag()), last_instant_(kStart + std::max(scenario.duration - 1ns, 0ns)) {
  list_states(scenario.network);
  if (count() > 1) {
    find_islands(scenario);
  }
}

void LinkStates::list_states(const scenario::Network& network) {
  const scenario::CuedLinks& cued = network.cued_links;
  std::map<std::vector<Duration>, uint32_t> variant_numbers;
  std::vector<const std::vector<uint32_t>*> variant_specs;
  for (const scenario::CuedLinks::State& state : cued.states) {
    std::vector<Duration> costs;
    for (const uint32_t spec : state.specs) {
      costs.push_back(cost_of(network.specs[spec]));
    }
    const auto [known, is_new] = variant_numbers.try_emplace(std::move(costs), variant_specs.size());
    variant_of_.push_back(known->second);
    if (is_new) {
      variant_specs.push_back(&state.specs);
    }
  }

  StateNumberer links(network);
  const auto number = [&] {
    const StateId state = links.number(changes_);
    if (variant_specs.size() > 1 && variants_.try_emplace(state, variant_specs.size()).second) {
      // Backwards, which leaves the links as they were.
      for (size_t variant = variant_specs.size(); variant-- > 0;) {
        for (size_t place = 0; place < cued.links.size(); ++place) {
          links.set(cued.links[place], (*variant_specs[variant])[place]);
        }
        variants_[state][variant] = links.number(changes_);
      }
    }
    return state;
  };
  links.number(changes_);
  for (LinkId link = 0; link < network.links.size(); ++link) {
    links.set(link, network.links[link].spec);
  }
  in_force_from_[kStart] = number();
  for (size_t next = 0; next < network.changes.size() && network.changes[next].at != kNever;) {
    const Instant at = network.changes[next].at;
    for (; next < network.changes.size() && network.changes[next].at == at; ++next) {
      links.set(network.changes[next].link, network.changes[next].spec);
    }
    in_force_from_[at + lag_] = number();
  }
}

// The links that never change are merged first, so that a state costs only those that do.
void LinkStates::find_islands(const scenario::Scenario& scenario) {
  const auto& links = scenario.network.links;
  std::map<LinkId, bool> is_up;
  for (const auto& state : changes_) {
    for (const Change& change : state) {
      is_up[change.link] = true;
    }
  }
  boost::disjoint_sets_with_storage<> steady(scenario.network.routers.size());
  for (LinkId link = 0; link < links.size(); ++link) {
    if (!is_up.contains(link)) {
      steady.union_set(links[link].a, links[link].b);
    }
  }
  std::map<size_t, uint32_t> parts;
  for (scenario::RouterId router = 0; router < scenario.network.routers.size(); ++router) {
    part_of_.push_back(parts.try_emplace(steady.find_set(router), parts.size()).first->second);
  }
  for (const auto& state : changes_) {
    for (const Change& change : state) {
      is_up[change.link] = change.latency != kForever;
    }
    boost::disjoint_sets_with_storage<> joined(parts.size());
    for (const auto& [link, up] : is_up) {
      if (up) {
        joined.union_set(part_of_[links[link].a], part_of_[links[link].b]);
      }
    }
    auto& islands = islands_.emplace_back();
    for (uint32_t part = 0; part < parts.size(); ++part) {
      islands.push_back(joined.find_set(part));
    }
  }
}

}  // namespace simclock::network
