#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>

#include "guest/machine/address_space.h"
#include "guest/machine/context.h"
#include "guest/machine/layout.h"

namespace simclock::machine {

// What stepping and translating need to know of an instruction. It holds at any address.
struct Instruction {
  using Code = std::array<uint8_t, kLongestInstruction>;

  enum class Kind : uint8_t {
    kUnknown,   // Or AVX-512, whose registers only a signal saves.
    kTrap,      // It always leaves the guest's code.
    kPopFlags,  // It could set the trap flag.
    kInPlace,   // It must run at its own address.
    kMovable,
    kJump,
    kConditionalJump,
    kCounterJump,  // `loop` and `jrcxz`.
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

  // Null if no code is there. The result is good until the next call.
  static const Instruction* at(const AddressSpace& space, uint64_t address);

  [[nodiscard]] bool is_branch() const { return kind >= Kind::kJump; }
  [[nodiscard]] bool is_direct() const { return target == &Registers::rip; }
  // For a movable one: the code that does at `to` what this does at `from`, if its operand is within reach of there.
  [[nodiscard]] std::optional<Code> moved(uint64_t from, uint64_t to) const;
  // For one that has such an operand: the code with this register in the place of rip.
  [[nodiscard]] Code based_on(uint8_t register_number) const;
  [[nodiscard]] bool condition_holds(uint64_t flags) const;

  Code code{};
  uint8_t size = 0;
  Kind kind = Kind::kUnknown;
  uint8_t weight = 1;  // How many it counts for.
  uint8_t condition = 0;
  uint8_t rip_relative_at = 0;  // Where in `code` such a displacement is, or 0.
  uint8_t spare_register = 0;   // If so, one that `based_on` may be given.
  bool overwrites_spare = false;
  bool is_pause = false;
  bool steps_in_place = false;  // A copy of it would show, or would be many steps.
  bool reads_unknown_memory = false;
  boost::container::static_vector<Operand, 2> memory;
  // A jump or call goes to what `memory` holds, or else to this register plus `distance`. A return pops `distance` too.
  Field target = nullptr;
  int64_t distance = 0;
};

bool is_code(const AddressSpace& space, uint64_t address);

}  // namespace simclock::machine
