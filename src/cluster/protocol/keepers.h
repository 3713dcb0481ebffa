#pragma once

#include "cluster/protocol/holdings.h"

namespace simclock::cluster {

// Which members keep the copies of a history's files.
struct Keeping {
  Shipment kept;     // What each must check or fetch.
  Shipment surplus;  // What each may remove once all have done so.
};

// Every file gets two keepers, on different machines if the members allow. Those that have it come first, and the rest
// are chosen by the room that their disks have beside the guests of `plan`.
Keeping choose_keepers(const Team& team, const Holdings& holdings, const History& history, const engine::Plan& plan);

// Only makes room: it is for the files that have more than two copies, and has nothing fetched.
Keeping choose_surplus(const Team& team, const Holdings& holdings, const History& history);

}  // namespace simclock::cluster
