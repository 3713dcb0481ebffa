#pragma once

// Old static programs read the time by calling into a fixed page, which the host's kernel answers with its own clock.

#include <cstdint>
#include <optional>

#include "guest/machine/layout.h"

namespace simclock::machine {

// Makes such a call raise SIGSYS, in this process and its children. A host without the page raises SIGSEGV by itself.
void trap_vsyscalls();

// If the address is an entry of that page, the routine of our vDSO that does its job.
std::optional<uint64_t> vsyscall_stand_in(Slot slot, uint64_t address);
// If the address is in such a routine, its entry.
std::optional<uint64_t> vsyscall_served_at(Slot slot, uint64_t address);

}  // namespace simclock::machine
