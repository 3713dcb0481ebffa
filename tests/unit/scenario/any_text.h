#pragma once

#include <stdexcept>

#include "unit/scenario/folder.h"

namespace simclock::scenario {

// Loads text that may be anything. It must be refused with an InputError, or give a scenario that holds together.
class AnyText {
 public:
  AnyText() {
    folder_.write("inner/graph.gml",
                  R"(graph [ node [ id 0 label "x" ] node [ id 1 label "x" ] edge [ source 0 target 1 latency 2 ] ])");
  }

  // Returns whether it was accepted.
  [[nodiscard]] bool load(const std::string& text) const {
    if (could_name_other_files(text)) {
      return false;
    }
    try {
      check(parse_scenario(text, folder_.path / "inner/s.yaml"));
      return true;
    } catch (const InputError&) {
      return false;
    }
  }

 private:
  // A slash is let through only as a division sign, so that paths stay inside the scratch folder.
  static bool could_name_other_files(std::string_view text) {
    const auto risky = [](char first, char second) {
      return (first == '/' && second != ' ') || (first == '\\' && second != '"');
    };
    return text.ends_with('/') || std::ranges::adjacent_find(text, risky) != text.end();
  }

  static void require(bool holds) {
    if (!holds) {
      throw std::logic_error("an accepted scenario does not hold together");
    }
  }

  static void check(const Scenario& scenario) {
    const Network& network = scenario.network;
    require(scenario.duration > 0ns && scenario.window <= kMaxWindow && !scenario.guests.empty());
    for (const Link& link : network.links) {
      require(link.a != link.b && std::max(link.a, link.b) < network.routers.size() &&
              link.spec < network.specs.size());
    }
    for (const LinkSpec& spec : network.specs) {
      require(spec.bandwidth.bits_per_second > 0 && spec.latency >= 0ns && spec.loss >= 0 && spec.loss <= 1);
    }
    require(std::ranges::is_sorted(network.changes, {}, &LinkChange::at));
    for (const Guest& guest : scenario.guests) {
      require(guest.router < network.routers.size() && std::ranges::is_sorted(guest.events, {}, &GuestEvent::at));
    }
  }

  Folder folder_;
};

}  // namespace simclock::scenario
