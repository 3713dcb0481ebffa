#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "guest/machine/address_space.h"
#include "guest/machine/decoded.h"
#include "guest/machine/pricing/block_price.h"

namespace simclock::machine::translation {

inline constexpr uint64_t kStatusFlags = 0x8d5;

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
    kStoresX87Site,  // It stores the address of the last x87 instruction, which is that of a translation.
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

  // A long one is of three bytes or more: VEX, EVEX or XOP.
  enum class Prefix : uint8_t { kNone, kRex, kShortVex, kLong, kForbidden };

  // The register or memory that holds an indirect branch's target.
  struct Pointer {
    bool in_memory = false;
    bool narrow = false;  // Its address has 32 bits.
    uint8_t segment = 0;  // 0, or 'f' or 'g'.
    uint8_t base = kNoRegister;
    uint8_t index = kNoRegister;
    uint8_t scale = 1;
  };

  [[nodiscard]] uint64_t end() const { return address + size; }
  [[nodiscard]] ByteView bytes() const { return {code.data(), size}; }
  [[nodiscard]] bool ends_block() const { return kind >= Kind::kServed; }
  [[nodiscard]] bool is_rip_relative() const { return modrm_at != 0; }
  // Of a direct branch, or of a rip-relative operand.
  [[nodiscard]] uint64_t target() const { return end() + distance; }

  uint64_t address = 0;
  std::array<uint8_t, kLongestInstruction> code{};
  uint8_t size = 0;
  Kind kind = Kind::kPlain;
  uint8_t condition = 0;
  bool is_wide = false;  // It uses AVX-512's registers.
  Pointer pointer;
  int32_t distance = 0;  // Or a pointer's displacement, or the bytes that a return pops.
  uint16_t registers = 0;
  uint16_t flags_read = 0;
  uint16_t flags_set = 0;  // Whatever they were before, on every CPU.
  // For a string: the bytes in an element, or 0 if it compares.
  uint8_t copied_bytes = 0;
  // For a rip-relative operand: where its ModRM byte is, and the prefix that could extend a base register, or its
  // place.
  uint8_t modrm_at = 0;
  uint8_t prefix_at = 0;
  Prefix prefix = Prefix::kNone;
  bool only_computes_address = false;
  uint8_t overwritten = kNoRegister;  // A register that it wholly replaces, and does not read.
  Operation operation;
};

// The unit that is priced: from wherever a thread enters it up to its first branch, to the end of its page, or for
// kLongest instructions. So its extent follows from the guest's code alone.
struct BasicBlock {
  static constexpr size_t kLongest = BlockPrice::kLongest;

  // Why an address cannot be run.
  struct FetchFault {
    uint64_t address = 0;
    bool beyond_file = false;
  };

  // Returns false, and sets `fault`, if not even the first instruction can be fetched.
  bool decode(const AddressSpace& space, uint64_t address, size_t most = kLongest);

  [[nodiscard]] Range range() const { return {instructions.front().address, instructions.back().end()}; }
  // Whether it sets every status flag before it reads that flag. They are then free to use on the way in.
  [[nodiscard]] bool ignores_flags() const;

  boost::container::static_vector<GuestInstruction, kLongest> instructions;
  Work price = 0;
  // The vDSO costs no work and has no stopping points, so that a clock read can be repeated.
  bool in_vdso = false;
  FetchFault fault;
};

// Nothing if the bytes there are no instruction. They must have been fetched before.
std::optional<Decoded> decode_again(const AddressSpace& space, uint64_t address);

}  // namespace simclock::machine::translation
