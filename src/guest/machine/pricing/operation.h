#pragma once

#include <Zydis/Zydis.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "guest/machine/pricing/work.h"

namespace simclock::machine {

// A bit for each general and vector register, and one each for the flags and for all other state.
using RegisterSet = uint64_t;

// When each register's value will be there, in Work from some start.
class ReadyTimes {
 public:
  [[nodiscard]] int32_t latest_of(RegisterSet registers) const {
    int32_t time = 0;
    for (; registers != 0; registers &= registers - 1) {
      time = std::max(time, times_[std::countr_zero(registers)]);
    }
    return time;
  }
  void set(RegisterSet registers, int32_t time) {
    for (; registers != 0; registers &= registers - 1) {
      times_[std::countr_zero(registers)] = time;
    }
  }

 private:
  std::array<int32_t, 50> times_{};
};

// What an instruction asks of an out-of-order core, if it hits the first cache and is predicted well.
struct Operation {
  enum class Branch : uint8_t { kNone, kDirect, kConditional, kIndirect, kReturn };
  // What it has to do with lines that leave the caches for memory.
  enum class Traffic : uint8_t { kNone, kFlush, kWriteBack, kStreamingStore, kStoreFence, kFullFence };

  static Operation of(const ZydisDecodedInstruction& instruction, const ZydisDecodedOperand* operands);

  [[nodiscard]] bool is_fence() const { return traffic == Traffic::kStoreFence || traffic == Traffic::kFullFence; }

  static constexpr int32_t kLoadLatency = 4 * kWorkPerCycle;

  RegisterSet inputs = 0;
  RegisterSet address_inputs = 0;
  RegisterSet outputs = 0;
  int32_t issue = 0;    // The Work for which it keeps other instructions from starting.
  int32_t latency = 0;  // The Work from its inputs, loaded ones included, to its outputs.
  bool loads = false;
  bool stores = false;
  Branch branch = Branch::kNone;
  Traffic traffic = Traffic::kNone;
};

}  // namespace simclock::machine
