#include "guest/machine/translation/emitter.h"

#include <asmjit/x86.h>
#include <cpuid.h>
#include <nmmintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/cpu_model.h"
#include "guest/machine/pricing/block_price.h"

namespace simclock::machine::translation {
namespace {

namespace x86 = asmjit::x86;
using asmjit::Imm;
using x86::ecx;
using x86::r10;
using x86::r10d;
using x86::r11;
using x86::rax;
using x86::rcx;
using x86::rsp;
using Kind = GuestInstruction::Kind;

constexpr uint8_t kRcx = 1, kR10 = 10, kR11 = 11;
constexpr uint32_t kJumpBytes = 5, kConditionalJumpBytes = 6, kShortJumpBytes = 2;

// One assembler spans all translated code, and writes straight into it.
class Assembler : public x86::Assembler, asmjit::ErrorHandler {
 public:
  Assembler() {
    holder_.init(asmjit::Environment::host(), kTranslations.start);
    holder_.setErrorHandler(this);
    holder_.textSection()->buffer() = {kTranslations.data(), kTranslations.size(), kTranslations.size(),
                                       asmjit::CodeBufferFlags::kIsExternal | asmjit::CodeBufferFlags::kIsFixed};
    holder_.attach(this);
  }

  [[nodiscard]] HostAddress here() const { return kTranslations.start + offset(); }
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

Assembler assembler;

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

void spill_rcx(Assembler& a) { a.mov(at(simclock_switch.guest_rcx), rcx); }
void restore_rcx(Assembler& a) { a.mov(rcx, at(simclock_switch.guest_rcx)); }

// With rcx spilt.
void leave(Assembler& a) {
  a.mov(at(simclock_switch.guest_r11), r11);
  a.jmp(Imm(simclock_intact_entry));
}

// Unlike other arithmetic, crc32 leaves the flags alone.
void hash_r10(Assembler& a) {
  a.mov(ecx, at(Translations::tables().seed));
  a.crc32(ecx, r10d);
}

// Functions are aligned, so their low bits would collide. The cases of a switch are not, and are often mispredicted.
void index_first_table(Assembler& a, Lookup lookup) {
  if (lookup == kByCall) {
    hash_r10(a);
  }
  a.movzx(ecx, lookup == kByCall ? x86::cx : x86::r10w);
}

x86::Mem landing_for_r10(Assembler& a, Lookup lookup) {
  index_first_table(a, lookup);
  return entry_of(Translations::tables().first[lookup], rcx);
}

// The branches that test rcx, and not the flags, are all short. This gives them a way on that costs the straight path
// only a no-op, in whose operand it lies.
HostAddress add_hidden_jump(Assembler& a, HostAddress target) {
  constexpr std::array<uint8_t, 3> kStartOfLongNop{0x0f, 0x1f, 0x84};
  a.put(kStartOfLongNop);
  a.jump(target);
  return a.here() - kJumpBytes;
}

// Jumps unless rcx + other + addend is zero. `loop` does it without a taken branch, but is quick only on AMD's CPUs.
void jump_unless_sum_is_zero(Assembler& a, const x86::Gp& other, int32_t addend, HostAddress target) {
  static const bool loop_is_quick = host_cpuid(0, 0).ebx == signature_AMD_ebx;
  if (loop_is_quick) {
    const HostAddress way = add_hidden_jump(a, target);
    a.lea(rcx, x86::ptr(rcx, other, 0, addend + 1));
    a.loop(rcx, Imm(way));
  } else {
    a.lea(rcx, x86::ptr(rcx, other, 0, addend));
    a.jecxz(rcx, Imm(a.here() + kShortJumpBytes + kJumpBytes));
    a.jump(target);
  }
}

// Returns the end of the address that is stored, which is not yet known.
HostAddress note_return(Assembler& a, const x86::Gp& scratch) {
  a.movzx(scratch.r32(), x86::sp);
  a.mov(entry_of(Translations::tables().returns, scratch), 0);
  return a.here();
}

bool can_be_base(uint8_t number) { return number != kNoRegister && number % 8 != 4; }

// One that needs no prefix.
uint8_t register_unused_by(const GuestInstruction& instruction) {
  return std::bit_width(0b1110'1111U & ~instruction.registers) - 1;
}

// The instruction with a register in the place of rip. No encoder is needed, so it stays the very same instruction.
boost::container::static_vector<uint8_t, kLongestInstruction> based_on(const GuestInstruction& instruction,
                                                                       uint8_t base, int32_t displacement) {
  constexpr uint8_t kRegisterField = 0x38, kLongDisplacement = 0x80;
  constexpr uint8_t kRexWithBaseBit = 0x41, kLongVex = 0xc4, kTopBit = 0x80, kFirstMapWithNoIndex = 0x41,
                    kInvertedBaseBit = 0x20;
  boost::container::static_vector<uint8_t, kLongestInstruction> code(instruction.bytes().begin(),
                                                                     instruction.bytes().end());
  code[instruction.modrm_at] = (code[instruction.modrm_at] & kRegisterField) | kLongDisplacement | base % 8;
  std::memcpy(&code[instruction.modrm_at + 1], &displacement, sizeof displacement);
  const auto prefix = code.begin() + instruction.prefix_at;
  using enum GuestInstruction::Prefix;
  if (instruction.prefix == kRex) {
    prefix[0] = (prefix[0] & ~1) | base / 8;
  } else if (instruction.prefix == kLong) {
    prefix[1] = (prefix[1] & ~kInvertedBaseBit) | (base < 8 ? kInvertedBaseBit : 0);
  } else if (base >= 8 && instruction.prefix == kNone) {
    code.insert(prefix, kRexWithBaseBit);
  } else if (base >= 8) {
    const uint8_t fields = std::exchange(prefix[1], prefix[1] & ~kTopBit);
    prefix[0] = kLongVex;
    code.insert(prefix + 1, (fields & kTopBit) | kFirstMapWithNoIndex);
  }
  return code;
}

}  // namespace

// While one exists, code is written from `cursor` on.
class Emitter::Elsewhere {
 public:
  explicit Elsewhere(HostAddress& cursor) : cursor_(cursor), outer_(assembler.here()) { assembler.move_to(cursor); }
  Elsewhere(const Elsewhere&) = delete;
  ~Elsewhere() {
    cursor_ = assembler.here();
    assembler.move_to(outer_);
  }

 private:
  HostAddress& cursor_;
  HostAddress outer_;
};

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

HostAddress Emitter::here() const { return assembler.here(); }

void Emitter::rewind(HostAddress address) { assembler.move_to(address); }

void Emitter::aim(HostAddress site, HostAddress target) {
  const auto distance = static_cast<int32_t>(target - site);
  std::memcpy(reinterpret_cast<void*>(site - sizeof distance), &distance, sizeof distance);
}

void Emitter::add_routines() {
  Assembler& a = assembler;
  Routines& routines = translations_.routines;
  Tables& tables = Translations::tables();
  const Elsewhere hot(translations_.lanes[0].end);
  routines.leave = a.here();
  spill_rcx(a);
  leave(a);

  routines.leave_computed = a.here();
  a.mov(at(meter.departure), make_departure({.kind = Departure::Kind::kComputed, .may_stop = true}));
  leave(a);

  routines.return_miss = a.here();
  a.mov(x86::ptr(rsp, -8), r10);
  a.mov(at(meter.count_at_free_lookup), r11);
  routines.look_up = a.here();
  a.jmp(landing_for_r10(a, kByJump));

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
  Assembler& a = assembler;
  const Tables& tables = Translations::tables();
  a.mov(at(meter.scratch), r10);
  a.mov(at(meter.spare), rax);
  hash_r10(a);
  a.rorx(x86::eax, ecx, 16);
  a.movzx(x86::eax, x86::ax);
  a.mov(x86::eax, entry_of(tables.second[lookup], rax));
  index_first_table(a, lookup);
  a.mov(r10, entry_of(tables.first[lookup], rcx));
  a.mov(entry_of(tables.first[lookup], rcx), rax);
  a.mov(at(meter.landing), rax);
  a.not_(r10);
  a.lea(rcx, x86::ptr(rax, r10, 0, 1));
  a.mov(r10, at(meter.scratch));
  a.mov(rax, at(meter.spare));
  constexpr uint32_t kIndirectJumpBytes = 6;
  a.jecxz(rcx, Imm(a.here() + kShortJumpBytes + kIndirectJumpBytes));
  a.jmp(at(meter.landing));
  if (lookup == kByCall) {
    a.mov(rcx, at(meter.return_address));
    a.mov(x86::ptr(rsp), rcx);
  }
  const auto kind = lookup == kByCall ? Departure::Kind::kCallMiss : Departure::Kind::kJumpMiss;
  a.mov(at(meter.departure), make_departure({.kind = kind, .may_stop = true}));
  leave(a);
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
  assembler.mov(at(meter.departure), number);
  assembler.jump(translations_.routines.leave);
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
  assembler.put(jump.bytes().first(jump.size - 1));
  assembler.db(kJumpBytes);
  add_departure(onward);
  add_departure(taken);
}

void Emitter::add_door(Block& block, const Departure& departure, bool is_branch) {
  if (module_->is_changeable) {
    block.doors = translations_.make<Door>(departure, is_branch, block.doors);
    block.doors->departure.module = block.module;
    block.doors->departure.given = block.given;
  }
}

void Emitter::retire(Block& block) {
  if (std::exchange(block.retired, true)) {
    return;
  }
  translations_.modules[block.module]->blocks.erase(Module::key(block.offset, block.mode, block.given));
  while (Door* door = block.doors) {
    const HostAddress code = code_of(make_departure(door->departure));
    if (door->is_branch) {
      aim(door->departure.site, code);
    } else {
      HostAddress start = door->departure.site - kJumpBytes;
      const Elsewhere there(start);
      assembler.jump(code);
    }
    block.doors = door->next;
    translations_.pool.deallocate(door, sizeof *door, alignof(Door));
  }
}

void Emitter::note_origin(Origin origin) {
  origin.code = here();
  origin.module = module_->number;
  origin.given = given_;
  if (!lane_->origins.empty()) {
    const Origin& last = lane_->origins.back();
    if (last.is_copy && origin.is_copy && last.module == origin.module && last.pending == origin.pending &&
        last.spare == origin.spare && last.given == origin.given &&
        origin.code - last.code == static_cast<uint32_t>(origin.offset - last.offset)) {
      return;
    }
  }
  lane_->origins.push_back(origin);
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
    assembler.nop(x86::dword_ptr(rax, rax, 0, 1));
  }
}

// A CRC, since that needs no flags, and one instruction for each word.
[[gnu::target("sse4.2")]] void Emitter::add_self_check(const Block& block, Range code) {
  Assembler& a = assembler;
  const bool borrows = (given_ & kR10Given) != 0;
  const auto restore = [&] {
    restore_rcx(a);
    if (borrows) {
      a.mov(r10, at(meter.spare));
    }
  };
  const HostAddress stale = translations_.cold_end;
  {
    const Elsewhere cold(translations_.cold_end);
    restore();
    add_departure({.target = block.offset, .pending = block.pending, .kind = Departure::Kind::kStale});
  }
  spill_rcx(a);
  if (borrows) {
    a.mov(at(meter.spare), r10);
  }
  note_origin(
      {.offset = block.offset, .pending = block.pending, .spare = borrows ? kR10 : kNoRegister, .has_spilt_rcx = true});
  a.mov(r10, code.start);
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
  jump_unless_sum_is_zero(a, r10, 0, stale);
  restore();
}

void Emitter::give_back(uint16_t registers) {
  Assembler& a = assembler;
  if ((registers >> kR10 & 1) != 0 && (given_ & kR10Given) == 0) {
    a.mov(r10, at(meter.r10));
    begin(given_ | kR10Given);
  }
  if ((registers >> kR11 & 1) != 0 && (given_ & kR11Given) == 0) {
    a.mov(at(meter.count), r11);
    a.mov(r11, at(meter.r11));
    given_ |= kR11Given;
  }
}

void Emitter::take_registers() {
  Assembler& a = assembler;
  if ((given_ & kR10Given) != 0) {
    a.mov(at(meter.r10), r10);
  }
  if ((given_ & kR11Given) != 0) {
    a.mov(at(meter.r11), r11);
    a.mov(r11, at(meter.count));
  }
  given_ = kNoneGiven;
}

void Emitter::load_address(uint8_t number, int64_t offset) {
  Assembler& a = assembler;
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

void Emitter::add_copy(const Block& block, const GuestInstruction& instruction, ByteView bytes, uint8_t spare) {
  note_origin({.offset = static_cast<int32_t>(offset_of(instruction.address)),
               .pending = block.pending,
               .spare = spare,
               .is_copy = true});
  translations_.has_wide_code |= instruction.is_wide;
  assembler.put(bytes);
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

void Emitter::add_based_copy(const Block& block, const GuestInstruction& instruction, uint8_t base, bool is_saved) {
  const int64_t target = offset_of(instruction.target());
  const int32_t displacement = fits_32_bits(target) ? static_cast<int32_t>(target) : instruction.distance;
  if (is_saved) {
    assembler.mov(at(meter.spare), x86::gpq(base));
  }
  if (base != kR10 || !r10_holds_base_ || target != displacement) {
    load_address(base, target - displacement);
  }
  const auto code = based_on(instruction, base, displacement);
  add_copy(block, instruction, {code.data(), code.size()}, is_saved ? base : kNoRegister);
}

void Emitter::add_instruction(const Block& block, const GuestInstruction& instruction) {
  if (instruction.kind == Kind::kIdle) {
    return;
  }
  give_back(instruction.registers);
  if (instruction.kind == Kind::kString) {
    add_string(block, instruction);
  } else if (!instruction.is_rip_relative()) {
    add_copy(block, instruction, instruction.bytes());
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

void Emitter::add_string(const Block& block, const GuestInstruction& instruction) {
  // The price of an element, in sixteenths.
  constexpr int kFractionBits = 4;
  constexpr uint64_t kElements = 1 << kFractionBits;
  static_assert(std::has_single_bit<uint64_t>(price_of_copied_string(kElements)) &&
                std::has_single_bit<uint64_t>(price_of_compared_string(kElements)));
  const uint64_t rate = instruction.copied_bytes != 0 ? price_of_copied_string(kElements) * instruction.copied_bytes
                                                      : price_of_compared_string(kElements);
  const int shift = std::countr_zero(rate) - kFractionBits;

  Assembler& a = assembler;
  take_registers();
  begin(kNoneGiven);
  a.mov(r10, rcx);
  add_copy(block, instruction, instruction.bytes());
  spill_rcx(a);
  a.not_(rcx);
  a.lea(instruction.pointer.narrow ? r10d.as<x86::Gp>() : r10, x86::ptr(r10, rcx, 0, 1));
  a.mov(ecx, std::abs(shift));
  shift < 0 ? a.shrx(r10, r10, rcx) : a.shlx(r10, r10, rcx);
  a.lea(r11, x86::ptr(r11, r10));
  restore_rcx(a);
}

void Emitter::add_pause(const GuestInstruction& instruction, uint32_t sighting) {
  add_departure({.target = offset_of(instruction.address), .sighting = sighting, .kind = Departure::Kind::kPause});
  begin(given_);
}

void Emitter::add_to_count(int32_t addend) {
  Assembler& a = assembler;
  if (addend != 0 && (given_ & kR11Given) == 0) {
    a.lea(r11, x86::ptr(r11, addend));
  } else if (addend != 0) {
    spill_rcx(a);
    a.mov(rcx, at(meter.count));
    a.lea(rcx, x86::ptr(rcx, addend));
    a.mov(at(meter.count), rcx);
    restore_rcx(a);
  }
}

void Emitter::add_to_count_setting_flags(int32_t addend) {
  Assembler& a = assembler;
  if ((given_ & kR11Given) != 0) {
    addend != 0 ? a.add(at(meter.count), addend) : a.cmp(at(meter.count), 0);
  } else {
    addend != 0 ? a.add(r11, addend) : a.test(r11, r11);
  }
}

HostAddress Emitter::add_exact_check(const Block& block, HostAddress go_on) {
  Assembler& a = assembler;
  const HostAddress start = translations_.cold_end;
  const Elsewhere cold(translations_.cold_end);
  const int32_t limit = kMostPending - block.pending;
  (given_ & kR11Given) != 0 ? a.cmp(at(meter.count), limit) : a.cmp(r11, limit);
  a.jump_if(x86::CondCode::kL, go_on);
  add_departure({.target = block.offset, .pending = block.pending, .may_stop = true, .flags_are_ignored = true});
  return start;
}

void Emitter::add_check_keeping_flags(const Block& block) {
  Assembler& a = assembler;
  const bool r10_is_free = (given_ & kR10Given) == 0;
  const auto restore = [&] { r10_is_free ? void(a.mov(rcx, r10)) : restore_rcx(a); };
  const HostAddress stop = translations_.cold_end;
  {
    const Elsewhere cold(translations_.cold_end);
    restore();
    add_departure({.target = block.offset,
                   .pending = block.pending,
                   .may_stop = true,
                   .flags_are_needed = !module_->is_changeable});
  }
  r10_is_free ? void(a.mov(r10, rcx)) : spill_rcx(a);
  const bool in_memory = (given_ & kR11Given) != 0;
  if (in_memory) {
    a.mov(rcx, at(meter.count));
  }
  // The top byte of this is zero once the budget is used up.
  a.lea(rcx, x86::ptr(in_memory ? rcx : r11, block.pending - kMostPending));
  a.bswap(rcx);
  a.movzx(ecx, x86::cl);
  a.jecxz(rcx, Imm(add_hidden_jump(a, stop)));
  restore();
}

void Emitter::add_edge(const Edge& edge, Block& to) {
  Assembler& a = assembler;
  const bool follows = to.code == 0;
  if (follows) {
    to.pending = edge.may_stop || edge.pending > kMostPending ? 0 : edge.pending;
  }
  const int32_t addend = edge.pending - to.pending;
  const bool wants_flags = edge.may_stop || (addend != 0 && (given_ & kR11Given) != 0);
  if (!wants_flags || !to.ignores_flags) {
    add_to_count(addend);
    if (edge.may_stop) {
      add_check_keeping_flags(to);
    }
  } else {
    const HostAddress door_end = here() + kJumpBytes;
    add_door(to,
             {.target = edge.target,
              .site = door_end,
              .pending = edge.pending,
              .kind = Departure::Kind::kEdge,
              .may_stop = edge.may_stop},
             false);
    add_to_count_setting_flags(addend);
    if (edge.may_stop && follows) {
      a.jump_if(x86::CondCode::kNS, add_exact_check(to, here() + kConditionalJumpBytes));
    } else if (edge.may_stop) {
      a.js(Imm(to.code));
      a.jump(add_exact_check(to, to.code));
      return;
    }
  }
  if (!follows) {
    a.jmp(Imm(to.code));
  }
}

// Goes on if r10 is this place of the module, in the space that is running.
void Emitter::add_match(int64_t offset, HostAddress miss) {
  Assembler& a = assembler;
  begin(kNoneGiven);
  a.mov(rcx, at(Translations::tables().bases[module_->number].negated));
  jump_unless_sum_is_zero(a, r10, static_cast<int32_t>(-offset), miss);
}

void Emitter::add_landing(Lookup lookup, const Block& block) {
  Assembler& a = assembler;
  add_match(block.offset, translations_.routines.miss[lookup]);
  if (lookup == kByCall) {
    a.mov(rcx, at(meter.return_address));
    a.mov(x86::ptr(rsp), rcx);
  }
  restore_rcx(a);
}

void Emitter::add_return_landing(int64_t offset, HostAddress noted_at) {
  Assembler& a = assembler;
  const HostAddress landing = here();
  std::memcpy(reinterpret_cast<void*>(noted_at - sizeof landing), &landing, sizeof landing);
  add_match(offset, translations_.routines.return_miss);
  a.mov(x86::ptr(rsp, -8), r10);
  restore_rcx(a);
}

// The callee's entry puts r10 in the place of our return address.
void Emitter::add_call(const Call& call, HostAddress entry) {
  Assembler& a = assembler;
  take_registers();
  add_to_count(call.pending);
  const HostAddress noted_at = note_return(a, r10);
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
void Emitter::load_pointer(const Block& block, const GuestInstruction& branch) {
  Assembler& a = assembler;
  const GuestInstruction::Pointer& pointer = branch.pointer;
  give_back(branch.registers);
  spill_rcx(a);
  const uint8_t into = (given_ & kR10Given) == 0 ? kR10 : kRcx;
  if (!pointer.in_memory) {
    a.mov(x86::gpq(into), x86::gpq(pointer.base));
  } else {
    const auto named = [&](uint8_t number) {
      return pointer.narrow ? x86::gpd(number).as<x86::Gp>() : x86::gpq(number);
    };
    x86::Mem place = x86::ptr_abs(static_cast<int64_t>(branch.distance));
    if (branch.is_rip_relative()) {
      const int64_t offset = offset_of(branch.target());
      const int32_t displacement = fits_32_bits(offset) ? static_cast<int32_t>(offset) : 0;
      load_address(into, offset - displacement);
      place = x86::ptr(named(into), displacement);
    } else if (pointer.base != kNoRegister) {
      place = x86::ptr(named(pointer.base), branch.distance);
    }
    if (pointer.index != kNoRegister) {
      place.setIndex(named(pointer.index), std::countr_zero(pointer.scale));
    }
    if (pointer.segment != 0) {
      place.setSegment(pointer.segment == 'f' ? x86::fs : x86::gs);
    }
    note_origin(
        {.offset = static_cast<int32_t>(offset_of(branch.address)), .pending = block.pending, .has_spilt_rcx = true});
    a.mov(x86::gpq(into), place);
  }
  take_registers();
  begin(kNoneGiven);
  if (into != kR10) {
    a.mov(r10, rcx);
  }
}

void Emitter::add_indirect_jump(const Block& block, const GuestInstruction& jump, int32_t pending) {
  Assembler& a = assembler;
  load_pointer(block, jump);
  add_to_count(pending);
  block.mode == Mode::kLinked ? a.jmp(landing_for_r10(a, kByJump)) : a.jmp(Imm(translations_.routines.leave_computed));
}

void Emitter::add_far_jump(const Edge& edge) {
  Assembler& a = assembler;
  take_registers();
  spill_rcx(a);
  load_address(kR10, edge.target);
  add_to_count(edge.pending);
  if (!edge.may_stop) {
    a.mov(at(meter.count_at_free_lookup), r11);
  }
  a.jmp(landing_for_r10(a, kByJump));
}

void Emitter::add_indirect_call(const Block& block, const GuestInstruction& call, int32_t pending) {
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
  Assembler& a = assembler;
  add_to_count(call.pending);
  load_address(kRcx, call.return_offset);
  note_origin({.offset = call.offset, .has_spilt_rcx = true});
  if (mode != Mode::kLinked) {
    a.push(rcx);
    a.jmp(Imm(translations_.routines.leave_computed));
    return;
  }
  a.mov(at(meter.return_address), rcx);
  const HostAddress noted_at = note_return(a, rcx);
  a.call(landing_for_r10(a, kByCall));
  add_return_landing(call.return_offset, noted_at);
}

// One that pops arguments returns from the place of the last, which is left holding the return address.
void Emitter::add_return(const Block& block, const GuestInstruction& instruction, int32_t pending) {
  Assembler& a = assembler;
  const int32_t popped = instruction.distance & 0xffff;
  take_registers();
  spill_rcx(a);
  note_origin({.offset = static_cast<int32_t>(offset_of(instruction.address)),
               .pending = block.pending,
               .has_spilt_rcx = true});
  a.mov(r10, x86::ptr(rsp));
  if (block.mode != Mode::kLinked || (module_->is_faithful && popped != 0)) {
    a.mov(x86::ptr(rsp, module_->is_faithful ? 0 : popped), r10);
    a.lea(rsp, x86::ptr(rsp, popped + 8));
    add_to_count(pending);
    a.mov(at(meter.count_at_free_lookup), r11);
    a.jmp(Imm(block.mode == Mode::kLinked ? translations_.routines.look_up : translations_.routines.leave_computed));
    return;
  }
  a.movzx(ecx, x86::sp);
  a.mov(ecx, entry_of(Translations::tables().returns, rcx, 8));
  a.mov(x86::ptr(rsp, popped), rcx);
  if (popped != 0) {
    a.lea(rsp, x86::ptr(rsp, popped));
  }
  add_to_count(pending);
  a.ret();
}

}  // namespace simclock::machine::translation
