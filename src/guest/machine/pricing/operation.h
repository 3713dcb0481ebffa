#pragma once

#include <Zydis/Zydis.h>

#include <cstdint>

#include "guest/machine/pricing/work.h"

namespace simclock::machine {

// A bit for each general and vector register, and one each for the flags and for all other state.
using RegisterSet = uint64_t;
inline constexpr int kPricedRegisters = 50;

// What an instruction asks of an out-of-order core, if it hits the first cache and is predicted well.
struct Operation {
  enum class Branch : uint8_t { kNone, kDirect, kConditional, kIndirect, kReturn };

  static Operation of(const ZydisDecodedInstruction& instruction, const ZydisDecodedOperand* operands);

  static constexpr int32_t kLoadLatency = 4 * kWorkPerCycle;

  RegisterSet inputs = 0;
  RegisterSet address_inputs = 0;
  RegisterSet outputs = 0;
  int32_t issue = 0;    // The Work for which it keeps other instructions from starting.
  int32_t latency = 0;  // The Work from its inputs, loaded ones included, to its outputs.
  bool loads = false;
  bool stores = false;
  Branch branch = Branch::kNone;
};

}  // namespace simclock::machine
