// Emitter's part for instructions that reach low memory, which may be displaced.

#include <span>

#include "guest/machine/translation/assembly.h"

namespace simclock::machine::translation {
namespace {

using Pointer = GuestInstruction::Pointer;
using Code = boost::container::static_vector<uint8_t, kLongestInstruction>;

constexpr uint8_t kRsi = 6, kRdi = 7;

// The one operand that names memory in the ordinary way, if there is one.
const ZydisDecodedOperand* named_memory(const Decoded& decoded) {
  const std::span operands(decoded.operands.data(), decoded.instruction.operand_count_visible);
  const auto found = std::ranges::find_if(operands, [](const ZydisDecodedOperand& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_MEMORY && operand.mem.type == ZYDIS_MEMOP_TYPE_MEM;
  });
  // A pop moves the stack pointer before it works out the address.
  return found != operands.end() && decoded.instruction.mnemonic != ZYDIS_MNEMONIC_POP ? &*found : nullptr;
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
Code with_operand(const Decoded& decoded, const Pointer& pointer, int64_t displacement) {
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
  memory.displacement = displacement;
  Code code(kLongestInstruction);
  ZyanUSize size = code.size();
  code.resize(ZYAN_SUCCESS(ZydisEncoderEncodeInstruction(&request, code.data(), &size)) ? size : 0);
  return code;
}

// No flags change, and there is no branch to mispredict.
void load_addend(CodeWriter& a, const x86::Gp& to, const x86::Gp& address) {
  a.rorx(to, address, Redirection::kLowBits);
  a.movzx(to.r32(), to.r8());
  a.mov(to, entry_of(redirection.addends, to));
}

// Readies the scratch register for `with_scratch`.
void load_scratch(CodeWriter& a, const x86::Gp& scratch, const Pointer& pointer, int32_t displacement) {
  const bool has_base = pointer.base != kNoRegister, has_index = pointer.index != kNoRegister;
  const auto add_base = [&] { a.lea(scratch, x86::ptr(x86::gpq(pointer.base), scratch)); };
  if (pointer.segment != 0) {
    pointer.segment == 'f' ? a.rdfsbase(scratch) : a.rdgsbase(scratch);
    if (has_base) {
      add_base();
    }
    a.lea(scratch,
          operand_for({.base = static_cast<uint8_t>(scratch.id()), .index = pointer.index, .scale = pointer.scale},
                      displacement));
  } else if (has_index) {
    a.lea(scratch, operand_for(pointer, displacement));
  } else if (!has_base) {
    a.mov(scratch, at(redirection.addends[0]));
    return;
  }
  load_addend(a, scratch, pointer.segment == 0 && !has_index ? x86::gpq(pointer.base) : scratch);
  if (has_base && has_index) {
    add_base();
  }
}

}  // namespace

// Only a fault shows that an address in a register can be low.
bool Emitter::redirects(const GuestInstruction& instruction) const {
  return (displacement_.bytes != 0 && instruction.is_rip_relative() && kLowMemory.contains(instruction.target())) ||
         (!module_->low_sites.empty() && module_->low_sites.contains(offset_of(instruction.address)));
}

bool Emitter::add_redirected(const TranslatedBlock& block, const GuestInstruction& instruction, uint8_t load_into) {
  const std::optional<Decoded> decoded = Decoded::from(instruction.bytes());
  if (!decoded || instruction.pointer.narrow) {
    return false;
  }
  if (decoded->instruction.meta.category == ZYDIS_CATEGORY_STRINGOP) {
    return (decoded->instruction.attributes & (ZYDIS_ATTRIB_HAS_SEGMENT_FS | ZYDIS_ATTRIB_HAS_SEGMENT_GS)) == 0 &&
           (add_redirected_string(block, instruction), true);
  }
  const ZydisDecodedOperand* operand = named_memory(*decoded);
  if (operand == nullptr) {
    return false;
  }
  const Pointer pointer = Pointer::of(*operand);
  const int64_t displacement = instruction.is_rip_relative() ? instruction.target() : operand->mem.disp.value;
  // With no register, it is taken to be low.
  const bool is_constant = pointer.base == kNoRegister && pointer.index == kNoRegister && pointer.segment == 0;
  if (!fits_32_bits(displacement) || (is_constant && !kLowMemory.contains(displacement)) ||
      (instruction.is_rip_relative() && !module_->fixed_base)) {
    return false;
  }
  const bool copies = load_into == kNoRegister;
  for (const uint8_t scratch : {kR10, instruction.unused_register()}) {
    const Code code = copies ? with_operand(*decoded, with_scratch(pointer, scratch), displacement) : Code{};
    if ((scratch == kR10 && (given_ & kR10Given) != 0) || (copies && code.empty())) {
      continue;
    }
    CodeWriter& a = assembler;
    note_origin({.offset = static_cast<int32_t>(offset_of(instruction.address)),
                 .pending = block.pending,
                 .spare = scratch == kR10 ? kNoRegister : scratch,
                 .is_redirected = true});
    if (scratch != kR10) {
      a.mov(at(meter.spare), x86::gpq(scratch));
    }
    load_scratch(a, x86::gpq(scratch), pointer, static_cast<int32_t>(displacement));
    if (copies) {
      a.put({code.data(), code.size()});
    } else {
      spill_rcx(a);
      a.mov(x86::gpq(load_into), operand_for(with_scratch(pointer, scratch), static_cast<int32_t>(displacement)));
    }
    if (scratch != kR10) {
      a.mov(x86::gpq(scratch), at(meter.spare));
    }
    translations_.has_wide_code |= instruction.is_wide;
    begin(given_);
    return true;
  }
  return false;
}

void Emitter::add_redirected_string(const TranslatedBlock& block, const GuestInstruction& instruction) {
  CodeWriter& a = assembler;
  const std::array pointers{x86::gpq(kRsi), x86::gpq(kRdi)};
  note_origin({.offset = static_cast<int32_t>(offset_of(instruction.address)),
               .pending = block.pending,
               .is_redirected = true,
               .has_moved_pointers = true});
  spill_rcx(a);
  for (size_t index = 0; index < pointers.size(); ++index) {
    load_addend(a, rcx, pointers[index]);
    a.mov(at(redirection.added[index]), rcx);
    a.lea(pointers[index], x86::ptr(pointers[index], rcx));
  }
  restore_rcx(a);
  a.put(instruction.bytes());
  spill_rcx(a);
  for (size_t index = 0; index < pointers.size(); ++index) {
    a.mov(rcx, at(redirection.added[index]));
    a.not_(rcx);
    a.lea(pointers[index], x86::ptr(pointers[index], rcx, 0, 1));
  }
  restore_rcx(a);
}

void Emitter::leave_room_for_jump(const TranslatedBlock& block, const BasicBlock& code) {
  const auto reaches_memory = [](const GuestInstruction& each) {
    return each.operation.loads || each.operation.stores;
  };
  if (here() - block.code < kJumpBytes && std::ranges::any_of(code.instructions, reaches_memory)) {
    assembler.nop(x86::dword_ptr(rax, rax, 0, 1));
  }
}

void Emitter::replace_code(const TranslatedBlock& block, CodeAddress code) {
  CodeAddress start = block.code;
  const Elsewhere there(start);
  assembler.jump(code);
}

}  // namespace simclock::machine::translation
