#pragma once

// Turns `syscall` and `rdtsc` instructions that keep trapping into jumps to the worker, by way of a stub for each.

#include <cstdint>
#include <optional>

#include "guest/machine/address_space.h"

namespace simclock::machine {

// `site` is the address of a `syscall` that has just made call `number`. Leaves it alone if its shape is unknown.
void rewrite_call_site(AddressSpace& space, uint64_t site, uint64_t number);
void rewrite_rdtsc_site(AddressSpace& space, uint64_t site);

// A rewrite may cover the instruction after the site, and then leaves a byte there that faults. Given the address of
// a fault, this returns where that instruction is now.
std::optional<uint64_t> find_displaced_instruction(const AddressSpace& space, uint64_t address);

}  // namespace simclock::machine
