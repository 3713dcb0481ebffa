#pragma once

#include "guest/machine/address_space.h"

namespace simclock::machine {

// The host keeps neighbours apart if they were moved or first written to apart, so one region can be any number of its
// mappings. This makes each one again, as a restore would. The space has the turn, and holds its pages twice meanwhile.
void rejoin_mappings(const AddressSpace& space);

}  // namespace simclock::machine
