#pragma once

#include <asmjit/x86.h>

#include "guest/machine/telltales/telltale.h"

namespace simclock::vm {

// Writes the code for `fxsave`, or any form of `xsave` or `xrstor`, as cpu/xsave_area.h has them. `area` is at rsi, and
// `asked` holds the program's rax. The code changes rax, rcx, rdx and rsi, and no flag.
void write_vector_move(asmjit::x86::Assembler& code, machine::Telltale kind, const asmjit::x86::Mem& area,
                       const asmjit::x86::Mem& asked);

}  // namespace simclock::vm
