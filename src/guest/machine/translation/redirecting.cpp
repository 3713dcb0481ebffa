// Emitter's part for instructions that reach low memory, which may be displaced. See
// journal/decisions/machine/sharing-low-addresses.md.

#include <span>

#include "guest/machine/translation/assembly.h"
#include "guest/machine/translation/operands.h"

namespace simclock::machine::translation {
namespace {

using Pointer = GuestInstruction::Pointer;
using Code = boost::container::static_vector<uint8_t, kLongestInstruction>;

// With no more than this beside it, a base register alone tells whether the operand can be in low memory.
constexpr int32_t kSmallDisplacement = kLowMemory.start / 2;

// The one operand that names memory in the ordinary way, if there is one.
const ZydisDecodedOperand* named_memory(const Decoded& decoded) {
  const std::span operands(decoded.operands.data(), decoded.instruction.operand_count_visible);
  const auto found = std::ranges::find_if(operands, [](const ZydisDecodedOperand& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_MEMORY && operand.mem.type == ZYDIS_MEMOP_TYPE_MEM;
  });
  return found != operands.end() ? &*found : nullptr;
}

// The operand as it is once the scratch register has been added in.
Pointer with_scratch(Pointer pointer, uint8_t scratch) {
  if (pointer.base != kNoRegister && pointer.index == kNoRegister) {
    pointer.index = scratch;
    pointer.scale = 1;
  } else {
    pointer.base = scratch;
  }
  return pointer;
}

// Empty if there is no such instruction.
Code with_operand(const Decoded& decoded, const Pointer& pointer) {
  ZydisEncoderRequest request;
  if (!ZYAN_SUCCESS(ZydisEncoderDecodedInstructionToEncoderRequest(
          &decoded.instruction, decoded.operands.data(), decoded.instruction.operand_count_visible, &request))) {
    return {};
  }
  const auto name_of = [](uint8_t number) {
    return number == kNoRegister ? ZYDIS_REGISTER_NONE : static_cast<ZydisRegister>(ZYDIS_REGISTER_RAX + number);
  };
  auto& memory = std::ranges::find(request.operands, ZYDIS_OPERAND_TYPE_MEMORY, &ZydisEncoderOperand::type)->mem;
  memory.base = name_of(pointer.base);
  memory.index = name_of(pointer.index);
  memory.scale = pointer.index == kNoRegister ? 0 : pointer.scale;
  Code code(kLongestInstruction);
  ZyanUSize size = code.size();
  code.resize(ZYAN_SUCCESS(ZydisEncoderEncodeInstruction(&request, code.data(), &size)) ? size : 0);
  return code;
}

// No flags change, and there is no branch to mispredict where one instruction serves both a global and the heap.
void load_addend(CodeWriter& a, const x86::Gp& to, const x86::Gp& address) {
  a.rorx(to, address, std::countr_zero(kDisplaced.end));
  a.movzx(to.r32(), to.r16());
  a.mov(to, entry_of(Translations::lookups().addends, to));
}

// Any other faults if it does lead into low memory, which is then put in place.
bool can_be_displaced(const GuestInstruction& instruction) {
  return !instruction.pointer.narrow && !instruction.has_bit_offset;
}

}  // namespace

void Emitter::load_displacement(uint8_t number) {
  assembler.mov(x86::gpq(number), x86::ptr_abs(reinterpret_cast<uint64_t>(Translations::lookups().addends.data())));
  r10_holds_base_ &= number != kR10;
}

bool Emitter::is_low(const GuestInstruction& instruction) const {
  return module_->is_displaced && !instruction.only_computes_address && module_->fixed_base &&
         kLowMemory.contains(instruction.target()) && can_be_displaced(instruction) && instruction.pointer.segment == 0;
}

// Only a fault shows that an address in a register can be low. But a fixed-address program names its arrays outright.
bool Emitter::may_be_low(const GuestInstruction& instruction) const {
  const Range program = kLowMemory.within({base_, kLowMemory.end});
  return module_->is_displaced && can_be_displaced(instruction) &&
         (Translations::low_sites().may_contain(module_->site(offset_of(instruction.address))) ||
          (!program.empty() && program.contains(instruction.distance) &&
           (instruction.operation.loads || instruction.operation.stores)));
}

void Emitter::note_redirected(const TranslatedBlock& block, const GuestInstruction& instruction, uint8_t spare) {
  note_origin({.offset = static_cast<int32_t>(offset_of(instruction.address)),
               .pending = block.pending,
               .spare = spare,
               .is_redirected = true});
  translations_.has_wide_code |= instruction.is_wide;
}

Pointer Emitter::redirect(const Pointer& pointer, int32_t displacement, uint8_t number) {
  CodeWriter& a = assembler;
  const x86::Gp scratch = x86::gpq(number);
  const bool has_base = pointer.base != kNoRegister, has_index = pointer.index != kNoRegister;
  const auto add_base = [&] { a.lea(scratch, x86::ptr(x86::gpq(pointer.base), scratch)); };
  x86::Gp address = scratch;
  if (pointer.segment != 0) {
    pointer.segment == 'f' ? a.rdfsbase(scratch) : a.rdgsbase(scratch);
    if (has_base) {
      add_base();
    }
    a.lea(scratch, place_of({.base = number, .index = pointer.index, .scale = pointer.scale}, displacement));
  } else if (has_index || !has_base || displacement < -kSmallDisplacement || displacement > kSmallDisplacement) {
    a.lea(scratch, place_of(pointer, displacement));
  } else {
    address = x86::gpq(pointer.base);
  }
  load_addend(a, scratch, address);
  if (has_base && has_index) {
    add_base();
  }
  begin(given_);
  return with_scratch(pointer, number);
}

void Emitter::add_displaced_copy(const TranslatedBlock& block, const GuestInstruction& instruction, uint8_t base,
                                 bool is_saved) {
  note_redirected(block, instruction, is_saved ? base : kNoRegister);
  load_displacement(base);
  const Code code = based_on(instruction, base, static_cast<int32_t>(instruction.target()));
  assembler.put({code.data(), code.size()});
}

bool Emitter::add_redirected(const TranslatedBlock& block, const GuestInstruction& instruction) {
  const std::optional<Decoded> decoded = Decoded::from(instruction.bytes());
  if (!decoded) {
    return false;
  }
  if (decoded->instruction.meta.category == ZYDIS_CATEGORY_STRINGOP) {
    if ((decoded->instruction.attributes & (ZYDIS_ATTRIB_HAS_SEGMENT_FS | ZYDIS_ATTRIB_HAS_SEGMENT_GS)) != 0) {
      return false;
    }
    add_redirected_string(block, instruction);
    return true;
  }
  const ZydisDecodedOperand* operand = named_memory(*decoded);
  if (operand == nullptr || !fits_32_bits(operand->mem.disp.value)) {
    return false;
  }
  const Pointer pointer = Pointer::of(*operand);
  for (const uint8_t scratch : {kR10, register_unused_by(instruction)}) {
    const bool is_saved = scratch != kR10;
    const Code code =
        is_saved || (given_ & kR10Given) == 0 ? with_operand(*decoded, with_scratch(pointer, scratch)) : Code{};
    if (code.empty()) {
      continue;
    }
    note_redirected(block, instruction, is_saved ? scratch : kNoRegister);
    if (is_saved) {
      assembler.mov(at(meter.spare), x86::gpq(scratch));
    }
    redirect(pointer, static_cast<int32_t>(operand->mem.disp.value), scratch);
    assembler.put({code.data(), code.size()});
    if (is_saved) {
      assembler.mov(x86::gpq(scratch), at(meter.spare));
    }
    return true;
  }
  return false;
}

void Emitter::add_redirected_string(const TranslatedBlock& block, const GuestInstruction& instruction) {
  CodeWriter& a = assembler;
  const std::array pointers{x86::rsi, x86::rdi};
  note_redirected(block, instruction, kNoRegister);
  lane_->origins.back().has_moved_pointers = true;
  spill_rcx(a);
  for (size_t index = 0; index < pointers.size(); ++index) {
    load_addend(a, rcx, pointers[index]);
    a.mov(at(meter.added_to_pointers[index]), rcx);
    a.lea(pointers[index], x86::ptr(pointers[index], rcx));
  }
  restore_rcx(a);
  a.put(instruction.bytes());
  spill_rcx(a);
  for (size_t index = 0; index < pointers.size(); ++index) {
    a.mov(rcx, at(meter.added_to_pointers[index]));
    a.not_(rcx);
    a.lea(pointers[index], x86::ptr(pointers[index], rcx, 0, 1));
  }
  restore_rcx(a);
  begin(given_);
}

// Only a block that runs on into the next can be shorter than a jump.
void Emitter::leave_room_for_jump(const TranslatedBlock& block) {
  if (module_->is_displaced && here() - block.code < kJumpBytes && here() != block.code) {
    assembler.nop(x86::dword_ptr(rax, 1));
  }
}

void Emitter::forward(CodeAddress old_code, CodeAddress new_code) {
  const Elsewhere there(old_code);
  assembler.jump(new_code);
}

}  // namespace simclock::machine::translation
