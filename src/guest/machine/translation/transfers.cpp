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

// Unless r10 is this place of the module, in the space that is running; or if it `may_stop` and the budget is used up.
void jump_unless_at(CodeWriter& a, uint16_t module, int64_t offset, bool may_stop, CodeAddress miss, CodeAddress& way) {
  const x86::Mem negated = at(Translations::tables().bases[module].negated);
  // Turned left by one bit, the gauge makes this shift, or one more once it is used up. The sum undoes only this.
  constexpr uint32_t kShift = 2 * Gauge::kShift % 64;
  if (may_stop) {
    a.rorx(rcx, r11, 63);
    a.shrx(rcx, negated, rcx);
  } else {
    a.mov(rcx, negated);
  }
  jump_unless_sum_is_zero(a, static_cast<int32_t>(Tables::Base::kBias - offset), miss, way, may_stop ? kShift : 0);
}

}  // namespace

void Emitter::add_match(int64_t offset, CodeAddress miss, CodeAddress& way) {
  begin(kRcxSpilt);
  jump_unless_at(assembler, module_->number, offset, false, miss, way);
}

void Emitter::add_guess(uint16_t module, int64_t offset, Departure miss) {
  const uint32_t number = make_departure(miss);
  CodeAddress way = 0;
  jump_unless_at(assembler, module, offset, miss.may_stop, code_of(number), way);
  translations_.departures[number].site = way + kJumpBytes;
}

void Emitter::add_inlined_call(const Call& call) {
  CodeWriter& a = assembler;
  take_registers();
  note_origin({.offset = call.offset, .pending = call.pending + added_early_, .calls = true});
  if (added_early_ == 0) {
    constexpr int kScale = 2;
    a.lea(r10, x86::ptr(r11, step_of(call.pending - kGraceAtCalls)));
    a.shrx(r10, r10, r10);
    a.mov(r10d, x86::ptr_abs(Returns::kUnreadable.start - (Gauge::kUsedUp >> Gauge::kShift << kScale), r10, kScale));
    begin(given_);
  }
  if (module_->fixed_base && fits_32_bits(static_cast<int64_t>(base_) + call.return_offset)) {
    a.push(base_ + call.return_offset);
  } else {
    load_address(kR10, call.return_offset);
    a.push(r10);
  }
}

void Emitter::add_early_return_check(const TranslatedBlock& block, int32_t depth, int32_t price) {
  CodeWriter& a = assembler;
  const InlinedCall& call = translations_.inlined_calls[block.frame];
  const x86::Mem slot = x86::qword_ptr(rsp, depth);
  const int64_t fixed = static_cast<int64_t>(base_) + call.return_offset;
  const bool is_fixed = call.module == module_->number && module_->fixed_base && fits_32_bits(fixed);
  const bool borrows = !is_fixed && (given_ & kR10Given) != 0;
  if (borrows) {
    a.mov(at(meter.r10), r10);
  }
  if (!is_fixed) {
    a.mov(r10, at(Translations::tables().bases[call.module].negated));
    begin(given_ & ~kR10Given);
  }
  const CodeAddress start = here();
  note_origin({.looks_ahead = true});
  if (is_fixed) {
    a.cmp(slot, fixed);
  } else {
    a.add(r10, slot);
    a.cmp(r10, call.return_offset - Tables::Base::kBias);
  }
  lane_->origins.back().offset = static_cast<int32_t>(here() - start);
  add_way_to_rest(block, static_cast<uint8_t>(x86::CondCode::kNE), price);
}

void Emitter::add_inlined_return(const TranslatedBlock& block, const GuestInstruction& instruction, int32_t pending) {
  CodeWriter& a = assembler;
  const bool has_tested = added_early_ != 0;
  take_registers();
  if (!has_tested) {
    take_rcx();
    add_to_count(pending);
  }
  note_origin({.offset = static_cast<int32_t>(offset_of(instruction.address)),
               .pending = block.pending - pending,
               .pops = true});
  a.pop(r10);
  a.mov(x86::ptr(rsp, -8), r10);  // Any other return writes there, and that can fault or take a page.
  begin(given_);
  if (const InlinedCall& call = translations_.inlined_calls[block.frame]; !has_tested) {
    const CodeAddress miss = translations_.cold_end;
    {
      const Elsewhere cold(translations_.cold_end);
      a.mov(at(meter.left_frame), block.frame);
      a.mov(at(meter.last_branch), lane_->origins.back().code);
      a.jump(translations_.routines.look_up_or_stop);
    }
    CodeAddress way = 0;
    jump_unless_at(a, call.module, call.return_offset, true, miss, way);
  }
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
  a.mov(x86::ptr(rsp, -8), r10);
  add_match(offset, translations_.routines.look_up, lane_->way_to_look_up);
}

// The callee's entry puts r10 in the place of our return address.
void Emitter::add_call(const Call& call, CodeAddress entry) {
  CodeWriter& a = assembler;
  take_registers();
  take_rcx();
  add_to_count(call.pending - kGraceAtCalls);
  note_origin({.offset = call.offset, .pending = kGraceAtCalls, .calls = true});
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

void Emitter::load_pointer(const TranslatedBlock& block, const GuestInstruction& branch) {
  CodeWriter& a = assembler;
  const GuestInstruction::Pointer& pointer = branch.pointer;
  if ((branch.registers & (1 << kR10 | 1 << kR11)) == 0) {
    take_registers();
  }
  give_back(branch.registers);
  add_checks(block, branch);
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
  note_origin({.offset = static_cast<int32_t>(offset_of(branch.address)), .pending = block.pending});
  a.mov(at(meter.last_branch), lane_->origins.back().code);
}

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
  note_origin({.offset = call.offset, .pending = kGraceAtCalls, .calls = mode == Mode::kLinked});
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
  a.mov(at(meter.last_branch), lane_->origins.back().code);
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
