#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>

#include "guest/machine/address_space.h"
#include "guest/machine/decoded.h"
#include "guest/machine/layout.h"

namespace simclock::machine {

// What stepping needs to know of an instruction. It holds at any address.
struct Instruction {
  using Code = std::array<uint8_t, kLongestInstruction>;

  enum class Kind : uint8_t {
    kUnsteppable,  // It may leave the guest's code, or uses AVX-512, whose registers only a signal saves.
    kMovable,
    kJump,
    kConditionalJump,
    kCall,
    kReturn,
    kInterruptReturn,
  };

  struct Operand {
    MemoryPlace start;
    uint16_t size = 0;

    [[nodiscard]] Range place(const Registers& registers) const {
      return {start.address(registers), start.address(registers) + size};
    }
  };

  // Null if no code is there. The result is good until the next call.
  static const Instruction* at(const AddressSpace& space, uint64_t address);

  [[nodiscard]] bool is_branch() const { return kind >= Kind::kJump; }
  // For a movable one: the code that does at `to` what this does at `from`, if its operand is within reach of there.
  [[nodiscard]] std::optional<Code> moved(uint64_t from, uint64_t to) const;
  [[nodiscard]] bool condition_holds(uint64_t flags) const;

  Code code{};
  uint8_t size = 0;
  Kind kind = Kind::kUnsteppable;
  uint8_t condition = 0;
  uint8_t rip_relative_at = 0;  // Where in `code` such a displacement is, or 0.
  bool steps_in_place = false;  // A copy of it would show, or would be many steps.
  bool reads_unknown_memory = false;
  // It cannot fault, so it may be moved for good.
  bool is_harmless = false;
  boost::container::static_vector<Operand, 2> memory;
  Range stored_x87_site;  // Within `memory`, for `fnstenv` and `fnsave`.
  // A jump or call goes to what `memory` holds, or else to this register plus `distance`. A return pops `distance` too.
  uint64_t Registers::*target = nullptr;
  int64_t distance = 0;
};

bool is_code(const AddressSpace& space, uint64_t address);

}  // namespace simclock::machine
