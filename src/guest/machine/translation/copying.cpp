// Emitter's part that copies the instructions inside a block.

#include <nmmintrin.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "guest/machine/pricing/block_price.h"
#include "guest/machine/translation/assembly.h"
#include "guest/machine/translation/operands.h"

namespace simclock::machine::translation {
namespace {

using Kind = GuestInstruction::Kind;

bool can_be_base(uint8_t number) { return number != kNoRegister && number % 8 != 4; }

void add_r10_to_gauge(CodeWriter& a) {
  a.rorx(r10, r10, 64 - Gauge::kWorkBit);
  a.lea(r11, x86::ptr(r11, r10));
}

}  // namespace

void Emitter::add_guard(TranslatedBlock& block, const BasicBlock& code) {
  if (block.mode == Mode::kLinked || block.mode == Mode::kLogged) {
    const auto kind = block.mode == Mode::kLinked ? Departure::Kind::kEdge : Departure::Kind::kArrival;
    add_door(block,
             {.target = block.offset,
              .site = here() + kJumpBytes,
              .pending = block.pending,
              .kind = kind,
              .given = block.given},
             false);
  }
  if (block.checks_itself) {
    add_self_check(block, code.range());
    return;
  }
  // The door's jump may cover no branch that could yet be aimed, and no store that could be in the middle of its fault.
  uint32_t safe_bytes = 0;
  for (const GuestInstruction& instruction : code.instructions) {
    if (instruction.kind != Kind::kPlain || instruction.operation.stores) {
      break;
    }
    safe_bytes += instruction.size;
  }
  if (safe_bytes < kJumpBytes) {
    assembler.nop(x86::dword_ptr(rax, rax, 0, 1));
  }
}

// A CRC, since that needs no flags, and one instruction for each word.
[[gnu::target("sse4.2")]] void Emitter::add_self_check(const TranslatedBlock& block, Range code) {
  CodeWriter& a = assembler;
  const bool borrows = (given_ & kR10Given) != 0;
  take_rcx();
  const auto restore = [&] {
    if (borrows) {
      a.mov(r10, at(meter.spare));
    }
  };
  const CodeAddress stale = translations_.cold_end;
  {
    const Elsewhere cold(translations_.cold_end);
    restore();
    add_departure({.target = block.offset, .pending = block.pending, .kind = Departure::Kind::kStale});
  }
  if (borrows) {
    a.mov(at(meter.spare), r10);
  }
  note_origin({.offset = block.offset, .pending = block.pending, .spare = borrows ? kR10 : kNoRegister});
  if (module_->is_displaced && kLowMemory.contains(code.start)) {
    load_displacement(kR10);
    a.lea(r10, x86::ptr(r10, static_cast<int32_t>(code.start)));
  } else {
    a.mov(r10, code.start);
  }
  a.mov(ecx, 0);
  // The pieces are aligned, in case the guest has turned on the alignment check.
  for (uint64_t start = code.start, size = 0; start < code.end; start += size) {
    size = std::min(uint64_t{1} << std::countr_zero(start | 8), std::bit_floor(code.end - start));
    a.crc32(size == 8 ? rcx : ecx.as<x86::Gp>(), x86::ptr(r10, static_cast<int32_t>(start - code.start), size));
  }
  uint32_t sum = 0;
  for (const uint8_t byte : ByteView{code.data(), code.size()}) {
    sum = _mm_crc32_u8(sum, byte);
  }
  a.mov(r10, -uint64_t{sum});
  CodeAddress way = 0;
  jump_unless_sum_is_zero(a, 0, stale, way);
  restore();
}

void Emitter::add_copy(const TranslatedBlock& block, const GuestInstruction& instruction, ByteView bytes,
                       uint8_t spare) {
  note_origin({.offset = static_cast<int32_t>(offset_of(instruction.address)),
               .pending = block.pending,
               .spare = spare,
               .is_copy = true});
  translations_.has_wide_code |= instruction.is_wide;
  assembler.put(bytes);
}

void Emitter::add_plain_copy(const TranslatedBlock& block, const GuestInstruction& instruction) {
  if (!may_be_low(instruction) || !add_redirected(block, instruction)) {
    add_copy(block, instruction, instruction.bytes());
  }
}

// With 32-bit addressing, a distance from translated code wraps round to low memory. That would also cut short
// a bit offset, or the second address of a `movdir64b`.
bool Emitter::add_copy_in_reach(const TranslatedBlock& block, const GuestInstruction& instruction) {
  constexpr uint8_t kNarrowAddresses = 0x67;
  const size_t size = instruction.size + 1;
  if (!module_->fixed_base || !kLowMemory.contains(instruction.target()) || is_low(instruction) ||
      instruction.reach != GuestInstruction::Reach::kNone || size > kLongestInstruction) {
    return false;
  }
  std::array<uint8_t, kLongestInstruction> code{kNarrowAddresses};
  std::ranges::copy(instruction.bytes(), &code[1]);
  const auto distance = static_cast<uint32_t>(instruction.target() - (here() + size));
  std::memcpy(&code[1 + instruction.modrm_at + 1], &distance, sizeof distance);
  add_copy(block, instruction, {code.data(), size});
  return true;
}

void Emitter::add_based_copy(const TranslatedBlock& block, const GuestInstruction& instruction, uint8_t base,
                             bool is_saved) {
  const int64_t target = offset_of(instruction.target());
  const int32_t displacement = fits_32_bits(target) ? static_cast<int32_t>(target) : instruction.distance;
  if (is_saved) {
    assembler.mov(at(meter.spare), x86::gpq(base));
  }
  if (is_low(instruction)) {
    return add_displaced_copy(block, instruction, base, is_saved);
  }
  if (base != kR10 || !r10_holds_base_ || target != displacement) {
    load_address(base, target - displacement);
  }
  const auto code = based_on(instruction, base, displacement);
  add_copy(block, instruction, {code.data(), code.size()}, is_saved ? base : kNoRegister);
}

void Emitter::add_instruction(const TranslatedBlock& block, const GuestInstruction& instruction) {
  if (instruction.kind != Kind::kIdle) {
    // The old value of what it overwrites can stay where it is.
    const bool needs_no_value = instruction.overwritten == kRcx || instruction.overwritten == kR10;
    give_back(instruction.registers & ~(needs_no_value ? 1 << instruction.overwritten : 0));
    add_checks(block, instruction);
    add_effect(block, instruction);
    checked_bases_ &= ~instruction.written_registers;
    if (instruction.overwritten == kRcx) {
      given_ &= ~kRcxSpilt;
    } else if (instruction.overwritten == kR10) {
      begin(given_ | kR10Given);
    }
    // After a single instruction, MeteredRun looks for itself.
    if (instruction.loads_stack_pointer && block.mode != Mode::kSingle) {
      add_stack_check(block, instruction);
    }
  }
  if (instruction.is_pause) {
    add_idling();
  }
  if (instruction.x87_site == GuestInstruction::X87Site::kSet) {
    assembler.mov(at(meter.x87_module), module_->number);
    assembler.mov(at(meter.x87_offset), static_cast<int32_t>(offset_of(instruction.address)));
  } else if (instruction.x87_site == GuestInstruction::X87Site::kCleared) {
    assembler.mov(at(meter.x87_module), Meter::kClearedX87Site);
  }
}

// A `pause` takes the same time whatever the thread's correction is, as a string's length does.
void Emitter::add_idling() {
  static_assert(std::has_single_bit<uint64_t>(kPriceOfAPause));
  CodeWriter& a = assembler;
  take_registers();
  begin(given_);
  a.mov(r10, at(meter.pauses));
  a.lea(r10, x86::ptr(r10, 1));
  a.mov(at(meter.pauses), r10);
  // A shift that leaves the flags alone.
  a.rorx(r10, at(meter.string_scale), Meter::kScaleBits - std::countr_zero<uint64_t>(kPriceOfAPause));
  a.mov(r10d, r10d);
  add_r10_to_gauge(a);
}

void Emitter::add_effect(const TranslatedBlock& block, const GuestInstruction& instruction) {
  if (instruction.kind == Kind::kString) {
    add_string(block, instruction);
  } else if (!instruction.is_rip_relative()) {
    add_plain_copy(block, instruction);
  } else if (add_copy_in_reach(block, instruction)) {
    return;
  } else if ((given_ & kR10Given) == 0 && instruction.prefix != GuestInstruction::Prefix::kForbidden) {
    add_based_copy(block, instruction, kR10, false);
  } else if (can_be_base(instruction.overwritten)) {
    // A fault must show the register as it was.
    add_based_copy(block, instruction, instruction.overwritten, !instruction.only_computes_address);
  } else {
    const uint8_t base = register_unused_by(instruction);
    add_based_copy(block, instruction, base, true);
    assembler.mov(x86::gpq(base), at(meter.spare));
  }
}

void Emitter::add_exit_for_long_string(const TranslatedBlock& block, const GuestInstruction& instruction) {
  CodeWriter& a = assembler;
  const CodeAddress exit = translations_.cold_end;
  {
    const Elsewhere cold(translations_.cold_end);
    a.mov(rcx, r10);
    add_departure(
        {.target = offset_of(instruction.address), .pending = block.pending, .kind = Departure::Kind::kLongString});
  }
  a.mov(r10, rcx);
  // A piece is run as a single instruction, and must not leave again.
  const bool shows_addresses = instruction.copied_bytes != 0 && block.mode != Mode::kSingle;
  a.mov(ecx,
        shows_addresses ? Meter::kStreamedBits - std::countr_zero(instruction.copied_bytes) : Meter::kPieceBits + 1);
  instruction.pointer.narrow ? a.shrx(ecx, r10d, ecx) : a.shrx(rcx, r10, rcx);
  a.jecxz(rcx, Imm(a.here() + kShortJumpBytes + kJumpBytes));
  a.jump(exit);
  a.mov(rcx, r10);
}

void Emitter::add_string(const TranslatedBlock& block, const GuestInstruction& instruction) {
  // The price of an element, in sixteenths.
  constexpr int kFractionBits = 4;
  constexpr uint64_t kElements = 1 << kFractionBits;
  static_assert(std::has_single_bit<uint64_t>(price_of_copied_string(kElements)) &&
                std::has_single_bit<uint64_t>(price_of_compared_string(kElements)));
  const uint64_t rate = instruction.copied_bytes != 0 ? price_of_copied_string(kElements) * instruction.copied_bytes
                                                      : price_of_compared_string(kElements);
  const int shift = std::countr_zero(rate) - kFractionBits;

  CodeWriter& a = assembler;
  take_registers();
  begin(given_);
  add_exit_for_long_string(block, instruction);
  a.mov(r10, rcx);
  add_plain_copy(block, instruction);
  spill_rcx(a);
  a.not_(rcx);
  a.lea(instruction.pointer.narrow ? r10d.as<x86::Gp>() : r10, x86::ptr(r10, rcx, 0, 1));
  a.mov(rcx, x86::rdx);
  a.mov(x86::rdx, at(meter.string_scale));
  a.mulx(x86::rdx, r10, r10, x86::rdx);
  a.mov(x86::rdx, rcx);
  a.mov(ecx, Meter::kScaleBits - shift);
  a.shrx(r10, r10, rcx);
  add_r10_to_gauge(a);
  restore_rcx(a);
}

}  // namespace simclock::machine::translation
