#include "guest/machine/translation/emitter.h"

#include <utility>

#include "guest/machine/translation/assembly.h"

namespace simclock::machine::translation {

// One with no module may be made while another exists, since it writes only elsewhere.
Emitter::Emitter(Translations& translations, const Module* module, Lane* lane)
    : translations_(translations),
      module_(module),
      lane_(lane),
      base_(module != nullptr ? Translations::tables().bases[module->number].address : 0) {
  if (module_ != nullptr) {
    assembler.move_to(lane->end);
  }
}

Emitter::~Emitter() {
  if (module_ != nullptr) {
    lane_->end = here();
  }
}

CodeAddress Emitter::here() const { return assembler.here(); }

void Emitter::rewind(CodeAddress address) { assembler.move_to(address); }

void Emitter::prepare(uint8_t* writable_code) { assembler.prepare(writable_code); }

void Emitter::aim(CodeAddress site, CodeAddress target) { assembler.patch(site, target - site); }

void Emitter::add_routines() {
  CodeWriter& a = assembler;
  Routines& routines = translations_.routines;
  const Elsewhere hot(translations_.lanes[0].end);
  routines.leave = a.here();
  spill_rcx(a);
  routines.leave_with_rcx_spilt = a.here();
  leave(a);

  Translations::writable_returns().stops.fill(a.here());
  a.mov(x86::ptr(rsp, -8), r10);
  routines.leave_computed = a.here();
  a.mov(at(meter.departure), make_departure({.kind = Departure::Kind::kComputed, .may_stop = true}));
  leave(a);
  Translations::writable_lookups().stops.fill(routines.leave_computed);

  routines.leave_called = a.here();
  a.mov(at(meter.departure),
        make_departure({.pending = kGraceAtCalls, .kind = Departure::Kind::kComputedCall, .may_stop = true}));
  leave(a);

  add_logging_routines();

  routines.look_up_or_stop = a.here();
  add_stopping_lookup(Mode::kLinked);

  Translations::writable_returns().landings.fill(a.here());
  a.mov(x86::ptr(rsp, -8), r10);
  routines.look_up = a.here();
  a.jmp(landing_for_r10(a, kByJump));

  for (const Lookup lookup : {kByJump, kByCall}) {
    routines.miss[lookup] = a.here();
    add_miss_routine(lookup);
    Translations::writable_lookups().first[lookup].fill(routines.miss[lookup]);
    Translations::writable_lookups().second[lookup].fill(routines.miss[lookup]);
  }
}

// Promotes the second table's landing and tries it. If that is the one that has just failed, it leaves.
void Emitter::add_miss_routine(Lookup lookup) {
  CodeWriter& a = assembler;
  const Lookups& lookups = Translations::lookups();
  a.mov(at(meter.scratch), r10);
  a.mov(at(meter.spare), rax);
  hash_r10(a);
  a.rorx(x86::eax, ecx, 16);
  a.movzx(x86::eax, x86::ax);
  a.mov(x86::eax, entry_of(lookups.second[lookup], rax));
  index_first_table(a, lookup);
  a.mov(r10, reinterpret_cast<uint64_t>(Translations::writable_lookups().first[lookup].data()));
  a.lea(r10, x86::ptr(r10, rcx, std::countr_zero(sizeof(uint64_t))));
  a.mov(rcx, entry_of(lookups.first[lookup], rcx));
  a.mov(x86::ptr(r10), rax);
  a.mov(at(meter.landing), rax);
  a.not_(rcx);
  a.lea(rcx, x86::ptr(rax, rcx, 0, 1));
  a.mov(r10, at(meter.scratch));
  a.mov(rax, at(meter.spare));
  constexpr uint32_t kIndirectJumpBytes = 6;
  a.jecxz(rcx, Imm(a.here() + kShortJumpBytes + kIndirectJumpBytes));
  a.jmp(at(meter.landing));
  if (lookup == kByCall) {
    translations_.routines.first_call = a.here();
    a.mov(ecx, x86::ptr(rsp));
    a.mov(at(meter.missed_call), ecx);
    a.mov(rcx, at(meter.return_address));
    a.mov(x86::ptr(rsp), rcx);
  }
  a.mov(at(meter.departure),
        make_departure(lookup == kByCall ? Departure{.pending = kGraceAtCalls, .kind = Departure::Kind::kCallMiss}
                                         : Departure{.kind = Departure::Kind::kJumpMiss}));
  leave(a);
}

uint32_t Emitter::make_departure(Departure departure) {
  if (module_ != nullptr) {
    departure.module = module_->number;
  }
  auto number = static_cast<uint32_t>(translations_.departures.size());
  if (translations_.spare_departures.empty()) {
    translations_.departures.push_back(departure);
  } else {
    number = translations_.spare_departures.back();
    translations_.spare_departures.pop_back();
    // Rewriting code that has just run is slow.
    if (((std::exchange(translations_.departures[number], departure).given ^ departure.given) & kRcxSpilt) == 0) {
      return number;
    }
  }
  CodeAddress code = code_of(number);
  const Elsewhere there(code);
  assembler.mov(at(meter.departure), number);
  const Routines& routines = translations_.routines;
  assembler.jump((departure.given & kRcxSpilt) != 0 ? routines.leave_with_rcx_spilt : routines.leave);
  return number;
}

uint32_t Emitter::add_departure(Departure departure) {
  departure.site = here() + kJumpBytes;
  departure.given = given_;
  const uint32_t number = make_departure(departure);
  assembler.jump(code_of(number));
  return number;
}

uint32_t Emitter::add_conditional_departure(uint8_t condition, Departure departure) {
  departure.site = here() + kConditionalJumpBytes;
  departure.given = given_;
  const uint32_t number = make_departure(departure);
  assembler.jump_if(static_cast<x86::CondCode>(condition), code_of(number));
  return number;
}

// These have only a short form.
void Emitter::add_counter_jump(const GuestInstruction& jump, Departure taken, Departure onward) {
  give_back(1 << kRcx);
  assembler.put(jump.bytes().first(jump.size - 1));
  assembler.db(kJumpBytes);
  add_departure(onward);
  add_departure(taken);
}

void Emitter::add_door(TranslatedBlock& block, const Departure& departure, bool is_branch) {
  if (module_->is_changeable) {
    block.doors = translations_.make<Door>(departure, is_branch, block.doors);
    block.doors->departure.module = block.module;
  }
}

void Emitter::retire(TranslatedBlock& block) {
  if (std::exchange(block.retired, true)) {
    return;
  }
  translations_.modules[block.module]->blocks.erase(block);
  while (Door* door = block.doors) {
    const CodeAddress code = code_of(make_departure(door->departure));
    if (door->is_branch) {
      aim(door->departure.site, code);
    } else {
      CodeAddress start = door->departure.site - kJumpBytes;
      const Elsewhere there(start);
      assembler.jump(code);
    }
    block.doors = door->next;
    translations_.pool.deallocate(door, sizeof *door, alignof(Door));
  }
}

void Emitter::note_origin(FaultOrigin origin) {
  origin.code = here();
  origin.module = module_->number;
  origin.given = given_;
  origin.pending -= added_early_;
  if (!lane_->origins.empty()) {
    const FaultOrigin& last = lane_->origins.back();
    if (last.is_copy && origin.is_copy && last.module == origin.module && last.pending == origin.pending &&
        last.spare == origin.spare && last.given == origin.given &&
        origin.code - last.code == static_cast<uint32_t>(origin.offset - last.offset)) {
      return;
    }
  }
  lane_->origins.push_back(origin);
}

void Emitter::give_back(uint16_t registers) {
  CodeWriter& a = assembler;
  if ((registers >> kR10 & 1) != 0 && (given_ & kR10Given) == 0) {
    a.mov(r10, at(meter.r10));
    begin(given_ | kR10Given);
  }
  if ((registers >> kRcx & 1) != 0 && (given_ & kRcxSpilt) != 0) {
    restore_rcx(a);
    given_ &= ~kRcxSpilt;
  }
  const bool wants_r14 = (registers >> kR14 & 1) != 0;
  if ((registers >> kR11 & 1) != 0 && register_of_gauge() == kR11) {
    if (wants_r14) {
      a.mov(at(meter.gauge), r11);
    } else {
      a.mov(at(meter.r14), r14);
      a.mov(r14, r11);
    }
    a.mov(r11, at(meter.r11));
    given_ |= kR11Given | (wants_r14 ? kR14Given : 0);
  } else if (wants_r14 && register_of_gauge() == kR14) {
    a.mov(at(meter.gauge), r14);
    a.mov(r14, at(meter.r14));
    given_ |= kR14Given;
  }
}

std::optional<uint8_t> Emitter::register_of_gauge() const {
  return (given_ & kR14Given) != 0 ? std::nullopt : std::optional((given_ & kR11Given) != 0 ? kR14 : kR11);
}

void Emitter::take_registers() {
  CodeWriter& a = assembler;
  if ((given_ & kR10Given) != 0) {
    a.mov(at(meter.r10), r10);
  }
  if ((given_ & kR11Given) != 0) {
    a.mov(at(meter.r11), r11);
  }
  if (register_of_gauge() == kR14) {
    a.mov(r11, r14);
    a.mov(r14, at(meter.r14));
  } else if (!register_of_gauge()) {
    a.mov(r11, at(meter.gauge));
  }
  given_ &= kRcxSpilt;
}

void Emitter::take_rcx() {
  if ((given_ & kRcxSpilt) == 0) {
    spill_rcx(assembler);
    given_ |= kRcxSpilt;
  }
}

void Emitter::load_address(uint8_t number, int64_t offset) {
  CodeWriter& a = assembler;
  const x86::Gp to = x86::gpq(number);
  x86::Gp from = r10;
  if (module_->fixed_base) {
    const uint64_t address = base_ + offset;
    a.mov(address <= UINT32_MAX ? to.r32() : to, address);
  } else {
    if (!r10_holds_base_ || (offset == 0 && number != kR10)) {
      a.mov(from = to, at(Translations::tables().bases[module_->number].address));
    }
    for (int64_t rest = offset, step = 0; rest != 0; rest -= step, from = to) {
      step = std::clamp<int64_t>(rest, INT32_MIN, INT32_MAX);
      a.lea(to, x86::ptr(from, static_cast<int32_t>(step)));
    }
  }
  r10_holds_base_ = number == kR10 ? offset == 0 && (given_ & kR10Given) == 0 : r10_holds_base_;
}

void Emitter::add_pause(const GuestInstruction& instruction, uint32_t sighting) {
  add_departure({.target = offset_of(instruction.address), .sighting = sighting, .kind = Departure::Kind::kPause});
  begin(given_);
}

void Emitter::add_to_count(int32_t addend) {
  CodeWriter& a = assembler;
  if (addend == 0) {
    return;
  }
  if (const std::optional<uint8_t> gauge = register_of_gauge()) {
    a.lea(x86::gpq(*gauge), x86::ptr(x86::gpq(*gauge), step_of(addend)));
    return;
  }
  const x86::Gp scratch = (given_ & kRcxSpilt) != 0 ? rcx : r10;
  const bool borrows = scratch == r10 && (given_ & kR10Given) != 0;
  if (borrows) {
    a.mov(at(meter.r10), r10);
  }
  a.mov(scratch, at(meter.gauge));
  a.lea(scratch, x86::ptr(scratch, step_of(addend)));
  a.mov(at(meter.gauge), scratch);
  if (borrows) {
    a.mov(r10, at(meter.r10));
  }
  begin(given_);
}

void Emitter::add_budget_check(const TranslatedBlock& block) {
  CodeWriter& a = assembler;
  const bool borrows = (given_ & kRcxSpilt) == 0, r10_is_free = (given_ & kR10Given) == 0;
  const auto restore = [&] { r10_is_free ? void(a.mov(rcx, r10)) : restore_rcx(a); };
  CodeAddress stop = code_of(make_departure(
      {.target = block.offset, .frame = block.frame, .pending = block.pending, .given = given_, .may_stop = true}));
  if (borrows) {
    r10_is_free ? void(a.mov(r10, rcx)) : spill_rcx(a);
    const Elsewhere cold(translations_.cold_end);
    const CodeAddress departure = std::exchange(stop, here());
    restore();
    a.jump(departure);
  }
  const x86::Gp gauge = x86::gpq(register_of_gauge().value_or(kRcx));
  if (gauge == rcx) {
    a.mov(rcx, at(meter.gauge));
  }
  if (block.pending != 0) {
    a.lea(rcx, x86::ptr(gauge, step_of(block.pending)));
  }
  jump_if_used_up(a, block.pending != 0 ? rcx : gauge, stop);
  if (borrows) {
    restore();
  }
}

void Emitter::add_early_budget_check(const TranslatedBlock& block, const GuestInstruction& next, int32_t price) {
  if (next.flags == GuestInstruction::Flags::kReplacedUnlessItFaults) {
    add_instruction(block, next);
  }
  added_early_ = block.pending + price;
  const std::optional<uint8_t> gauge = register_of_gauge();
  gauge ? assembler.add(x86::gpq(*gauge), step_of(added_early_))
        : assembler.add(at(meter.gauge), step_of(added_early_));
  add_way_to_rest(block, static_cast<uint8_t>(x86::CondCode::kS), price);
}

void Emitter::add_way_to_rest(const TranslatedBlock& block, uint8_t condition, int32_t price) {
  add_conditional_departure(condition, {.target = block.offset,
                                        .frame = block.frame,
                                        .pending = -price,
                                        .kind = Departure::Kind::kEdge,
                                        .to_rest = true});
}

void Emitter::add_conditional_jump(uint8_t condition, const TranslatedBlock& to) {
  (to.given & kRcxSpilt) != 0 ? take_rcx() : give_back(1 << kRcx);
  add_to_count(-to.pending);
  assembler.j(static_cast<x86::CondCode>(condition), Imm(to.code));
}

void Emitter::add_edge(const Edge& edge, TranslatedBlock& to) {
  const bool follows = to.code == 0;
  if (follows) {
    to.pending = edge.may_stop || to.in_vdso || edge.pending > kMostPending ? 0 : edge.pending;
    to.given = given_;
  }
  if ((to.given & kRcxSpilt) != 0) {
    take_rcx();
  }
  add_to_count(edge.pending - to.pending);
  if (edge.may_stop) {
    add_budget_check(to);
  }
  if ((to.given & kRcxSpilt) == 0) {
    give_back(1 << kRcx);
  }
  if (!follows) {
    assembler.jmp(Imm(to.code));
  }
}

}  // namespace simclock::machine::translation
