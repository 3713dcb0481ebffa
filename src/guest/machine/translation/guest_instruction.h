#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "guest/machine/layout.h"
#include "guest/machine/pricing/operation.h"

namespace simclock::machine::translation {

// General registers go by the CPU's numbers for them.
inline constexpr uint8_t kNoRegister = 0xff;

// What translating needs to know of one of a guest's instructions.
struct GuestInstruction {
  enum class Kind : uint8_t {
    kPlain,
    kIdle,    // It does nothing that a guest can see.
    kString,  // With a `rep` prefix.
    // The rest end a block.
    kServed,         // The worker carries it out.
    kStoresX87Site,  // It stores or loads the address of the last x87 instruction, which the CPU has wrong.
    kSyscall,
    kVdsoCall,  // The vDSO's two ways into the kernel.
    kVdsoClockRead,
    kJump,
    kConditionalJump,
    kCounterJump,  // `loop` and `jrcxz`.
    kCall,
    kIndirectJump,
    kIndirectCall,
    kReturn,
  };

  // What it does to the x87 unit's record of its last instruction.
  enum class X87Site : uint8_t { kKept, kSet, kCleared };

  // Whether it replaces every status flag and reads none, so that ours may be in them just before it.
  enum class Flags : uint8_t {
    kNeeded,
    kReplaced,
    kReplacedUnlessItFaults,  // It only compares with memory, so it may be run twice.
  };

  // What it does to the stack. One that is kKept touches no memory at all.
  enum class Stack : uint8_t { kUnknown, kKept, kPopsRegister, kRaisedByDistance };

  // What memory it can reach, besides what lies near its code or is pushed or popped. See Fence.
  enum class Reach : uint8_t { kNone, kAtPointer, kOther };

  // A long one is of three bytes or more: VEX, EVEX or XOP.
  enum class Prefix : uint8_t { kNone, kRex, kShortVex, kLong, kForbidden };

  // The register or memory that holds an indirect branch's target, or any other operand.
  struct Pointer {
    // It leaves `narrow` unset.
    static Pointer of(const ZydisDecodedOperand& operand);

    bool in_memory = false;
    bool narrow = false;  // Its address has 32 bits.
    uint8_t segment = 0;  // 0, or 'f' or 'g'.
    uint8_t base = kNoRegister;
    uint8_t index = kNoRegister;
    uint8_t scale = 1;
  };

  // Returns false if the bytes do not start with a whole instruction.
  bool decode(ByteView bytes, uint64_t at);

  [[nodiscard]] uint64_t end() const { return address + size; }
  [[nodiscard]] ByteView bytes() const { return {code.data(), size}; }
  [[nodiscard]] bool ends_block() const { return kind >= Kind::kServed; }
  [[nodiscard]] bool is_rip_relative() const { return modrm_at != 0; }
  // Of a direct branch, or of a rip-relative operand.
  [[nodiscard]] uint64_t target() const { return end() + distance; }
  // Nothing unless popping is all that it does to memory and the stack pointer.
  [[nodiscard]] std::optional<int32_t> popped_bytes() const;

  uint64_t address = 0;
  std::array<uint8_t, kLongestInstruction> code{};
  uint8_t size = 0;
  uint8_t head_size = 0;  // The bytes before any displacement or immediate.
  Kind kind = Kind::kPlain;
  uint8_t condition = 0;
  bool is_wide = false;  // It uses AVX-512's registers.
  Pointer pointer;
  int32_t distance = 0;  // Or a pointer's displacement, or the bytes that a return pops.
  uint16_t registers = 0;
  // For a string: the bytes in an element, or 0 if it compares.
  uint8_t copied_bytes = 0;
  // For a rip-relative operand: where its ModRM byte is, and the prefix that could extend a base register, or its
  // place.
  uint8_t modrm_at = 0;
  uint8_t prefix_at = 0;
  Prefix prefix = Prefix::kNone;
  bool only_computes_address = false;
  uint8_t overwritten = kNoRegister;  // A register that it wholly replaces, and does not read.
  bool is_free = false;  // A clock read that stops is repeated, and whether it stops depends on where a grant ends.
  X87Site x87_site = X87Site::kKept;
  bool is_pause = false;
  Flags flags = Flags::kNeeded;
  Stack stack = Stack::kUnknown;
  Reach reach = Reach::kNone;
  bool loads_stack_pointer = false;  // With more than a constant's difference.
  bool has_displacement = false;
  bool has_bit_offset = false;  // By which `bts` and its like may reach any distance from their operand.
  uint16_t written_registers = 0;
  Operation operation;
};

}  // namespace simclock::machine::translation
