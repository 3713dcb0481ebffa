#include "guest/machine/translation/fence.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "guest/machine/translation/assembly.h"
#include "guest/machine/translation/operands.h"

namespace simclock::machine::translation {
namespace {

constexpr uint64_t kStep = uint64_t{1} << Fence::kStepBits;

}  // namespace

void Fence::mark(Range range, int8_t value) {
  std::fill(&steps[range.start / kStep], &steps[(range.end - 1) / kStep] + 1, value);
}

void Fence::put_round(Slot slot, bool roams) {
  // A base register may point a little outside what it is used to reach.
  const Range inside{slot.user().start - kStep, slot.user().end + kStep};
  if (inside.start == inside_.start && roams == roams_) [[likely]] {
    return;
  }
  mark(inside_.empty() || roams_ ? kAllAddresses : inside_, -1);
  mark(kLowMemory, 0);
  mark(inside, 0);
  if (roams) {
    for (const Range side : slot.surroundings()) {
      mark(side, 0);
    }
  }
  inside_ = inside;
  roams_ = roams;
}

std::optional<uint64_t> Fence::stray_store(const Decoded& decoded, const Registers& registers) const {
  const ZydisDecodedOperand* target = decoded.stored_operand();
  const bool repeats = (decoded.instruction.attributes & (ZYDIS_ATTRIB_HAS_REP | ZYDIS_ATTRIB_HAS_REPNE)) != 0;
  if (target == nullptr || decoded.instruction.address_width == 32 || (repeats && registers.rcx == 0)) {
    return std::nullopt;
  }
  uint64_t address = MemoryPlace(decoded.instruction, *target).address(registers);
  if (target->visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN && target->mem.base == ZYDIS_REGISTER_RSP) {
    address -= target->size / 8;
  }
  if (const auto bits = word_of(decoded.bit_offset())) {
    address += (static_cast<int64_t>(registers.*bits) >> 6) * sizeof(uint64_t);
  }
  return shuts_out(address) ? std::optional(address) : std::nullopt;
}

// No flags change. The guest's store follows as it was, so it does not wait for this.
template <class LoadAddress>
void Emitter::add_fence(const GuestInstruction& instruction, FaultOrigin origin, LoadAddress load_address) {
  CodeWriter& a = assembler;
  const bool is_saved = (given_ & kR10Given) != 0;
  const uint8_t number = is_saved ? register_unused_by(instruction) : kR10;
  const x86::Gp scratch = x86::gpq(number);
  if (is_saved) {
    a.mov(at(meter.spare), scratch);
    origin.spare = number;
  }
  a.rorx(scratch, load_address(scratch), Fence::kStepBits);
  a.movzx(scratch.r32(), scratch.r16());
  const auto table = reinterpret_cast<uint64_t>(Translations::lookups().fence.steps.data());
  a.movsx(scratch, x86::byte_ptr(scratch, static_cast<int32_t>(table)));
  origin.is_fence = true;
  note_origin(origin);
  // Nothing lies just below the lookups.
  a.rex().mov(scratch.r8(), x86::byte_ptr(scratch, static_cast<int32_t>(kLookups.start)));
  ensure(here() - lane_->origins.back().code == Fence::kLoadBytes, "a check of a store has the wrong length");
  if (is_saved) {
    a.mov(scratch, at(meter.spare));
  }
  r10_holds_base_ = false;
}

void Emitter::add_store_check(const TranslatedBlock& block, const GuestInstruction& instruction) {
  CodeWriter& a = assembler;
  const GuestInstruction::Pointer& pointer = instruction.pointer;
  // A large displacement may be a fixed address, beside a register that is only a count and may be negative.
  const bool is_large = std::cmp_greater_equal(std::abs(int64_t{instruction.distance}), kLowMemory.start);
  const int32_t displacement = instruction.stores_at_distance && is_large ? instruction.distance : 0;
  const bool has_only_base = pointer.base != kNoRegister && pointer.index == kNoRegister && pointer.segment == 0 &&
                             instruction.bit_offset == kNoRegister && displacement == 0;
  if (has_only_base && (checked_bases_ >> pointer.base & 1) != 0) {
    return;
  }
  checked_bases_ |= has_only_base ? 1 << pointer.base : 0;
  const FaultOrigin origin{.offset = static_cast<int32_t>(offset_of(instruction.address)), .pending = block.pending};
  add_fence(instruction, origin, [&](const x86::Gp& scratch) -> x86::Gp {
    if (has_only_base) {
      return x86::gpq(pointer.base);
    }
    if (instruction.store == GuestInstruction::Store::kAtLongAddress) {
      a.mov(scratch, load<uint64_t>(instruction.bytes().last(sizeof(uint64_t)).data()));
    } else if (pointer.segment != 0) {
      pointer.segment == 'f' ? a.rdfsbase(scratch) : a.rdgsbase(scratch);
    } else if (instruction.bit_offset != kNoRegister) {
      a.rorx(scratch, x86::gpq(instruction.bit_offset), 3);  // The top bits are not looked at.
    } else {
      a.lea(scratch, place_of(pointer, displacement));
      return scratch;
    }
    if (displacement != 0) {
      a.lea(scratch, x86::ptr(scratch, displacement));
    }
    if (pointer.base != kNoRegister) {
      a.lea(scratch, x86::ptr(x86::gpq(pointer.base), scratch));
    }
    if (pointer.index != kNoRegister) {
      a.lea(scratch, x86::ptr(scratch, x86::gpq(pointer.index), std::countr_zero(pointer.scale)));
    }
    return scratch;
  });
}

void Emitter::add_stack_check(const TranslatedBlock& block, const GuestInstruction& instruction) {
  add_fence(
      instruction,
      {.offset = static_cast<int32_t>(offset_of(instruction.end())), .pending = block.pending, .follows_stack = true},
      [](const x86::Gp& /*scratch*/) { return x86::rsp; });
}

}  // namespace simclock::machine::translation
