#pragma once

#include <optional>
#include <string>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/events/fault_plan.h"
#include "scenario/events/moment.h"

namespace simclock::scenario {

// Keeps faults out of the quiet spells that test commands count on.
class QuietSpells {
 public:
  // Faults may hold only within those, or at any time if there are none.
  explicit QuietSpells(std::vector<FaultPlan::Spell> stormy) : stormy_(std::move(stormy)) {}

  [[nodiscard]] const std::vector<FaultPlan::Spell>& stormy() const { return stormy_; }

  // How long the event may last from then on, or nothing if it is left out. Refuses one that could not be kept out.
  std::optional<Duration> room_for(const Field& event, const Field& action, Moment from);
  Duration fit(Duration length, Duration room);
  static void require_room(const Field& upon, const Aim& aim, Duration room);

  void add_warning(std::vector<std::string>& warnings) const;

 private:
  std::vector<FaultPlan::Spell> stormy_;
  size_t left_out_ = 0;
  size_t cut_short_ = 0;
};

}  // namespace simclock::scenario
