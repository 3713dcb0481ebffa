#include "study/simpler_events.h"

#include <set>

#include "scenario/document/yaml_writer.h"
#include "scenario/units.h"

namespace simclock::study {
namespace {

using scenario::DocumentNode;
using scenario::Scenario;
using Kind = DocumentNode::Kind;
using Nodes = std::vector<DocumentNode>;

// A stretch of a list, which is either all that stays or all that goes.
struct Cut {
  size_t from = 0;
  size_t until = 0;
  bool stays = false;

  void apply(Nodes& list) const {
    if (stays) {
      list = Nodes(list.begin() + from, list.begin() + until);
    } else {
      list.erase(list.begin() + from, list.begin() + until);
    }
  }
};

// As delta debugging tries them: halves, then quarters, and so on down to single items. None leaves the list empty.
std::vector<Cut> cuts_of(size_t size) {
  std::vector<Cut> cuts;
  for (size_t parts = 1; parts < size;) {
    parts = std::min(2 * parts, size);
    for (const bool stays : {true, false}) {
      // Later events come first, since the time before them need not be run again.
      for (size_t step = 0; step < parts && (stays || parts > 2); ++step) {
        const size_t part = stays ? parts - 1 - step : step;
        cuts.push_back({part * size / parts, (part + 1) * size / parts, stays});
      }
    }
  }
  return cuts;
}

Edits remove_events(const Schedule& schedule, const Scenario&) {
  Edits edits;
  if (!schedule.empty()) {
    edits.emplace_back(&Schedule::clear);
  }
  for (const Cut& cut : cuts_of(schedule.size())) {
    edits.emplace_back([cut](Schedule& events) { cut.apply(events); });
  }
  return edits;
}

// With a node for each guest of a group.
Nodes members_of(const DocumentNode& targets, const Scenario& scenario) {
  std::multimap<std::string_view, std::string> by_group;
  for (const scenario::Guest& guest : scenario.guests) {
    by_group.emplace(guest.group, guest.name);
  }
  Nodes members;
  for (const DocumentNode& item : targets.kind == Kind::kList ? targets.children : Nodes{targets}) {
    const auto [first, last] = by_group.equal_range(item.text);
    std::for_each(first, last, [&](const auto& each) { members.push_back(scenario::literal_node("", each.second)); });
    if (first == last) {
      members.push_back(item);
    }
  }
  return members;
}

// Gathers the ways to cut the lists and maps within one event.
class Narrower {
 public:
  Narrower(size_t event, const Scenario& scenario, Edits& edits) : way_{event}, scenario_(scenario), edits_(edits) {}

  void visit_event(const DocumentNode& event) {
    constexpr std::array kActions{"kill", "pause", "crash", "signal", "exec", "corrupt", "guest"};
    for_each_child(event, [&](const DocumentNode& entry) {
      if (entry.key == "partition") {
        add_cuts(entry.children.size() > 2 ? entry.children : Nodes{}, Kind::kList);
        for_each_child(entry, [&](const DocumentNode& side) { visit_targets(side); });
      } else if (entry.key == "router" || entry.key == "ports") {
        const DocumentNode* drawn = entry.kind == Kind::kMap ? entry.find("drawn") : nullptr;
        drawn != nullptr ? for_each_child(entry,
                                          [&](const DocumentNode& each) {
                                            add_cuts(&each == drawn ? each.children : Nodes{}, Kind::kList);
                                          })
                         : add_cuts(entry.children, Kind::kList);
      } else if (entry.key == "set") {
        visit_settings(entry);
      } else if (std::ranges::count(kActions, entry.key) > 0) {
        visit_targets(entry);
      }
    });
  }

 private:
  void for_each_child(const DocumentNode& node, const std::function<void(const DocumentNode&)>& visit) {
    for (way_.push_back(0); way_.back() < node.children.size(); ++way_.back()) {
      visit(node.children[way_.back()]);
    }
    way_.pop_back();
  }

  void visit_targets(const DocumentNode& targets) {
    if (targets.kind != Kind::kMap) {
      return add_cuts(members_of(targets, scenario_), Kind::kList);
    }
    for_each_child(targets, [&](const DocumentNode& entry) {
      if (entry.key == "drawn") {
        visit_targets(entry);
      }
    });
  }

  void visit_settings(const DocumentNode& settings) {
    add_cuts(settings.children, Kind::kMap);
    for_each_child(settings, [&](const DocumentNode& part) { visit_settings(part); });
  }

  void add_cuts(Nodes items, Kind kind) {
    const auto whole = std::make_shared<const Nodes>(std::move(items));
    for (const Cut& cut : cuts_of(whole->size())) {
      edits_.emplace_back([way = way_, whole, cut, kind](Schedule& events) {
        DocumentNode* node = &events[way.front()];
        std::for_each(way.begin() + 1, way.end(), [&](size_t step) { node = &node->children[step]; });
        node->kind = kind;
        cut.apply(node->children = *whole);
      });
    }
  }

  std::vector<size_t> way_;  // From the schedule to the node in hand.
  const Scenario& scenario_;
  Edits& edits_;
};

Edits narrow_events(const Schedule& schedule, const Scenario& scenario) {
  Edits edits;
  for (size_t event = 0; event < schedule.size(); ++event) {
    Narrower(event, scenario, edits).visit_event(schedule[event]);
  }
  return edits;
}

// For each event that has the key, each of the other times that `choices` gives.
void add_retimings(const Schedule& schedule, const char* key, std::vector<Duration> (*choices)(Duration),
                   Edits& edits) {
  for (size_t event = 0; event < schedule.size(); ++event) {
    const DocumentNode* written = schedule[event].find(key);
    for (const Duration time :
         written != nullptr ? choices(scenario::parse_duration(written->text)) : std::vector<Duration>{}) {
      edits.emplace_back([=](Schedule& events) { events[event].find(key)->text = scenario::format_exactly(time); });
    }
  }
}

// Each has at most two digits.
std::vector<Duration> shorter_than(Duration length) {
  constexpr int kSteps = 8;
  std::set<Duration> lengths{1ms};
  for (int step = 1; step <= kSteps; ++step) {
    const Duration shorter = length / kSteps * step;
    Duration unit = 1ms;
    while (shorter >= 100 * unit) {
      unit *= 10;
    }
    lengths.insert(std::max<Duration>(shorter - shorter % unit, 1ms));
  }
  return {lengths.begin(), lengths.lower_bound(length)};
}

Edits shorten_events(const Schedule& schedule, const Scenario&) {
  Edits edits;
  add_retimings(schedule, "for", shorter_than, edits);
  return edits;
}

// None is earlier, so a state from before the first event still serves.
std::vector<Duration> rounder_than(Duration time) {
  std::vector<Duration> times;
  for (Duration unit = 1s; unit >= 1ms && time % unit != 0ns; unit /= 10) {
    times.push_back(time - time % unit + unit);
  }
  return times;
}

Edits round_times(const Schedule& schedule, const Scenario&) {
  Edits edits;
  add_retimings(schedule, "at", rounder_than, edits);
  add_retimings(schedule, "delay", rounder_than, edits);
  return edits;
}

}  // namespace

const std::array<Simplification, 4> kSimplifications{{{"removing events", remove_events},
                                                      {"narrowing events", narrow_events},
                                                      {"shortening faults", shorten_events},
                                                      {"rounding times", round_times}}};

}  // namespace simclock::study
