#pragma once

#include <vector>

#include "engine/plan/placement.h"
#include "engine/plan/plan_layout.h"

namespace simclock::engine {

// Moves each host's shared ports to a new worker that has no guests, and numbers the workers anew.
//
// A window lets guests run ahead, but not ports. So two workers that have both guests and shared ports wait for each
// other in every few microseconds, however large the window. Shared ports that are by themselves wait only for guests.
void set_shared_ports_apart(GuestPlacement& guests, std::vector<PortPlace>& ports);

// Drops the workers that have neither guests nor ports, and numbers the rest anew.
void drop_empty_workers(GuestPlacement& guests, std::vector<PortPlace>& ports);

// By worker.
std::vector<bool> have_shared_ports(size_t worker_count, const std::vector<PortPlace>& ports);

}  // namespace simclock::engine
