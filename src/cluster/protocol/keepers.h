#pragma once

#include "cluster/protocol/holdings.h"

namespace simclock::cluster {

// Which members keep the copies of a history's files.
struct Keeping {
  Shipment kept;     // What each must check or fetch.
  Shipment surplus;  // What each may remove once all have done so.
  bool fits = true;  // By what is known of the disks.
  // The files that lie in fewer racks than they could, since the other racks have no room; and in how many.
  std::map<std::string, size_t> crowded;
};

// Every file gets the team's number of keepers. The first has it already, and reads it under `plan` if any does.
// The others follow the rule of next_keeper, among those whose disks have room for it beside their guests.
Keeping choose_keepers(const Team& team, const Holdings& holdings, const History& history, const engine::Plan& plan);

// Only makes room: it is for the files that have more copies than that, and has nothing fetched.
Keeping choose_surplus(const Team& team, const Holdings& holdings, const History& history);

}  // namespace simclock::cluster
