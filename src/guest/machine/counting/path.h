#pragma once

#include <cstdint>
#include <vector>

#include "guest/machine/address_space.h"
#include "guest/machine/stepping/instruction.h"

namespace simclock::machine {

// The way that a thread will probably go from some address: through jumps and calls, and round loops.
struct Path {
  // No path weighs more.
  static constexpr int32_t kHeaviest = 96;

  struct Part {
    uint64_t address = 0;
    Instruction instruction;
    int32_t weight = 0;
    bool taken = false;  // The path goes on at this branch's target.
  };

  // It has no parts if the first instruction cannot be translated.
  static Path from(const AddressSpace& space, uint64_t address, size_t most_parts);

  std::vector<Part> parts;
  uint64_t end = 0;  // Where it goes on, unless its last part is an indirect branch.
  // Code that can change with no call, as a JIT compiler's can. If not empty, it holds all the parts.
  Range changeable;
};

// Whether the instruction is one that we put in place of a system call or `rdtsc`.
bool jumps_to_stub(Slot slot, uint64_t address, const Instruction& instruction);

}  // namespace simclock::machine
