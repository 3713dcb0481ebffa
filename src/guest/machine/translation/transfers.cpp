// Emitter's part for calls, returns and indirect jumps.

#include "guest/machine/translation/assembly.h"
#include "guest/machine/translation/operands.h"

namespace simclock::machine::translation {
namespace {

// The entry for the stack pointer plus `offset`. The table lies beyond any displacement, so the index takes it there.
x86::Mem entry_of_returns(CodeWriter& a, const x86::Gp& scratch, int offset) {
  constexpr int kShift = std::countr_zero(sizeof(CodeAddress));
  const auto entry = reinterpret_cast<uint64_t>(Translations::tables().returns.data() + offset);
  a.mov(scratch.r32(), kTables.start >> kShift);
  a.mov(scratch.r16(), x86::sp);
  return x86::ptr_abs(entry - kTables.start, scratch, kShift, sizeof(CodeAddress));
}

// Returns the end of the address that is stored, which is not yet known.
CodeAddress note_return(CodeWriter& a, const x86::Gp& scratch) {
  a.mov(entry_of_returns(a, scratch, 0), 0);
  return a.here();
}

}  // namespace

// Goes on if r10 is this place of the module, in the space that is running.
void Emitter::add_match(int64_t offset, CodeAddress miss) {
  CodeWriter& a = assembler;
  begin(kNoneGiven);
  a.mov(rcx, at(Translations::tables().bases[module_->number].negated));
  jump_unless_sum_is_zero(a, r10, static_cast<int32_t>(-offset), miss);
}

void Emitter::add_landing(Lookup lookup, const TranslatedBlock& block) {
  CodeWriter& a = assembler;
  add_match(block.offset, translations_.routines.miss[lookup]);
  if (lookup == kByCall) {
    a.mov(rcx, at(meter.return_address));
    a.mov(x86::ptr(rsp), rcx);
  }
  restore_rcx(a);
}

void Emitter::add_return_landing(int64_t offset, CodeAddress noted_at) {
  CodeWriter& a = assembler;
  a.patch(noted_at, here());
  add_match(offset, translations_.routines.return_miss);
  a.mov(x86::ptr(rsp, -8), r10);
  restore_rcx(a);
}

// The callee's entry puts r10 in the place of our return address.
void Emitter::add_call(const Call& call, CodeAddress entry) {
  CodeWriter& a = assembler;
  take_registers();
  add_to_count(call.pending);
  const CodeAddress noted_at = note_return(a, r10);
  begin(kNoneGiven);
  load_address(kR10, call.return_offset);
  note_origin({.offset = call.offset});
  const Departure callee{
      .target = call.target, .site = here() + kJumpBytes, .kind = Departure::Kind::kCallee, .may_stop = true};
  a.call(Imm(entry != 0 ? entry : code_of(make_departure(callee))));
  add_return_landing(call.return_offset, noted_at);
}

void Emitter::add_call_entry() {
  begin(kNoneGiven);
  assembler.mov(x86::ptr(rsp), r10);
}

// Into r10, with the registers taken and rcx spilt.
void Emitter::load_pointer(const TranslatedBlock& block, const GuestInstruction& branch) {
  CodeWriter& a = assembler;
  const GuestInstruction::Pointer& pointer = branch.pointer;
  if ((branch.registers & (1 << kR10 | 1 << kR11)) == 0) {
    take_registers();
  }
  give_back(branch.registers);
  spill_rcx(a);
  const uint8_t into = (given_ & kR10Given) == 0 ? kR10 : kRcx;
  if (!pointer.in_memory) {
    a.mov(x86::gpq(into), x86::gpq(pointer.base));
  } else {
    GuestInstruction::Pointer place = pointer;
    int32_t displacement = branch.distance;
    const bool is_redirected =
        branch.is_rip_relative() ? is_low(branch) : may_be_low(branch) && (branch.registers >> into & 1) == 0;
    note_origin({.offset = static_cast<int32_t>(offset_of(branch.address)),
                 .pending = block.pending,
                 .has_spilt_rcx = true,
                 .is_redirected = is_redirected});
    if (branch.is_rip_relative() && is_redirected) {
      displacement = static_cast<int32_t>(branch.target());
      load_displacement(place.base = into);
    } else if (is_redirected) {
      place = redirect(pointer, displacement, into);
    } else if (branch.is_rip_relative()) {
      const int64_t offset = offset_of(branch.target());
      displacement = fits_32_bits(offset) ? static_cast<int32_t>(offset) : 0;
      load_address(place.base = into, offset - displacement);
    }
    a.mov(x86::gpq(into), place_of(place, displacement));
  }
  take_registers();
  begin(kNoneGiven);
  if (into != kR10) {
    a.mov(r10, rcx);
  }
}

void Emitter::add_indirect_jump(const TranslatedBlock& block, const GuestInstruction& jump, int32_t pending) {
  CodeWriter& a = assembler;
  load_pointer(block, jump);
  add_to_count(pending);
  block.mode == Mode::kLinked ? a.jmp(landing_for_r10(a, kByJump))
                              : a.jmp(Imm(translations_.routines.after_computed(block.mode)));
}

void Emitter::add_far_jump(const Edge& edge) {
  CodeWriter& a = assembler;
  take_registers();
  spill_rcx(a);
  load_address(kR10, edge.target);
  add_to_count(edge.pending);
  if (!edge.may_stop) {
    a.mov(at(meter.count_at_free_lookup), r11);
  }
  a.jmp(landing_for_r10(a, kByJump));
}

void Emitter::add_indirect_call(const TranslatedBlock& block, const GuestInstruction& call, int32_t pending) {
  load_pointer(block, call);
  const auto offset = static_cast<int32_t>(offset_of(call.address));
  add_call_to_r10({.offset = offset, .return_offset = offset + call.size, .pending = pending}, block.mode);
}

void Emitter::add_far_call(const Call& call, Mode mode) {
  take_registers();
  spill_rcx(assembler);
  load_address(kR10, call.target);
  begin(kNoneGiven);
  add_call_to_r10(call, mode);
}

void Emitter::add_call_to_r10(const Call& call, Mode mode) {
  CodeWriter& a = assembler;
  add_to_count(call.pending);
  load_address(kRcx, call.return_offset);
  note_origin({.offset = call.offset, .has_spilt_rcx = true});
  if (mode != Mode::kLinked) {
    a.push(rcx);
    a.jmp(Imm(translations_.routines.after_computed(mode)));
    return;
  }
  a.mov(at(meter.return_address), rcx);
  const CodeAddress noted_at = note_return(a, rcx);
  a.call(landing_for_r10(a, kByCall));
  add_return_landing(call.return_offset, noted_at);
}

// One that pops arguments looks its target up, since our own `ret` would have to overwrite the last of them.
void Emitter::add_return(const TranslatedBlock& block, const GuestInstruction& instruction, int32_t pending) {
  CodeWriter& a = assembler;
  const int32_t popped = instruction.distance & 0xffff;
  take_registers();
  spill_rcx(a);
  note_origin({.offset = static_cast<int32_t>(offset_of(instruction.address)),
               .pending = block.pending,
               .has_spilt_rcx = true});
  a.mov(r10, x86::ptr(rsp));
  if (block.mode != Mode::kLinked || popped != 0) {
    a.mov(x86::ptr(rsp), r10);  // A stack that cannot be written faults in every mode alike.
    a.lea(rsp, x86::ptr(rsp, popped + 8));
    add_to_count(pending);
    a.jmp(Imm(block.mode == Mode::kLinked ? translations_.routines.look_up
                                          : translations_.routines.after_computed(block.mode)));
    return;
  }
  a.mov(ecx, entry_of_returns(a, rcx, 8));
  a.mov(x86::ptr(rsp), rcx);
  add_to_count(pending);
  a.ret();
}

}  // namespace simclock::machine::translation
