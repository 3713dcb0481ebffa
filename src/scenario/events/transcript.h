#pragma once

#include <string>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/events/guest_timeline.h"
#include "scenario/guests/guest_list.h"

namespace simclock::scenario {

// Writes each occurrence of an event as it is read, with nothing left to chance or to templates.
class Transcript {
 public:
  Transcript(const GuestList& guest_list, const Scenario& scenario) : guest_list_(guest_list), scenario_(scenario) {}

  [[nodiscard]] DocumentNode node_for(const std::string& key, const Targets& targets) const;
  // Always a list, since a router may be called `any`.
  [[nodiscard]] DocumentNode node_for_routers(const std::string& key, const std::vector<RouterId>& routers) const;
  // With its templates expanded.
  static DocumentNode copy_of(const Field& field);
  // The same for a command, in which {{name}} and {{ip}} stay.
  static DocumentNode copy_of_command(const Field& command);

  // To the present occurrence.
  void add(DocumentNode entry) { entries_.push_back(std::move(entry)); }
  void add(const std::string& key, Duration time);
  void end_occurrence();

  // The scenario's `events`. Nothing if they hold text that YAML cannot.
  [[nodiscard]] std::optional<std::string> text() const;

 private:
  const GuestList& guest_list_;
  const Scenario& scenario_;
  std::vector<DocumentNode> entries_;
  std::optional<std::string> lines_ = "";
};

}  // namespace simclock::scenario
