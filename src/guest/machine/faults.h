#pragma once

#include "guest/machine/cpu/host_cpu.h"
#include "guest/machine/machine.h"

namespace simclock::machine {

// The host's details depend on its other mappings and on which pages are resident, so ours come from the table.
Stop describe_fault(const AddressSpace& space, const CaughtSignal& caught);

}  // namespace simclock::machine
