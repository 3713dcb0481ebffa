#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "guest/machine/cpu/host_cpu.h"
#include "guest/machine/decoded.h"
#include "guest/machine/layout.h"

namespace simclock::machine::translation {

// Where the running space may load and store. Its host process also holds other guests and the worker, so the host
// would let a wild pointer through. Translated code therefore looks here first. See
// journal/decisions/machine/fencing-loads.md.
class alignas(kPageSize) Fence {
 public:
  static constexpr int kStepBits = 29;
  // A check may leave out a displacement that is less than this, since nothing lies so near to what is inside.
  static constexpr int32_t kSlack = kLowMemory.start;
  // Of the two loads that end a check. One of them faults if the address is outside.
  static constexpr uint32_t kLoadBytes = 16;

  // For the one that the calling process's translations use.
  static void put_round(Slot slot, Reach reach);
  [[nodiscard]] bool shuts_out(uint64_t address) const {
    return address < kUserAddressLimit && steps[address >> kStepBits] != 0;
  }
  // Translations do not check what lies near the stack pointer or the thread pointer.
  [[nodiscard]] bool can_trust(const Registers& registers) const {
    return !shuts_out(registers.rsp) && !shuts_out(registers.fs_base);
  }
  // For the instruction at `rip`. Nothing if it can do no harm, so that it may be run.
  [[nodiscard]] std::optional<CaughtSignal> fault_of(const Decoded& decoded, const Context& context) const;

  // 0 inside, and -1 outside. The last is for a pointer just past the worker's stack.
  std::array<int8_t, (kUserAddressLimit >> kStepBits) + 2> steps;

 private:
  void move_to(Slot slot, Reach reach);
  void mark(Range range, int8_t value);
  void mark(Slot slot, int8_t value);

  // It lies in memory that starts as zeros.
  uint64_t start_of_slot_;
  Reach reach_;
};

}  // namespace simclock::machine::translation
