#pragma once

#include <vector>

#include "scenario/document/field.h"
#include "scenario/events/cue_reader.h"
#include "scenario/events/fault_plan.h"
#include "scenario/guests/bundle.h"
#include "scenario/guests/guest_list.h"

namespace simclock::scenario {

// Sets a scenario up to run the test commands that its guests have in Antithesis's folder, if any do.
class TestCommands {
 public:
  // Once the guests are read, and before the events. It must outlive the list.
  TestCommands(const Field& root, const Bundle& bundle, GuestList& guest_list, CueReader& cues, Scenario& scenario);
  TestCommands(const TestCommands&) = delete;

  // The stretches in which faults may hold, in order. Empty if there are no test commands.
  [[nodiscard]] const std::vector<FaultPlan::Spell>& stormy_spells() const { return stormy_; }

 private:
  void plan_spells(const Field& settings);
  void add_conductor(const Field& settings, const std::vector<GuestId>& followers, GuestList& guest_list,
                     CueReader& cues);

  Scenario& scenario_;
  DocumentNode unwritten_;  // Stands for the key where that is absent, and names the conductor.
  DocumentNode conductor_;
  std::vector<FaultPlan::Spell> stormy_;
};

// Call it once the checks of `root` are read. It adds nothing to a scenario that has no test commands.
void add_check_of_test_commands(const Field& root, Scenario& scenario);

}  // namespace simclock::scenario
