#pragma once

// Instructions that a translation cannot copy, so that the worker carries them out: those that trap, that change state
// which the switch must know of, or that the guests' CPU lacks. Telltales are served too, by the Machine.

#include <optional>

#include "guest/machine/cpu/host_cpu.h"
#include "guest/machine/decoded.h"
#include "guest/machine/layout.h"

namespace simclock::machine::translation {

bool is_served(const Decoded& decoded);
// Those that would bring in state that no Context holds, or wait for real time.
bool is_absent(const ZydisDecodedInstruction& instruction);

// For the one at `rip`, which is no telltale. Null stands for bytes that are no instruction.
std::optional<CaughtSignal> serve(Registers& registers, const Decoded* decoded);

// The bytes of its memory operand in which it stores or finds where the last x87 instruction was. Empty for most.
Range x87_site_in(const ZydisDecodedInstruction& instruction);

// The faults that we raise in the CPU's place.
CaughtSignal page_fault(uint64_t address, PageAccess access);
CaughtSignal protection_fault(uint64_t error = 0);

inline bool is_canonical(uint64_t address) {
  return static_cast<int64_t>(address << 16) >> 16 == static_cast<int64_t>(address);
}

}  // namespace simclock::machine::translation
