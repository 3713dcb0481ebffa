#pragma once

#include <map>
#include <optional>
#include <string>

#include "scenario/document/field.h"
#include "scenario/guests/members.h"
#include "scenario/guests/programs.h"

namespace simclock::scenario {

// Reads the `image`, `run`, `disk` and `disks` of a `start` or a `kill` into guests' renewals.
class RenewalReader {
 public:
  // `groups` is the scenario's `guests`, all of which have been read.
  RenewalReader(const Field& groups, Bundle& bundle, Programs& programs, std::vector<Guest>& guests)
      : groups_(groups), bundle_(bundle), programs_(programs), guests_(guests) {}

  // Returns its place among the guest's renewals.
  uint32_t read(const Field& event, GuestId id);
  // As add_further_process does for an `exec`, whose program need only be in one of the guest's images so far.
  void add_command(const Field& command, Expectation expect, Guest& guest);
  // Once all events have been read.
  void finish();

 private:
  struct Group {
    Members members;
    GuestId first = 0;
    int64_t count = 0;
  };

  const Group& group_of(GuestId id);
  void read_programs(const Field& event, GuestId id, Renewal& renewal);
  // One that is not of the guest's `run`, as it is in that version of the guest. Throws InputError.
  Process further_process_in(const Guest& version, Process process);

  Field groups_;
  Bundle& bundle_;
  Programs& programs_;
  std::vector<Guest>& guests_;
  std::map<std::string, Group> by_name_;
  std::map<GuestId, Field> runs_without_image_;  // For messages only: their scopes are gone.
  // New images in which a mount's `from_image` leads to another path, each with that mount's.
  std::multimap<GuestId, std::pair<Field, std::string>> moved_sources_;
};

}  // namespace simclock::scenario
