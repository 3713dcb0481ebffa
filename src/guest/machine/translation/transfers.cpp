// Emitter's part for calls, returns and indirect jumps.

#include "guest/machine/translation/assembly.h"
#include "guest/machine/translation/operands.h"

namespace simclock::machine::translation {
namespace {

// The table lies beyond any displacement, but the index takes it there.
x86::Mem entry_of_returns(CodeWriter& a) {
  constexpr int kShift = std::countr_zero(sizeof(CodeAddress));
  index_by_gauge(a, rsp);
  return x86::ptr_abs(Returns::kAddress - (kIndexWithinBudget << kShift), rcx, kShift, sizeof(CodeAddress));
}

// Returns the end of the address that is stored, which is not yet known.
CodeAddress note_return(CodeWriter& a) {
  a.mov(entry_of_returns(a), 0);
  return a.here();
}

}  // namespace

// Goes on if r10 is this place of the module, in the space that is running.
void Emitter::add_match(int64_t offset, CodeAddress miss, CodeAddress& way) {
  CodeWriter& a = assembler;
  begin(kRcxSpilt);
  a.mov(rcx, at(Translations::tables().bases[module_->number].negated));
  jump_unless_sum_is_zero(a, static_cast<int32_t>(-offset), miss, way);
}

CodeAddress Emitter::add_landing(Lookup lookup, const TranslatedBlock& block) {
  CodeWriter& a = assembler;
  CodeAddress way = here();
  if (is_loop_quick()) {
    a.jump(translations_.routines.miss[lookup]);
  }
  const CodeAddress landing = here();
  add_match(block.offset, translations_.routines.miss[lookup], way);
  if (lookup == kByCall) {
    a.mov(rcx, at(meter.return_address));
    a.mov(x86::ptr(rsp), rcx);
  }
  return landing;
}

void Emitter::add_return_landing(int64_t offset, CodeAddress noted_at) {
  CodeWriter& a = assembler;
  a.patch(noted_at, here());
  add_match(offset, translations_.routines.return_miss, lane_->way_to_return_miss);
  a.mov(x86::ptr(rsp, -8), r10);
}

// The callee's entry puts r10 in the place of our return address.
void Emitter::add_call(const Call& call, CodeAddress entry) {
  CodeWriter& a = assembler;
  take_registers();
  take_rcx();
  add_to_count(call.pending - kGraceAtCalls);
  note_origin({.offset = call.offset, .pending = kGraceAtCalls, .notes_return = true});
  const CodeAddress noted_at = note_return(a);
  load_address(kR10, call.return_offset);
  const Departure callee{.target = call.target,
                         .site = here() + kJumpBytes,
                         .pending = kGraceAtCalls,
                         .kind = Departure::Kind::kCallee,
                         .given = kRcxSpilt};
  a.call(Imm(entry != 0 ? entry : code_of(make_departure(callee))));
  add_return_landing(call.return_offset, noted_at);
}

void Emitter::add_call_entry() {
  begin(kRcxSpilt);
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
  take_rcx();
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
  begin(kRcxSpilt);
  if (into != kR10) {
    a.mov(r10, rcx);
  }
}

// Goes on at r10, unless the budget is used up.
void Emitter::add_stopping_lookup(Mode mode) {
  CodeWriter& a = assembler;
  if (mode != Mode::kLinked) {
    a.jump(mode == Mode::kLogged ? translations_.routines.log_on_or_stop : translations_.routines.leave_computed);
    return;
  }
  index_by_gauge(a, r10);
  // `jmp [8 * ecx + displacement]`, in which the sum wraps round.
  constexpr std::array<uint8_t, 4> kJumpByNarrowIndex{0x67, 0xff, 0x24, 0xcd};
  const auto table = reinterpret_cast<uint64_t>(Translations::lookups().first[kByJump].data());
  a.put(kJumpByNarrowIndex);
  a.put(bytes_of(static_cast<uint32_t>(table - kIndexWithinBudget * sizeof(uint64_t))));
}

void Emitter::add_indirect_jump(const TranslatedBlock& block, const GuestInstruction& jump, int32_t pending) {
  load_pointer(block, jump);
  add_to_count(pending);
  add_stopping_lookup(block.mode);
}

void Emitter::add_far_jump(const Edge& edge) {
  CodeWriter& a = assembler;
  take_registers();
  take_rcx();
  load_address(kR10, edge.target);
  add_to_count(edge.pending);
  edge.may_stop ? add_stopping_lookup(Mode::kLinked) : void(a.jmp(landing_for_r10(a, kByJump)));
}

void Emitter::add_indirect_call(const TranslatedBlock& block, const GuestInstruction& call, int32_t pending) {
  load_pointer(block, call);
  const auto offset = static_cast<int32_t>(offset_of(call.address));
  add_call_to_r10({.offset = offset, .return_offset = offset + call.size, .pending = pending}, block.mode);
}

void Emitter::add_far_call(const Call& call, Mode mode) {
  take_registers();
  take_rcx();
  load_address(kR10, call.target);
  begin(kRcxSpilt);
  add_call_to_r10(call, mode);
}

void Emitter::add_call_to_r10(const Call& call, Mode mode) {
  CodeWriter& a = assembler;
  add_to_count(call.pending - kGraceAtCalls);
  load_address(kRcx, call.return_offset);
  note_origin({.offset = call.offset, .pending = kGraceAtCalls, .notes_return = mode == Mode::kLinked});
  if (mode != Mode::kLinked) {
    a.push(rcx);
    a.jump(mode == Mode::kLogged ? translations_.routines.log_call : translations_.routines.leave_called);
    return;
  }
  a.mov(at(meter.return_address), rcx);
  const CodeAddress noted_at = note_return(a);
  a.call(Imm(translations_.routines.first_call));
  add_return_landing(call.return_offset, noted_at);
}

void Emitter::note_callee(CodeAddress site, CodeAddress landing) {
  const CodeAddress target = site + load<uint32_t>(reinterpret_cast<const uint8_t*>(site - sizeof(uint32_t)));
  if (target == translations_.routines.first_call) {
    aim(site, landing);
  } else if (!Translations::kColdCode.contains(target)) {
    // Each has a jump of its own, for the CPU to predict.
    const Elsewhere cold(translations_.cold_end);
    aim(site, here());
    assembler.jmp(landing_for_r10(assembler, kByCall));
  }
}

// One that pops arguments looks its target up, since our own `ret` would have to overwrite the last of them.
void Emitter::add_return(const TranslatedBlock& block, const GuestInstruction& instruction, int32_t pending) {
  CodeWriter& a = assembler;
  const int32_t popped = instruction.distance & 0xffff;
  take_registers();
  take_rcx();
  add_to_count(pending);
  note_origin({.offset = static_cast<int32_t>(offset_of(instruction.address)),
               .pending = block.pending - pending,
               .pops = true});
  a.pop(r10);
  if (block.mode != Mode::kLinked || popped != 0) {
    a.push(r10);  // A stack that cannot be written faults in every mode alike.
    a.lea(rsp, x86::ptr(rsp, popped + 8));
    add_stopping_lookup(block.mode);
    return;
  }
  a.mov(ecx, entry_of_returns(a));
  a.push(rcx);
  a.ret();
}

}  // namespace simclock::machine::translation
