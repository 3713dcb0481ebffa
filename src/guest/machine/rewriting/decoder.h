#pragma once

#include <capstone/capstone.h>

#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.h"

namespace simclock::machine {

// Decodes the instruction that `code` starts with, as if at `address`. Null if it is not one that Capstone knows.
// The result, details included, is good until the next call.
const cs_insn* decode(ByteView code, uint64_t address);

inline std::span<const cs_x86_op> operands_of(const cs_insn& decoded) {
  return {decoded.detail->x86.operands, decoded.detail->x86.op_count};
}

// Where in the instruction its displacement from rip is: 0 if it has none, and nothing if the place is not certain.
std::optional<uint8_t> find_rip_displacement(const cs_insn& decoded);
// Changes that displacement for an instruction that moves. Returns false if its target is then out of reach.
[[nodiscard]] bool keep_target(uint8_t* displacement, uint64_t from, uint64_t to);

}  // namespace simclock::machine
