#pragma once

#include "guest/machine/address_space.h"
#include "guest/machine/context.h"

namespace simclock::machine {

// Whether the thread's next instruction stores to memory that other threads are likely to use: not near its stack
// pointer, nor its thread pointer. The space has the turn.
bool is_about_to_share(const AddressSpace& space, const Context& context);

}  // namespace simclock::machine
