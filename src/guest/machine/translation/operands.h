#pragma once

// What any translation needs in order to run a guest's instructions at another address.

#include <asmjit/x86.h>

#include <boost/container/static_vector.hpp>

#include "guest/machine/translation/guest_instruction.h"

namespace simclock::machine::translation {

// One that needs no prefix.
uint8_t register_unused_by(const GuestInstruction& instruction);

// The instruction with a register in the place of rip.
boost::container::static_vector<uint8_t, kLongestInstruction> based_on(const GuestInstruction& instruction,
                                                                       uint8_t base, int32_t displacement);

// For one that is in memory, and not rip-relative.
asmjit::x86::Mem place_of(const GuestInstruction::Pointer& pointer, int32_t displacement);

}  // namespace simclock::machine::translation
