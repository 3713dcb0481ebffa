#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <filesystem>
#include <string>

#include "base/error.h"
#include "scenario/load.h"
#include "support/scratch_folder.h"

namespace simclock::scenario {

inline const std::string kHeader = "duration: 10s\n";
inline const std::string kOneGuest = "guests: {g: {run: sleep 1}}\n";

// A scratch folder that holds a scenario and the files beside it.
class Folder : public ScratchFolder {
 public:
  void write(const std::string& name, const std::string& contents, bool executable = false) const {
    ScratchFolder::write(name, contents);
    std::filesystem::permissions(path / name, std::filesystem::perms{executable ? 0755U : 0644U});
  }

  [[nodiscard]] Scenario load(const std::string& text, const Overrides& overrides = {}) const {
    return parse_scenario(text, path / "s.yaml", overrides);
  }

  // What is wrong with the scenario; empty if nothing is.
  [[nodiscard]] std::string error(const std::string& text, const Overrides& overrides = {}) const {
    try {
      std::ignore = load(text, overrides);
      return "";
    } catch (const InputError& error) {
      return error.what();
    }
  }
};

inline const Guest& guest_named(const Scenario& scenario, const std::string& name) {
  return scenario.guests.at(std::ranges::find(scenario.guests, name, &Guest::name) - scenario.guests.begin());
}

inline const std::string& router_of(const Scenario& scenario, const std::string& guest) {
  return scenario.network.routers[guest_named(scenario, guest).router];
}

inline std::vector<LinkSpec> links_between(const Scenario& scenario, const std::string& a, const std::string& b) {
  const Network& network = scenario.network;
  std::vector<LinkSpec> found;
  for (const Link& link : network.links) {
    if (std::minmax(network.routers[link.a], network.routers[link.b]) == std::minmax(a, b)) {
      found.push_back(network.specs[link.spec]);
    }
  }
  return found;
}

// One way, access links included.
inline Duration least_latency(const Scenario& scenario, const std::string& from, const std::string& to) {
  const Guest& source = guest_named(scenario, from);
  const Guest& target = guest_named(scenario, to);
  std::vector<Duration> distance(scenario.network.routers.size(), kForever);
  distance[source.router] = source.access.latency;
  for (bool changed = true; std::exchange(changed, false);) {
    for (const Link& link : scenario.network.links) {
      const auto [near, far] =
          std::minmax(link.a, link.b, [&](RouterId a, RouterId b) { return distance[a] < distance[b]; });
      if (const Duration through = distance[near] + scenario.network.specs[link.spec].latency;
          through < distance[far]) {
        distance[far] = through;
        changed = true;
      }
    }
  }
  return distance[target.router] + target.access.latency;
}

}  // namespace simclock::scenario
