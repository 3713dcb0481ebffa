#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "guest/machine/context.h"
#include "guest/machine/layout.h"

namespace simclock::machine {

// What stepping needs to know of an instruction. It holds at any address.
struct Instruction {
  using Code = std::array<uint8_t, kLongestInstruction>;

  enum class Kind : uint8_t {
    kUnsteppable,  // It is unknown or AVX-512, needs our help, or could show the trap flag.
    kInPlace,      // It must run at its own address.
    kMovable,
    kJump,
    kConditionalJump,
    kCall,
    kReturn,
  };

  // A word of Registers, or none.
  using Field = uint64_t Registers::*;

  struct Operand {
    Field segment = nullptr, base = nullptr, index = nullptr;
    int32_t displacement = 0;  // From the instruction's start if `base` is rip.
    uint8_t scale = 0;
    uint8_t size = 0;

    [[nodiscard]] Range place(const Registers& registers) const;
  };

  // The result is good until the next call.
  static const Instruction& from(const Code& code);

  [[nodiscard]] bool condition_holds(uint64_t flags) const;

  Code code{};
  uint8_t size = 0;
  Kind kind = Kind::kUnsteppable;
  uint8_t condition = 0;
  uint8_t rip_relative_at = 0;  // Where in `code` such a displacement is, or 0.
  bool reads_unknown_memory = false;
  boost::container::static_vector<Operand, 2> memory;
  // A jump or call goes to what `memory` holds, or else to this register plus `distance`.
  Field target = nullptr;
  int64_t distance = 0;
};

}  // namespace simclock::machine
