#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/random.h"
#include "scenario/document/field.h"
#include "scenario/guests/copies.h"
#include "scenario/guests/guest_list.h"
#include "scenario/guests/programs.h"

namespace simclock::scenario {

// Reads `ready`, `after` and `when` into a scenario's signs and cues.
class CueReader {
 public:
  CueReader(Scenario& scenario, const GuestList& guest_list) : scenario_(scenario), guest_list_(guest_list) {}

  // For the next guest to be added, which has its processes. A `delay` that is a range is drawn from `random`.
  void read_guest(const Field& field, Guest& guest, Programs& programs, Random random);
  // Once all guests are there, since an `after` may name a later one. Refuses a cycle.
  void order_guests();

  // An event's `when`. `read_guests` gives those that a part of it names, in order.
  CueId read_when(const Field& when, const std::function<std::vector<GuestId>(const Field&)>& read_guests);

 private:
  struct Need {
    Sign::Kind kind;
    std::string name;
    Field written;  // For messages only: its scope is gone.
  };
  struct Waiter {
    GuestId guest;
    std::vector<Need> needs;
    Duration delay;
    CueId cue = kNoCue;
  };

  void read_ready(const Field& ready, GuestId id, Guest& guest, Programs& programs);
  uint32_t add_watch(const Field& pattern, std::vector<GuestId> among);
  SignId add_sign(const Sign& sign);
  SignId sign_of(Sign::Kind kind, GuestId guest);
  CueId add_cue(std::vector<SignId> signs, std::string text);
  CueId cue_for(const std::vector<Need>& needs);
  void refuse_cycles() const;

  Scenario& scenario_;
  const GuestList& guest_list_;
  std::vector<Waiter> waiters_;
  std::vector<Copy> copies_;
  std::map<GuestId, SignId> ready_signs_;
  std::map<Sign, SignId> signs_;
  std::map<std::pair<std::string, std::vector<GuestId>>, SignId> printed_signs_;
  std::map<std::vector<SignId>, CueId> cues_;
  std::map<std::string, CueId> afters_;  // By their text, since a whole group mostly has the same.
  int64_t signs_needed_ = 0;
};

}  // namespace simclock::scenario
