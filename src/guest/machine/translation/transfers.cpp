// Emitter's part for calls, returns and indirect jumps.

#include <utility>

#include "guest/machine/translation/assembly.h"

namespace simclock::machine::translation {

// It goes on if r10 is this place of the module, in the space that is running.
CodeAddress Emitter::add_landing(Lookup lookup, const TranslatedBlock& block) {
  CodeWriter& a = assembler;
  begin(kNoneGiven);
  const CodeAddress miss = here();
  a.jump(translations_.routines.miss[lookup]);
  const CodeAddress landing = here();
  a.mov(rcx, at(Translations::tables().bases[module_->number].negated));
  jump_unless_sum_is_zero(a, r10, -block.offset, miss);
  restore_rcx(a);
  return landing;
}

// With the registers taken.
void Emitter::push_return_address(const GuestInstruction& call, int32_t pending, uint8_t scratch) {
  const bool is_short = module_->fixed_base && call.end() <= INT32_MAX;
  if (!is_short) {
    load_address(scratch, offset_of(call.end()));
  }
  note_origin(
      {.offset = static_cast<int32_t>(offset_of(call.address)), .pending = pending, .has_spilt_rcx = scratch == kRcx});
  is_short ? assembler.push(call.end()) : assembler.push(x86::gpq(scratch));

  // A large program has too many places to return to for their entries to stay in the cache.
  const auto& landings = Translations::tables().first[kByReturn];
  if (is_short) {
    assembler.prefetcht0(at(landings[call.end() % landings.size()]));
  } else {
    assembler.movzx(x86::gpd(scratch), x86::gpw(scratch));
    assembler.prefetcht0(entry_of(landings, x86::gpq(scratch)));
  }
}

void Emitter::add_call(const GuestInstruction& call, int32_t pending) {
  take_registers();
  push_return_address(call, pending, kR10);
}

void Emitter::add_call_edge(Edge edge, TranslatedBlock& to) {
  add_to_count(std::exchange(edge.pending, 0));
  if (to.call_entry != 0) {
    assembler.jmp(Imm(to.call_entry));
    return;
  }
  to.call_entry = here();
  add_edge(edge, to);
}

void Emitter::add_lookup(Lookup lookup, Mode mode, int32_t pending) {
  add_to_count(pending);
  if (mode == Mode::kLinked) {
    jump_to_landing(assembler, lookup);
  } else {
    assembler.jmp(Imm(translations_.routines.leave_computed[lookup]));
  }
}

void Emitter::check_target(const TranslatedBlock& block, const GuestInstruction& branch) {
  CodeWriter& a = assembler;
  note_origin({.offset = static_cast<int32_t>(offset_of(branch.address)),
               .pending = block.pending,
               .has_spilt_rcx = true,
               .checks_target = true});
  a.mov(x86::cl, std::bit_width(kUserAddressLimit));
  a.shrx(rcx, r10, rcx);
  a.bswap(rcx);
  a.mov(x86::cl, x86::ptr(rcx, static_cast<int32_t>(reinterpret_cast<uint64_t>(&meter))));
}

// Into r10, with the registers taken and rcx spilt.
void Emitter::load_pointer(const TranslatedBlock& block, const GuestInstruction& branch) {
  CodeWriter& a = assembler;
  GuestInstruction::Pointer pointer = branch.pointer;
  give_back(branch.registers);
  const uint8_t into = (given_ & kR10Given) == 0 ? kR10 : kRcx;
  if (!pointer.in_memory) {
    spill_rcx(a);
    a.mov(x86::gpq(into), x86::gpq(pointer.base));
  } else if (!redirects(branch) || !add_redirected(block, branch, into)) {
    spill_rcx(a);
    int32_t displacement = branch.distance;
    if (branch.is_rip_relative()) {
      const int64_t offset = offset_of(branch.target());
      displacement = fits_32_bits(offset) ? static_cast<int32_t>(offset) : 0;
      load_address(pointer.base = into, offset - displacement);
    }
    note_origin(
        {.offset = static_cast<int32_t>(offset_of(branch.address)), .pending = block.pending, .has_spilt_rcx = true});
    a.mov(x86::gpq(into), operand_for(pointer, displacement));
  }
  take_registers();
  begin(kNoneGiven);
  if (into != kR10) {
    a.mov(r10, rcx);
  }
  if (module_->is_faithful) {
    check_target(block, branch);
  }
}

void Emitter::add_indirect_jump(const TranslatedBlock& block, const GuestInstruction& jump, int32_t pending) {
  load_pointer(block, jump);
  add_lookup(kByJump, block.mode, pending);
}

void Emitter::add_far_jump(const Edge& edge) {
  take_registers();
  spill_rcx(assembler);
  load_address(kR10, edge.target);
  add_lookup(edge.may_stop ? kByJump : kByReturn, Mode::kLinked, edge.pending);
}

void Emitter::add_indirect_call(const TranslatedBlock& block, const GuestInstruction& call, int32_t pending) {
  load_pointer(block, call);
  push_return_address(call, pending, kRcx);
  add_lookup(kByCall, block.mode, pending);
}

void Emitter::add_return(const TranslatedBlock& block, const GuestInstruction& instruction, int32_t pending) {
  CodeWriter& a = assembler;
  take_registers();
  note_origin({.offset = static_cast<int32_t>(offset_of(instruction.address)), .pending = block.pending});
  if (module_->is_faithful) {
    a.mov(r10, x86::ptr(rsp));
    spill_rcx(a);
    check_target(block, instruction);
  }
  a.pop(r10);
  if (const int32_t popped = instruction.distance & 0xffff; popped != 0) {
    a.lea(rsp, x86::ptr(rsp, popped));
  }
  if (!module_->is_faithful) {
    spill_rcx(a);
  }
  add_lookup(kByReturn, block.mode, pending);
}

}  // namespace simclock::machine::translation
