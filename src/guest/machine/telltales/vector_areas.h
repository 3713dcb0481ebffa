#pragma once

#include <optional>

#include "guest/machine/context.h"
#include "guest/machine/cpu/host_cpu.h"
#include "guest/machine/decoded.h"

namespace simclock::machine {

// Carries out `fxsave`, or any form of `xsave` or `xrstor`, as cpu/xsave_area.h has them. If that faults, the registers
// are as they were.
std::optional<CaughtSignal> move_vector_state(Context& context, const Decoded& instruction);

}  // namespace simclock::machine
