#pragma once

// Mounts that begin as a copy of another guest's folder. See journal/decisions/scenario/handing-volumes-on.md.

#include <string>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/guests/guest_list.h"

namespace simclock::scenario {

struct Copy {
  std::string giver;
  std::string from;
  GuestId taker;
  std::string to;
  bool replaces;  // What the mount begins with. Otherwise it is laid over what is there.
  Field written;  // For messages only: its scope is gone.
};

std::vector<Copy> read_copies(const Field& guest, GuestId id);

// Gives both sides their processes. Call it once all guests are there.
void add_carriers(const std::vector<Copy>& copies, const GuestList& guest_list, std::vector<Guest>& guests);
// After that: the names of those that it copies from.
std::vector<std::string> givers_to(const Guest& taker);

}  // namespace simclock::scenario
