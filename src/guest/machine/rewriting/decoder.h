#pragma once

#include <capstone/capstone.h>

#include <cstdint>

#include "base/bytes.h"

namespace simclock::machine {

// Decodes the instruction that `code` starts with, as if at `address`. Null if it is not one that Capstone knows.
// The result, details included, is good until the next call.
const cs_insn* decode(ByteView code, uint64_t address);

}  // namespace simclock::machine
