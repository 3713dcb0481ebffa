#pragma once

#include "cluster/detached/caretaker.h"

namespace simclock::cluster {

// What SIGTERM does. The agent joins no more runs, and asks each unfinished one that counts on it to let it go. Returns
// whether committed ledgers have released it from all. It gives up on a run, and logs that, once no coordinator has
// answered for long.
bool depart(Agent& agent, Caretakers& caretakers);

}  // namespace simclock::cluster
