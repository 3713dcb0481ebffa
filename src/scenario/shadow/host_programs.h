#pragma once

#include "scenario/document/field.h"
#include "scenario/guests/programs.h"
#include "scenario/shadow/surroundings.h"

namespace simclock::scenario {

// Reads what a Shadow host runs.
class HostPrograms {
 public:
  HostPrograms(Bundle& bundle, Surroundings& surroundings, bool for_shadow_2)
      : programs_(bundle), surroundings_(surroundings), for_shadow_2_(for_shadow_2) {}

  // Sets the working folder, files and processes of `guest`, which has its name.
  void read(const Field& host, Guest& guest);

 private:
  Process read_process(const Field& field, const Guest& guest);

  Programs programs_;
  Surroundings& surroundings_;
  bool for_shadow_2_;
};

}  // namespace simclock::scenario
