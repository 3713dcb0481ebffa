#include "guest/machine/translation/emitter.h"

#include <asmjit/x86.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/error.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/pricing/block_price.h"

namespace simclock::machine::translation {
namespace {

namespace x86 = asmjit::x86;
using asmjit::Imm;
using x86::ecx;
using x86::r11;
using x86::r11d;
using x86::rax;
using x86::rcx;
using x86::rsp;
using Kind = GuestInstruction::Kind;

constexpr uint8_t kRcx = 1, kR11 = 11;
constexpr uint32_t kJumpBytes = 5, kConditionalJumpBytes = 6, kShortJumpBytes = 2;

// One assembler spans all translated code, and writes straight into it.
class Assembler : public x86::Assembler, asmjit::ErrorHandler {
 public:
  Assembler() {
    holder_.init(asmjit::Environment::host(), kTranslationSpace.start);
    holder_.setErrorHandler(this);
    holder_.textSection()->buffer() = {kTranslationSpace.data(), kTranslationSpace.size(), kTranslationSpace.size(),
                                       asmjit::CodeBufferFlags::kIsExternal | asmjit::CodeBufferFlags::kIsFixed};
    holder_.attach(this);
  }

  [[nodiscard]] HostAddress here() const { return kTranslationSpace.start + offset(); }
  void move_to(HostAddress address) { _bufferPtr = reinterpret_cast<uint8_t*>(uint64_t{address}); }
  void put(ByteView bytes) { _bufferPtr = std::copy(bytes.begin(), bytes.end(), _bufferPtr); }
  // Each of these has a 32-bit distance, so that it can be aimed elsewhere.
  void jump(HostAddress target) { long_().jmp(Imm(target)); }
  void jump_if(x86::CondCode condition, HostAddress target) { long_().j(condition, Imm(target)); }

 private:
  void handleError(asmjit::Error, const char* message, BaseEmitter*) override {
    fatal(std::string("a translation could not be assembled: ") + message);
  }

  asmjit::CodeHolder holder_;
};

Assembler& assembler() {
  static union Lasting {
    Lasting() : value() {}
    ~Lasting() {}
    Assembler value;
  } lasting;
  return lasting.value;
}

// Recent CPUs forward a store to a load in one cycle if they are rip-relative, and in seven if they are absolute.
template <class T>
x86::Mem at(const T& variable) {
  return x86::ptr_rel(reinterpret_cast<uint64_t>(&variable), sizeof variable);
}

template <class T, size_t size>
x86::Mem entry_of(const std::array<T, size>& table, const x86::Gp& index, int skipped = 0) {
  return x86::ptr_abs(reinterpret_cast<uint64_t>(table.data() + skipped), index, std::countr_zero(sizeof(T)),
                      sizeof(T));
}

bool fits_32_bits(int64_t value) { return value == static_cast<int32_t>(value); }

void spill(Assembler& a) {
  a.mov(at(simclock_switch.guest_rcx), rcx);
  a.mov(at(simclock_switch.guest_r11), r11);
}

void unspill(Assembler& a) {
  a.mov(rcx, at(simclock_switch.guest_rcx));
  a.mov(r11, at(simclock_switch.guest_r11));
}

// Leaves the flags alone, and the count in the register.
void add_to_count(Assembler& a, const x86::Gp& scratch, int32_t addend) {
  a.mov(scratch, at(meter.count));
  if (addend != 0) {
    a.lea(scratch, x86::ptr(scratch, addend));
    a.mov(at(meter.count), scratch);
  }
}

// Sets the sign flag by the count.
void add_to_count(Assembler& a, int32_t addend) {
  addend != 0 ? a.add(at(meter.count), addend) : a.cmp(at(meter.count), 0);
}

// Unlike other arithmetic, crc32 leaves the flags alone.
void hash_r11(Assembler& a) {
  a.mov(ecx, at(Translations::tables().seed));
  a.crc32(ecx, r11d);
}

x86::Mem landing_for_r11(Assembler& a, Lookup lookup) {
  hash_r11(a);
  a.movzx(ecx, x86::cx);
  return entry_of(Translations::tables().first[lookup], rcx);
}

void skip_jump_if_rcx_is_zero(Assembler& a, HostAddress target) {
  a.jecxz(rcx, Imm(a.here() + kShortJumpBytes + kJumpBytes));
  a.jump(target);
}

// Returns the end of the address that is stored, which is not yet known.
HostAddress note_return(Assembler& a, const x86::Gp& scratch) {
  a.movzx(scratch.r32(), x86::sp);
  a.mov(entry_of(Translations::tables().returns, scratch), 0);
  return a.here();
}

bool can_be_base(uint8_t number) { return number != kNoRegister && number % 8 != 4; }

// Of the registers that need no prefix, the one that the block leaves alone for longest.
uint8_t choose_base(std::span<const GuestInstruction> rest) {
  uint16_t free = 0b1110'1111 & ~rest.front().registers;
  for (const GuestInstruction& later : rest.subspan(1)) {
    if ((free & ~later.registers) == 0) {
      break;
    }
    free &= ~later.registers;
  }
  return std::bit_width(free) - 1;
}

}  // namespace

// While one exists, code is written from `cursor` on.
class Emitter::Elsewhere {
 public:
  explicit Elsewhere(HostAddress& cursor) : cursor_(cursor), outer_(assembler().here()) { assembler().move_to(cursor); }
  Elsewhere(const Elsewhere&) = delete;
  ~Elsewhere() {
    cursor_ = assembler().here();
    assembler().move_to(outer_);
  }

 private:
  HostAddress& cursor_;
  HostAddress outer_;
};

// One with no module may be made while another exists, since it writes only elsewhere.
Emitter::Emitter(Translations& translations, const Module* module)
    : translations_(translations),
      module_(module),
      base_(module != nullptr ? Translations::tables().bases[module->number].address : 0) {
  if (module_ != nullptr) {
    assembler().move_to(translations.hot_end);
  }
}

Emitter::~Emitter() {
  if (module_ != nullptr) {
    translations_.hot_end = here();
  }
}

HostAddress Emitter::here() const { return assembler().here(); }

void Emitter::rewind(HostAddress address) { assembler().move_to(address); }

void Emitter::aim(HostAddress site, HostAddress target) {
  const auto distance = static_cast<int32_t>(target - site);
  std::memcpy(reinterpret_cast<void*>(site - sizeof distance), &distance, sizeof distance);
}

void Emitter::add_routines() {
  Assembler& a = assembler();
  Routines& routines = translations_.routines;
  Tables& tables = Translations::tables();
  const Elsewhere hot(translations_.hot_end);
  routines.leave = a.here();
  spill(a);
  a.jmp(Imm(simclock_intact_entry));

  routines.leave_computed = a.here();
  a.mov(at(meter.target), r11);
  a.mov(at(meter.departure), make_departure({.kind = Departure::Kind::kComputed, .may_stop = true}));
  a.jmp(Imm(simclock_intact_entry));

  routines.return_miss = a.here();
  a.mov(x86::ptr(rsp, -8), r11);
  a.mov(rcx, at(meter.count));
  a.mov(at(meter.count_at_free_lookup), rcx);
  routines.look_up = a.here();
  a.jmp(landing_for_r11(a, kByJump));

  tables.returns.fill(routines.return_miss);
  for (const Lookup lookup : {kByJump, kByCall}) {
    routines.miss[lookup] = a.here();
    add_miss_routine(lookup);
    tables.first[lookup].fill(routines.miss[lookup]);
    tables.second[lookup].fill(routines.miss[lookup]);
  }
}

// Promotes the second table's landing and tries it. If that is the one that has just failed, it leaves.
void Emitter::add_miss_routine(Lookup lookup) {
  Assembler& a = assembler();
  const Tables& tables = Translations::tables();
  a.mov(at(meter.target), r11);
  a.mov(at(meter.spare), rax);
  hash_r11(a);
  a.rorx(x86::eax, ecx, 16);
  a.movzx(x86::eax, x86::ax);
  a.mov(x86::eax, entry_of(tables.second[lookup], rax));
  a.movzx(ecx, x86::cx);
  a.mov(r11, entry_of(tables.first[lookup], rcx));
  a.mov(entry_of(tables.first[lookup], rcx), rax);
  a.mov(at(meter.scratch), rax);
  a.not_(r11);
  a.lea(rcx, x86::ptr(rax, r11, 0, 1));
  a.mov(r11, at(meter.target));
  a.mov(rax, at(meter.spare));
  constexpr uint32_t kIndirectJumpBytes = 6;
  a.jecxz(rcx, Imm(a.here() + kShortJumpBytes + kIndirectJumpBytes));
  a.jmp(at(meter.scratch));
  if (lookup == kByCall) {
    a.mov(rcx, at(meter.return_address));
    a.mov(x86::ptr(rsp), rcx);
  }
  const auto kind = lookup == kByCall ? Departure::Kind::kCallMiss : Departure::Kind::kJumpMiss;
  a.mov(at(meter.departure), make_departure({.kind = kind, .may_stop = true}));
  a.jmp(Imm(simclock_intact_entry));
}

uint32_t Emitter::make_departure(Departure departure) {
  if (module_ != nullptr) {
    departure.module = module_->number;
  }
  if (!translations_.spare_departures.empty()) {
    const uint32_t number = translations_.spare_departures.back();
    translations_.spare_departures.pop_back();
    translations_.departures[number] = departure;
    return number;
  }
  const auto number = static_cast<uint32_t>(translations_.departures.size());
  translations_.departures.push_back(departure);
  HostAddress code = code_of(number);
  const Elsewhere there(code);
  assembler().mov(at(meter.departure), number);
  assembler().jump(translations_.routines.leave);
  return number;
}

uint32_t Emitter::add_departure(Departure departure) {
  departure.site = here() + kJumpBytes;
  const uint32_t number = make_departure(departure);
  assembler().jump(code_of(number));
  return number;
}

uint32_t Emitter::add_conditional_departure(uint8_t condition, Departure departure) {
  departure.site = here() + kConditionalJumpBytes;
  const uint32_t number = make_departure(departure);
  assembler().jump_if(static_cast<x86::CondCode>(condition), code_of(number));
  return number;
}

// These have only a short form.
void Emitter::add_counter_jump(const GuestInstruction& jump, Departure taken, Departure onward) {
  assembler().put(jump.bytes().first(jump.size - 1));
  assembler().db(kJumpBytes);
  add_departure(onward);
  add_departure(taken);
}

void Emitter::add_door(Block& block, const Departure& departure, bool is_branch) {
  if (module_->is_changeable) {
    block.doors = translations_.make<Door>(departure, is_branch, block.doors);
    block.doors->departure.module = block.module;
  }
}

void Emitter::retire(Block& block) {
  if (std::exchange(block.retired, true)) {
    return;
  }
  translations_.modules[block.module]->blocks.erase(Module::key(block.offset, block.mode));
  while (Door* door = block.doors) {
    const HostAddress code = code_of(make_departure(door->departure));
    if (door->is_branch) {
      aim(door->departure.site, code);
    } else {
      HostAddress start = door->departure.site - kJumpBytes;
      const Elsewhere there(start);
      assembler().jump(code);
    }
    block.doors = door->next;
    translations_.pool.deallocate(door, sizeof *door, alignof(Door));
  }
}

void Emitter::note_origin(Origin origin) {
  origin.code = here();
  origin.module = module_->number;
  if (!translations_.origins.empty()) {
    const Origin& last = translations_.origins.back();
    if (last.is_copy && origin.is_copy && last.module == origin.module && last.pending == origin.pending &&
        last.spare == origin.spare && origin.code - last.code == static_cast<uint32_t>(origin.offset - last.offset)) {
      return;
    }
  }
  translations_.origins.push_back(origin);
}

void Emitter::add_guard(Block& block, const BasicBlock& code) {
  if (block.mode == Mode::kLinked) {
    add_door(
        block,
        {.target = block.offset, .site = here() + kJumpBytes, .pending = block.pending, .kind = Departure::Kind::kEdge},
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
    assembler().nop(x86::dword_ptr(rax, rax, 0, 1));
  }
}

void Emitter::add_self_check(const Block& block, Range code) {
  Assembler& a = assembler();
  const HostAddress stale = translations_.cold_end;
  {
    const Elsewhere cold(translations_.cold_end);
    unspill(a);
    add_departure({.target = block.offset, .pending = block.pending, .kind = Departure::Kind::kStale});
  }
  spill(a);
  note_origin({.offset = block.offset, .pending = block.pending, .spilt = true});
  // The pieces are aligned, in case the guest has turned on the alignment check.
  for (uint64_t size = 0; !code.empty(); code.start += size) {
    size = std::min(uint64_t{1} << std::countr_zero(code.start | 8), std::bit_floor(code.size()));
    uint64_t bytes = 0;
    std::memcpy(&bytes, code.data(), size);
    a.mov(r11, code.start);
    const x86::Mem piece = x86::ptr(r11, 0, size);
    size < 4 ? a.movzx(r11d, piece) : a.mov(size == 4 ? r11d.as<x86::Gp>() : r11, piece);
    a.mov(rcx, -bytes);
    a.lea(rcx, x86::ptr(rcx, r11));
    skip_jump_if_rcx_is_zero(a, stale);
  }
  unspill(a);
}

void Emitter::load_base(uint8_t number) {
  if (module_->fixed_base) {
    load_address(number, 0);
  } else {
    assembler().mov(x86::gpq(number), at(Translations::tables().bases[module_->number].address));
  }
}

void Emitter::load_address(uint8_t number, int64_t offset) {
  const x86::Gp to = x86::gpq(number);
  if (module_->fixed_base) {
    const uint64_t address = base_ + offset;
    assembler().mov(address <= UINT32_MAX ? to.r32() : to, address);
    return;
  }
  load_base(number);
  for (int64_t step = 0; offset != 0; offset -= step) {
    step = std::clamp<int64_t>(offset, INT32_MIN, INT32_MAX);
    assembler().lea(to, x86::ptr(to, static_cast<int32_t>(step)));
  }
}

void Emitter::add_copy(const Block& block, const GuestInstruction& instruction, ByteView bytes, uint8_t spare) {
  note_origin({.offset = static_cast<int32_t>(offset_of(instruction.address)),
               .pending = block.pending,
               .spare = spare,
               .is_copy = true});
  translations_.has_wide_code |= instruction.is_wide;
  assembler().put(bytes);
}

bool Emitter::add_copy_in_reach(const Block& block, const GuestInstruction& instruction) {
  const auto distance = static_cast<int64_t>(instruction.target() - (here() + instruction.size));
  if (!module_->fixed_base || !fits_32_bits(distance)) {
    return false;
  }
  auto code = instruction.code;
  std::memcpy(&code[instruction.modrm_at + 1], &distance, sizeof(int32_t));
  add_copy(block, instruction, {code.data(), instruction.size});
  return true;
}

// The register holds the module's base, and takes the place of rip.
void Emitter::add_based_copy(const Block& block, const GuestInstruction& instruction, uint8_t base, bool is_saved) {
  constexpr uint8_t kRegisterField = 0x38, kLongDisplacement = 0x80;
  int64_t displacement = offset_of(instruction.target());
  if (!fits_32_bits(displacement)) {
    load_address(base, offset_of(instruction.end()));
    displacement = instruction.distance;
  }
  auto code = instruction.code;
  code[instruction.modrm_at] = (code[instruction.modrm_at] & kRegisterField) | kLongDisplacement | base % 8;
  code[instruction.extension_at] &= ~instruction.extension_bit;
  code[instruction.extension_at] |= (base >= 8) != instruction.extension_is_inverted ? instruction.extension_bit : 0;
  std::memcpy(&code[instruction.modrm_at + 1], &displacement, sizeof(int32_t));
  add_copy(block, instruction, {code.data(), instruction.size}, is_saved ? base : kNoRegister);
}

void Emitter::add_body(const Block& block, const BasicBlock& code) {
  Assembler& a = assembler();
  const std::span<const GuestInstruction> body(
      code.instructions.data(), code.instructions.size() - (code.instructions.back().ends_block() ? 1 : 0));
  // A register that holds the module's base. It is kept for as long as that saves loading it again.
  uint8_t base = kNoRegister;
  const auto serves = [&](const GuestInstruction& instruction) {
    return instruction.kind != Kind::kString && (instruction.registers >> base & 1) == 0 &&
           (!instruction.is_rip_relative() || fits_32_bits(offset_of(instruction.target())));
  };
  const auto wants_base = [](const GuestInstruction& instruction) {
    return instruction.kind == Kind::kPlain && instruction.is_rip_relative();
  };
  for (size_t index = 0; index < body.size(); ++index) {
    const GuestInstruction& instruction = body[index];
    if (base == kNoRegister) {
      if (!wants_base(instruction) || can_be_base(instruction.overwritten)) {
        add_instruction(block, instruction);
        continue;
      }
      if (add_copy_in_reach(block, instruction)) {
        continue;
      }
      base = choose_base(body.subspan(index));
      a.mov(at(meter.spare), x86::gpq(base));
      load_base(base);
    }
    if (wants_base(instruction)) {
      add_based_copy(block, instruction, base, true);
    } else if (instruction.kind != Kind::kIdle) {
      add_copy(block, instruction, instruction.bytes(), base);
    }
    const auto rest = body.subspan(index + 1);
    if (!serves(instruction) || std::none_of(rest.begin(), std::ranges::find_if_not(rest, serves), wants_base)) {
      a.mov(x86::gpq(std::exchange(base, kNoRegister)), at(meter.spare));
    }
  }
}

void Emitter::add_instruction(const Block& block, const GuestInstruction& instruction) {
  if (instruction.kind == Kind::kIdle) {
    return;
  }
  if (instruction.kind == Kind::kString) {
    add_string(block, instruction);
  } else if (!instruction.is_rip_relative()) {
    add_copy(block, instruction, instruction.bytes());
  } else if (!add_copy_in_reach(block, instruction)) {
    const bool is_own = can_be_base(instruction.overwritten);
    const uint8_t base = is_own ? instruction.overwritten : choose_base({&instruction, 1});
    // A fault must show the register as it was.
    const bool is_saved = !is_own || !instruction.only_computes_address;
    if (is_saved) {
      assembler().mov(at(meter.spare), x86::gpq(base));
    }
    load_base(base);
    add_based_copy(block, instruction, base, is_saved);
    if (!is_own) {
      assembler().mov(x86::gpq(base), at(meter.spare));
    }
  }
}

void Emitter::add_string(const Block& block, const GuestInstruction& instruction) {
  // The price of an element, in sixteenths.
  constexpr int kFractionBits = 4;
  constexpr uint64_t kElements = 1 << kFractionBits;
  static_assert(std::has_single_bit<uint64_t>(price_of_copied_string(kElements)) &&
                std::has_single_bit<uint64_t>(price_of_compared_string(kElements)));
  const uint64_t rate = instruction.copied_bytes != 0 ? price_of_copied_string(kElements) * instruction.copied_bytes
                                                      : price_of_compared_string(kElements);
  const int shift = std::countr_zero(rate) - kFractionBits;

  Assembler& a = assembler();
  a.mov(at(meter.scratch), rcx);
  add_copy(block, instruction, instruction.bytes());
  spill(a);
  a.not_(rcx);
  a.mov(r11, at(meter.scratch));
  a.lea(instruction.pointer.narrow ? ecx.as<x86::Gp>() : rcx, x86::ptr(r11, rcx, 0, 1));
  a.mov(r11d, std::abs(shift));
  shift < 0 ? a.shrx(rcx, rcx, r11) : a.shlx(rcx, rcx, r11);
  a.mov(r11, at(meter.count));
  a.lea(r11, x86::ptr(r11, rcx));
  a.mov(at(meter.count), r11);
  unspill(a);
}

void Emitter::add_pause(const GuestInstruction& instruction, uint32_t sighting) {
  add_departure({.target = offset_of(instruction.address),
                 .source = static_cast<int32_t>(sighting),
                 .kind = Departure::Kind::kPause});
}

HostAddress Emitter::add_exact_check(const Block& block, int32_t pending, HostAddress go_on) {
  const HostAddress start = translations_.cold_end;
  const Elsewhere cold(translations_.cold_end);
  assembler().cmp(at(meter.count), kMostPending - pending);
  assembler().jump_if(x86::CondCode::kL, go_on);
  add_departure({.target = block.offset, .pending = pending, .may_stop = true, .flags_are_ignored = true});
  return start;
}

void Emitter::add_check_keeping_flags(const Block& block, int32_t addend) {
  Assembler& a = assembler();
  const HostAddress stop = translations_.cold_end;
  {
    const Elsewhere cold(translations_.cold_end);
    a.mov(rcx, at(simclock_switch.guest_rcx));
    add_departure(
        {.target = block.offset, .pending = block.pending, .may_stop = true, .flags_are_needed = !block.checks_itself});
  }
  a.mov(at(simclock_switch.guest_rcx), rcx);
  add_to_count(a, rcx, addend);
  // Its top byte is zero if the budget is not used up.
  a.not_(rcx);
  a.lea(rcx, x86::ptr(rcx, kMostPending - block.pending));
  a.bswap(rcx);
  a.movzx(ecx, x86::cl);
  skip_jump_if_rcx_is_zero(a, stop);
  a.mov(rcx, at(simclock_switch.guest_rcx));
}

void Emitter::add_edge(const Edge& edge, Block& to) {
  Assembler& a = assembler();
  const bool follows = to.code == 0;
  if (follows) {
    to.pending = edge.may_stop || edge.pending > kMostPending ? 0 : edge.pending;
  }
  const int32_t addend = edge.pending - to.pending;
  const bool counts = addend != 0 || edge.may_stop;
  if (counts && to.ignores_flags) {
    add_door(to,
             {.target = edge.target,
              .site = here() + kJumpBytes,
              .pending = edge.pending,
              .kind = Departure::Kind::kEdge,
              .may_stop = edge.may_stop},
             false);
    add_to_count(a, addend);
    if (edge.may_stop && follows) {
      a.jump_if(x86::CondCode::kNS, add_exact_check(to, to.pending, here() + kConditionalJumpBytes));
    } else if (edge.may_stop) {
      a.js(Imm(to.code));
      a.jump(add_exact_check(to, to.pending, to.code));
      return;
    }
  } else if (edge.may_stop) {
    add_check_keeping_flags(to, addend);
  } else if (counts) {
    a.mov(at(simclock_switch.guest_rcx), rcx);
    add_to_count(a, rcx, addend);
    a.mov(rcx, at(simclock_switch.guest_rcx));
  }
  if (!follows) {
    a.jmp(Imm(to.code));
  }
}

// Goes on if r11 is this place of the module, in the space that is running.
void Emitter::add_match(int64_t offset, HostAddress miss) {
  Assembler& a = assembler();
  a.mov(rcx, at(Translations::tables().bases[module_->number].negated));
  a.lea(rcx, x86::ptr(rcx, r11, 0, static_cast<int32_t>(-offset)));
  skip_jump_if_rcx_is_zero(a, miss);
}

void Emitter::add_landing(Lookup lookup, const Block& block) {
  Assembler& a = assembler();
  add_match(block.offset, translations_.routines.miss[lookup]);
  if (lookup == kByCall) {
    a.mov(rcx, at(meter.return_address));
    a.mov(x86::ptr(rsp), rcx);
  }
  unspill(a);
}

void Emitter::add_return_landing(int64_t offset, HostAddress noted_at) {
  Assembler& a = assembler();
  const HostAddress landing = here();
  std::memcpy(reinterpret_cast<void*>(noted_at - sizeof landing), &landing, sizeof landing);
  add_match(offset, translations_.routines.return_miss);
  a.mov(x86::ptr(rsp, -8), r11);
  unspill(a);
}

// The callee's entry puts r11 in the place of our return address, and tests the count.
void Emitter::add_call(const Departure& call, Block& callee) {
  Assembler& a = assembler();
  Departure again = call;
  again.site = here() + kJumpBytes;
  add_door(callee, again, false);
  a.mov(at(meter.spare), r11);
  callee.ignores_flags ? add_to_count(a, call.pending) : add_to_count(a, r11, call.pending);
  const HostAddress noted_at = note_return(a, r11);
  load_address(kR11, call.source + call.source_size);
  note_origin({.offset = call.source, .spare = kR11});
  const HostAddress entry = callee.call_entry != 0 ? callee.call_entry
                                                   : code_of(make_departure({.target = call.target,
                                                                             .site = here() + kJumpBytes,
                                                                             .kind = Departure::Kind::kCallee,
                                                                             .may_stop = true}));
  a.call(Imm(entry));
  add_return_landing(call.source + call.source_size, noted_at);
}

bool Emitter::add_call_entry(const Block& block) {
  Assembler& a = assembler();
  a.mov(x86::ptr(rsp), r11);
  a.mov(r11, at(meter.spare));
  if (block.ignores_flags) {
    a.jump_if(x86::CondCode::kNS, add_exact_check(block, 0, here() + kConditionalJumpBytes));
  }
  return !block.ignores_flags;
}

void Emitter::load_pointer(const Block& block, const GuestInstruction& branch) {
  Assembler& a = assembler();
  const GuestInstruction::Pointer& pointer = branch.pointer;
  spill(a);
  if (!pointer.in_memory) {
    a.mov(r11, x86::gpq(pointer.base));
    return;
  }
  const auto named = [&](uint8_t number) { return pointer.narrow ? x86::gpd(number).as<x86::Gp>() : x86::gpq(number); };
  x86::Mem place = x86::ptr_abs(static_cast<int64_t>(branch.distance));
  if (branch.is_rip_relative()) {
    const int64_t offset = offset_of(branch.target());
    const int32_t displacement = fits_32_bits(offset) ? static_cast<int32_t>(offset) : 0;
    load_address(kR11, offset - displacement);
    place = x86::ptr(named(kR11), displacement);
  } else if (pointer.base != kNoRegister) {
    place = x86::ptr(named(pointer.base), branch.distance);
  }
  if (pointer.index != kNoRegister) {
    place.setIndex(named(pointer.index), std::countr_zero(pointer.scale));
  }
  if (pointer.segment != 0) {
    place.setSegment(pointer.segment == 'f' ? x86::fs : x86::gs);
  }
  note_origin({.offset = static_cast<int32_t>(offset_of(branch.address)), .pending = block.pending, .spilt = true});
  a.mov(r11, place);
}

void Emitter::add_indirect_jump(const Block& block, const GuestInstruction& jump, int32_t pending) {
  Assembler& a = assembler();
  load_pointer(block, jump);
  add_to_count(a, rcx, pending);
  block.mode == Mode::kLinked ? a.jmp(landing_for_r11(a, kByJump)) : a.jmp(Imm(translations_.routines.leave_computed));
}

void Emitter::add_far_jump(const Edge& edge) {
  Assembler& a = assembler();
  spill(a);
  load_address(kR11, edge.target);
  add_to_count(a, rcx, edge.pending);
  if (!edge.may_stop) {
    a.mov(at(meter.count_at_free_lookup), rcx);
  }
  a.jmp(landing_for_r11(a, kByJump));
}

void Emitter::add_indirect_call(const Block& block, const GuestInstruction& call, int32_t pending) {
  load_pointer(block, call);
  add_call_to_r11(
      {.pending = pending, .source = static_cast<int32_t>(offset_of(call.address)), .source_size = call.size},
      block.mode);
}

void Emitter::add_far_call(const Departure& call, Mode mode) {
  spill(assembler());
  load_address(kR11, call.target);
  add_call_to_r11(call, mode);
}

void Emitter::add_call_to_r11(const Departure& call, Mode mode) {
  Assembler& a = assembler();
  add_to_count(a, rcx, call.pending);
  load_address(kRcx, call.source + call.source_size);
  note_origin({.offset = call.source, .spilt = true});
  if (mode != Mode::kLinked) {
    a.push(rcx);
    a.jmp(Imm(translations_.routines.leave_computed));
    return;
  }
  a.mov(at(meter.return_address), rcx);
  const HostAddress noted_at = note_return(a, rcx);
  a.call(landing_for_r11(a, kByCall));
  add_return_landing(call.source + call.source_size, noted_at);
}

// One that pops arguments returns from the place of the last, which is left holding the return address.
void Emitter::add_return(const Block& block, const GuestInstruction& instruction, int32_t pending) {
  Assembler& a = assembler();
  const int32_t popped = instruction.distance & 0xffff;
  const auto offset = static_cast<int32_t>(offset_of(instruction.address));
  spill(a);
  note_origin({.offset = offset, .pending = block.pending, .spilt = true});
  a.mov(r11, x86::ptr(rsp));
  if (block.mode != Mode::kLinked) {
    a.mov(x86::ptr(rsp, popped), r11);
    a.lea(rsp, x86::ptr(rsp, popped + 8));
    add_to_count(a, rcx, pending);
    a.mov(at(meter.count_at_free_lookup), rcx);
    a.jmp(Imm(translations_.routines.leave_computed));
    return;
  }
  a.movzx(ecx, x86::sp);
  a.mov(ecx, entry_of(Translations::tables().returns, rcx, 8));
  a.mov(x86::ptr(rsp, popped), rcx);
  if (popped != 0) {
    a.lea(rsp, x86::ptr(rsp, popped));
  }
  add_to_count(a, rcx, pending);
  a.ret();
}

}  // namespace simclock::machine::translation
