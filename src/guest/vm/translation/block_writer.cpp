#include "guest/vm/translation/block_writer.h"

#include <asmjit/x86.h>
#include <nmmintrin.h>

#include <bit>
#include <optional>

#include "cpu/xsave_area.h"
#include "guest/machine/pricing/block_price.h"
#include "guest/machine/telltales/telltale.h"
#include "guest/machine/translation/meter.h"
#include "guest/machine/translation/operands.h"
#include "guest/machine/translation/served.h"
#include "guest/vm/translation/guard.h"
#include "guest/vm/translation/vector_areas.h"

namespace simclock::vm {
namespace {

namespace x86 = asmjit::x86;
using asmjit::Imm;
using asmjit::Label;
using machine::Work;
using machine::translation::GuestInstruction;
using x86::eax;
using x86::ecx;
using x86::r10;
using x86::r11;
using x86::rax;
using x86::rcx;
using Kind = GuestInstruction::Kind;

constexpr uint8_t kRax = 0, kRcx = 1, kRdx = 2, kRsi = 6;
constexpr uint16_t kRaxKept = 1 << kRax, kBothKept = kRaxKept | 1 << kRcx;
constexpr std::array<uint8_t, 4> kBorrowedForAnArea = {kRax, kRcx, kRdx, kRsi};
constexpr uint16_t kKeptForAnArea = kBothKept | 1 << kRdx | 1 << kRsi;
constexpr uint8_t kScratch = CodeWriter::kScratch, kCount = CodeWriter::kCount;
constexpr uint32_t kRoomForADispatcher = 256, kWayInForItsOwnPage = 224;
constexpr size_t kJumpBytes = 5;
constexpr int kSearchPieceBits = 14;  // About 7 us.
constexpr int kPageBits = std::countr_zero<unsigned>(SIMCLOCK_PAGE_BYTES);
constexpr size_t kMostInstructionsAtOnce = kMostBlocksAtOnce * machine::BlockPrice::kLongest;
constexpr size_t kMostBytesForAnInstruction = 2048, kMostSitesForAnInstruction = 32;

static_assert(SIMCLOCK_LONGEST_BLOCK == machine::BlockPrice::kLongest);

uint32_t place_of_dispatcher(bool is_observed) { return kCodeStart + (is_observed ? kRoomForADispatcher : 0); }

x86::Mem next_sighting() { return variable(offsetof(simclock_variables, next_sighting)); }
x86::Mem string_rest() { return variable(offsetof(simclock_variables, string_rest)); }
x86::Mem long_string(size_t offset, uint32_t size = 8) {
  return variable(offsetof(simclock_variables, long_string) + offset, size);
}
x86::Mem x87_site(size_t offset = 0, uint32_t size = 8) {
  return variable(offsetof(simclock_variables, x87_site) + offset, size);
}
x86::Mem passes_breakpoint() { return variable(offsetof(simclock_variables, passes_breakpoint)); }

x86::Gp register_of(const ZydisDecodedOperand& operand) {
  const x86::Gp whole = x86::gpq(ZydisRegisterGetId(operand.reg.value));
  return operand.size == 64 ? whole : operand.size == 32 ? whole.r32().as<x86::Gp>() : whole.r16();
}

// Goes to the translation of the address in r10, unless the budget is spent. A jump within a page has its own way in,
// which does not look at that, since the jump would not have come here if its target had been translated sooner.
void write_dispatcher(CodeWriter& a, bool is_observed) {
  constexpr int kTopByte = 56;
  const x86::Mem target = variable(offsetof(simclock_variables, target));
  const Label is_possible = a.newLabel(), look_up = a.newLabel(), miss = a.newLabel(), spent = a.newLabel();
  a.keep(kRcx);
  a.mov(target, r10);
  a.mov(ecx, SIMCLOCK_ADDRESS_BITS);
  a.shrx(rcx, r10, rcx);
  a.short_().jecxz(rcx, is_possible);
  a.bind(miss);
  a.trap(SIMCLOCK_SITE_MISS, 0, 0, 1 << kRcx);
  a.bind(spent);
  a.trap(SIMCLOCK_SITE_ARRIVAL, 0, 0, 1 << kRcx);
  a.bind(is_possible);
  a.rorx(rcx, r11, kTopByte);
  a.not_(ecx);
  a.movzx(ecx, x86::cl);
  a.short_().jecxz(rcx, spent);
  a.bind(look_up);
  a.mov(ecx, kPageBits);
  a.shrx(r10, r10, rcx);
  a.mov(rcx, SIMCLOCK_DIRECTORY_AT);
  a.mov(rcx, x86::ptr(rcx, r10, 3));
  a.short_().jecxz(rcx, miss);
  a.rorx(r10, r10, 64 - kPageBits);
  a.mov(page_address(), r10);
  a.mov(r10, target);
  a.mov(ecx, x86::ptr(rcx, r10, 2, is_observed ? PageEntries::extent * sizeof(uint32_t) : 0));
  a.short_().jecxz(rcx, miss);
  a.lea(r10, x86::ptr_rel(SIMCLOCK_TRANSLATIONS_AT));
  a.lea(r10, x86::ptr(r10, rcx));
  a.restore(kRcx);
  a.jmp(r10);
  a.embedUInt8(0, kWayInForItsOwnPage - a.offset());
  a.keep(kRcx);
  a.mov(target, r10);
  a.jmp(look_up);
}

bool names(const GuestInstruction& instruction, uint8_t number) { return (instruction.registers >> number & 1) != 0; }
bool writes(const GuestInstruction& instruction, uint8_t number) {
  return (instruction.written_registers >> number & 1) != 0;
}

// It may be true of one that does not, which only makes that slower.
bool uses_gs(const GuestInstruction& instruction) {
  if (instruction.ends_block() && !instruction.pointer.in_memory) {
    return false;
  }
  constexpr uint8_t kGsPrefix = 0x65, kRep = 0xf3;
  constexpr std::array<uint8_t, 2> kGroupOfRdgsbase = {0x0f, 0xae};
  constexpr std::string_view kPrefixes = "\x26\x2e\x36\x3e\x64\x65\x66\x67\xf0\xf2\xf3";
  const ByteView bytes = instruction.bytes();
  const auto opcode = std::ranges::find_if_not(bytes, [&](uint8_t byte) {
    return (byte & 0xf0) == 0x40 || kPrefixes.find(static_cast<char>(byte)) != std::string_view::npos;
  });
  const auto has = [&](uint8_t prefix) { return std::find(bytes.begin(), opcode, prefix) != opcode; };
  return has(kGsPrefix) ||
         (has(kRep) && bytes.end() - opcode > 2 && std::equal(opcode, opcode + 2, kGroupOfRdgsbase.begin()));
}

// Every loop has such a block, or goes through the dispatcher.
bool may_loop(const PageBlock& block) {
  const GuestInstruction& last = block.instructions.back();
  return (last.kind == Kind::kJump || last.kind == Kind::kConditionalJump || last.kind == Kind::kCounterJump ||
          last.kind == Kind::kCall) &&
         last.target() <= last.address;
}

// Some blocks of one page. Each pays as it begins, and a thread that stops within one gets back what it has not run.
class Batch {
 public:
  Batch(CodeWriter& code, const simclock_code_page& page, const PageBlocks& blocks, PageEntries entries,
        ObservedInstructions& observed)
      : a(code), page_(page), blocks_(blocks), entries_(entries), observed_(observed) {
    for (const auto& [offset, block] : blocks) {
      starts_[offset] = a.newLabel();
    }
  }

  // Returns where each block starts.
  std::map<uint64_t, uint32_t> write() {
    std::map<uint64_t, uint32_t> places;
    for (auto block = blocks_.begin(); block != blocks_.end(); ++block) {
      following_ = std::next(block) == blocks_.end() ? std::nullopt : std::optional(std::next(block)->first);
      a.bind(starts_.at(block->first));
      places[block->first] = a.here();
      add_block(block->first, block->second);
    }
    a.add_later_traps();
    return places;
  }

 private:
  void add_block(uint64_t offset, const PageBlock& block) {
    const bool is_at_breakpoint = has_breakpoint(page_, offset);
    a.begin_block();
    a.note_boundary(offset, 0);
    // These two come first, since a thread that finds no translation at all has to stop just as one that finds this.
    if (block.end > SIMCLOCK_PAGE_BYTES) {
      add_edge_check(offset);
    }
    if (block.checks_itself) {
      add_self_check(offset, block.end);
    }
    if (is_at_breakpoint) {
      add_breakpoint(offset);
    }
    if (page_.is_observed != 0) {
      add_check_for_room(offset);
    }
    if (block.instructions.empty()) {
      a.note(offset, 0);
      machine::Decoded::is_too_long({page_.bytes + offset, block.end - offset}) ? a.hlt() : a.ud2();
      a.embedDataArray(asmjit::TypeId::kUInt8, "", 1, kJumpBytes);  // Room for a jump to what takes its place.
      return;
    }
    machine::BlockPrice price;
    std::vector<Work> earned;
    for (const GuestInstruction& instruction : block.instructions) {
      earned.push_back(price.total());
      if (!instruction.is_free) {
        price.add(instruction.operation);
      }
    }
    a.lea(r11, x86::ptr(r11, static_cast<int32_t>(-price.total())));
    if (may_loop(block)) {
      a.probe(r11, SIMCLOCK_SITE_BUDGET_PROBE, offset, price.total());
    }
    earned.push_back(price.total());
    Guard guard(a);
    for (size_t index = 0; index < block.instructions.size(); ++index) {
      const GuestInstruction& instruction = block.instructions[index];
      a.note_boundary(instruction.address, price.total() - earned[index]);
      if (page_.is_observed != 0) {
        add_sighting(instruction);
      }
      // A string can stop many times before it is done.
      if (is_at_breakpoint && index == 0 && instruction.kind != Kind::kString) {
        a.mov(passes_breakpoint(), 0);
      }
      give_registers(instruction, guard, price.total() - earned[index]);
      add_instruction(instruction, price.total() - earned[index]);
      if (!instruction.ends_block()) {
        take_registers(instruction);
        guard.add_after(instruction, price.total() - earned[index + 1]);
      }
      if (is_at_breakpoint && index == 0 && instruction.kind == Kind::kString) {
        a.mov(passes_breakpoint(), 0);
      }
    }
    if (!block.instructions.back().ends_block()) {
      add_last_jump(block.end);
    }
  }

  void jump_to_dispatcher(uint32_t way_in = 0) {
    a.jmp(Imm(SIMCLOCK_TRANSLATIONS_AT + place_of_dispatcher(page_.is_observed != 0) + way_in));
  }

  // One that is served may change any of them, and the thread stops straight after it.
  void give_registers(const GuestInstruction& instruction, Guard& guard, Work unearned) {
    if (instruction.kind == Kind::kIdle || instruction.kind == Kind::kSyscall) {
      return;
    }
    const bool is_served = instruction.kind == Kind::kServed;
    if (is_served || names(instruction, kCount)) {
      a.give_count_register();
    }
    guard.add_before(instruction, unearned);
    if (is_served || uses_gs(instruction)) {
      a.give_gs();
    }
    if (is_served) {
      a.give_scratch_register();
    } else if (names(instruction, kScratch) && instruction.overwritten != kScratch) {
      a.restore(kScratch);
    }
  }

  void take_registers(const GuestInstruction& instruction) {
    if (instruction.kind == Kind::kIdle) {
      return;
    }
    if (writes(instruction, kScratch)) {
      a.keep(kScratch);
    }
    if (names(instruction, kCount)) {
      a.take_count_register(writes(instruction, kCount));
    }
    if (uses_gs(instruction)) {
      a.take_gs();
    }
  }

  void add_breakpoint(uint64_t offset) {
    const Label passes = a.newLabel();
    a.keep(kRcx);
    a.mov(rcx, passes_breakpoint());
    a.jump_unless_rcx_is_zero(passes);
    a.trap(SIMCLOCK_SITE_BREAK, offset, 0, 1 << kRcx);
    a.bind(passes);
    a.restore(kRcx);
  }

  void add_check_for_room(uint64_t offset) {
    const Label has_room = a.newLabel();
    a.keep(kRcx);
    a.mov(rcx, next_sighting());
    a.jump_if_rcx_is_negative(has_room);
    a.trap(SIMCLOCK_SITE_STOP, offset, 0, 1 << kRcx);
    a.bind(has_room);
    a.restore(kRcx);
  }

  void add_sighting(const GuestInstruction& instruction) {
    constexpr int32_t kSize = sizeof(simclock_sighting);
    constexpr int32_t kOrigin =
        offsetof(simclock_workspace, sightings) + SIMCLOCK_MAX_SIGHTINGS * sizeof(simclock_sighting);
    const auto field = [](size_t offset, uint32_t size) { return x86::ptr(rax, static_cast<int32_t>(offset), size); };
    const auto [number, has_addresses] = observed_.add(instruction);
    a.keep(kRax);
    a.keep(kRcx);
    a.mov(rcx, next_sighting());
    a.lea(rax, variable(kOrigin));
    a.lea(rax, x86::ptr(rax, rcx));
    a.lea(rcx, x86::ptr(rcx, kSize));
    a.mov(next_sighting(), rcx);
    a.mov(rcx, page_address());
    a.mov(field(offsetof(simclock_sighting, page), 8), rcx);
    a.mov(field(offsetof(simclock_sighting, offset), 4), instruction.address);
    a.mov(field(offsetof(simclock_sighting, instruction), 4), number);
    for (unsigned left = has_addresses ? instruction.registers : 0; left != 0; left &= left - 1) {
      const auto index = static_cast<uint8_t>(std::countr_zero(left));
      const bool is_kept = index <= kRcx || index == kScratch || index == kCount;
      if (is_kept) {
        a.mov(rcx, kept(index));
      }
      a.mov(field(index * sizeof(uint64_t), 8), is_kept ? rcx : x86::gpq(index));
    }
    a.restore(kRax);
    a.restore(kRcx);
  }

  // Only pages that may be run are in the directory.
  void add_edge_check(uint64_t offset) {
    const x86::Mem may_cross = variable(offsetof(simclock_variables, may_cross_edge));
    const Label allowed = a.newLabel();
    a.keep(kRax);
    a.keep(kRcx);
    a.mov(rcx, may_cross);
    a.mov(may_cross, 0);
    a.jump_unless_rcx_is_zero(allowed);
    a.rorx(rax, page_address(), kPageBits);
    a.mov(rcx, SIMCLOCK_DIRECTORY_AT + sizeof(uint64_t));
    a.mov(rcx, x86::ptr(rcx, rax, 3));
    a.jump_unless_rcx_is_zero(allowed);
    a.trap(SIMCLOCK_SITE_EDGE, offset, 0, kBothKept);
    a.bind(allowed);
    a.restore(kRax);
    a.restore(kRcx);
  }

  // The next page is read only if the part in this one still matches. The pieces are aligned, for the alignment check.
  [[gnu::target("sse4.2")]] void add_self_check(uint64_t start, uint64_t end) {
    const Label stale = a.trap_later(SIMCLOCK_SITE_STALE, start, 0, kBothKept);
    a.keep(kRax);
    a.keep(kRcx);
    a.note(start, 0, kBothKept, SIMCLOCK_SITE_CHECK);
    a.mov(rax, page_address());
    for (const uint64_t limit : {std::min<uint64_t>(end, SIMCLOCK_PAGE_BYTES), end}) {
      if (start == limit) {
        continue;
      }
      uint32_t sum = 0;
      for (const uint8_t byte : ByteView(page_.bytes + start, limit - start)) {
        sum = _mm_crc32_u8(sum, byte);
      }
      a.mov(ecx, 0);
      for (uint64_t size = 0; start < limit; start += size) {
        size = std::min(uint64_t{1} << std::countr_zero(start | 8), std::bit_floor(limit - start));
        a.crc32(size == 8 ? rcx : ecx.as<x86::Gp>(), x86::ptr(rax, static_cast<int32_t>(start), size));
      }
      a.lea(ecx, x86::ptr(rcx, static_cast<int32_t>(-sum)));
      a.jump_unless_rcx_is_zero(stale);
    }
    a.restore(kRax);
    a.restore(kRcx);
  }

  void add_instruction(const GuestInstruction& instruction, Work unearned) {
    switch (instruction.kind) {
      case Kind::kIdle:
        return;
      case Kind::kPlain:
        add_copy(instruction, unearned);
        return note_x87_site(instruction);
      case Kind::kString:
        return instruction.copied_bytes != 0 ? add_copied_string(instruction, unearned)
                                             : add_compared_string(instruction, unearned);
      case Kind::kStoresX87Site:
        add_x87_environment(instruction, unearned);
        take_registers(instruction);
        return add_last_jump(instruction.end());
      case Kind::kJump:
        return add_last_jump(instruction.target());
      case Kind::kConditionalJump:
        return add_conditional_jump(instruction);
      case Kind::kCounterJump:
        return add_counter_jump(instruction);
      case Kind::kCall:
        a.load_address(kScratch, instruction.end());
        a.note(instruction.address, unearned);
        a.push(r10);
        return add_last_jump(instruction.target());
      case Kind::kIndirectJump:
      case Kind::kIndirectCall:
      case Kind::kReturn:
        return add_indirect_branch(instruction, unearned);
      case Kind::kSyscall:
        a.nop();  // Before the call, the thread stands at its boundary.
        return a.trap(SIMCLOCK_SITE_CALL, instruction.end());
      default:
        // It may trap, or set the trap flag.
        add_served(instruction, unearned);
        return a.trap(SIMCLOCK_SITE_STOP, instruction.end());
    }
  }

  // Nothing may tell of the host's CPU. `hlt` is a protection fault, at which the kernel looks at the real instruction.
  void add_served(const GuestInstruction& instruction, Work unearned) {
    constexpr int kLeavesOnlyTheCarry = -16;
    const machine::Decoded decoded = machine::Decoded::from(instruction.bytes()).value();
    const auto result = [&] { return register_of(decoded.operands[0]); };
    const auto zero = [](uint32_t size) { return variable(offsetof(simclock_variables, zero), size); };
    const Label valid = a.newLabel();
    a.note(instruction.address, unearned);
    switch (machine::telltale_of(decoded.instruction)) {
      using enum machine::Telltale;
      case kRandom:
        a.mov(result(), variable(offsetof(simclock_variables, chance), result().size()));
        a.cmp(zero(1), kLeavesOnlyTheCarry);
        return;
      case kCoreNumber:
        a.mov(result(), 0);
        return;
      case kSegmentLimit:
        a.lsl(eax, zero(2));
        return;
      case kXgetbv:
        a.short_().jecxz(ecx, valid);
        a.hlt();
        a.bind(valid);
        a.mov(eax, cpu::kAnnouncedComponents);
        a.mov(x86::edx, 0);
        return;
      case kXsave:
      case kCompactXsave:
      case kXrstor:
      case kFxsave:
        return add_vector_move(instruction, decoded, unearned);
      case kRdtsc:
      case kRdtscp:
        return a.trap(SIMCLOCK_SITE_REFUSAL, instruction.address, unearned);
      case kCpuid:
      case kForbidden:
        a.hlt();
        return;
      default:
        break;
    }
    if (machine::translation::is_absent(decoded.instruction)) {
      a.ud2();
    } else if (decoded.instruction.mnemonic == ZYDIS_MNEMONIC_IRETQ) {
      a.note(instruction.address, 0);  // The kernel carries it out, so it stays paid for. It may be a whole loop.
      a.hlt();
    } else if (decoded.instruction.meta.branch_type == ZYDIS_BRANCH_TYPE_FAR) {
      a.trap(SIMCLOCK_SITE_FAR, instruction.address);
    } else {
      add_copy(instruction, unearned);
    }
  }

  // Puts the operand's address in rsi, and returns the memory there.
  x86::Mem load_area(const GuestInstruction& instruction, const machine::Decoded& decoded) {
    const ZydisDecodedOperandMem& operand = decoded.operands[0].mem;
    const auto named = [](ZydisRegister name) { return x86::gpq(ZydisRegisterGetId(name)); };
    if (instruction.is_rip_relative()) {
      a.load_address(kRsi, instruction.target());
    } else {
      const auto distance = static_cast<int32_t>(operand.disp.value);
      x86::Mem sum =
          operand.base != ZYDIS_REGISTER_NONE ? x86::ptr(named(operand.base), distance) : x86::ptr_abs(distance);
      if (operand.index != ZYDIS_REGISTER_NONE) {
        sum.setIndex(named(operand.index), std::countr_zero(operand.scale));
      }
      a.lea(x86::rsi, sum);
    }
    if (decoded.instruction.address_width == 32) {
      a.mov(x86::esi, x86::esi);
    }
    x86::Mem area = x86::ptr(x86::rsi);
    if (operand.segment == ZYDIS_REGISTER_FS || operand.segment == ZYDIS_REGISTER_GS) {
      area.setSegment(operand.segment == ZYDIS_REGISTER_FS ? x86::fs : x86::gs);
    }
    return area;
  }

  // The CPU's own record names a translation, and some hosts lose it whenever they switch threads.
  void note_x87_site(const GuestInstruction& instruction) {
    if (instruction.x87_site == GuestInstruction::X87Site::kSet) {
      a.keep(kRax);
      a.load_address(kRax, instruction.address);
      a.mov(x87_site(), rax);
      a.restore(kRax);
    } else if (instruction.x87_site == GuestInstruction::X87Site::kCleared) {
      a.mov(x87_site(), 0);
    }
  }

  // As in a process guest, the rest of the site is zeros. It goes in words, for the alignment check.
  void add_x87_environment(const GuestInstruction& instruction, Work unearned) {
    constexpr uint32_t kWord = 2;
    const machine::Decoded decoded = machine::Decoded::from(instruction.bytes()).value();
    const ZydisMnemonic mnemonic = decoded.instruction.mnemonic;
    const machine::Range site = machine::translation::x87_site_in(decoded.instruction);
    const size_t address_bytes = decoded.instruction.operand_width == 16 ? kWord : 2 * kWord;
    const bool loads = mnemonic == ZYDIS_MNEMONIC_FLDENV || mnemonic == ZYDIS_MNEMONIC_FRSTOR;
    add_copy(instruction, unearned);
    a.keep(kRax);
    a.keep(kRsi);
    const x86::Mem area = load_area(instruction, decoded);
    if (loads) {
      a.mov(x87_site(), 0);
    }
    for (size_t at = 0; at < (loads ? address_bytes : site.size()); at += kWord) {
      const x86::Mem word = area.cloneAdjusted(static_cast<int64_t>(site.start + at)).cloneResized(kWord);
      if (at < address_bytes) {
        a.mov(x86::ax, loads ? word : x87_site(at, kWord));
        a.mov(loads ? x87_site(at, kWord) : word, x86::ax);
      } else {
        a.mov(word, 0);
      }
    }
    if (mnemonic == ZYDIS_MNEMONIC_FNSAVE) {
      a.mov(x87_site(), 0);
    }
    a.restore(kRax);
    a.restore(kRsi);
  }

  void add_vector_move(const GuestInstruction& instruction, const machine::Decoded& decoded, Work unearned) {
    std::ranges::for_each(kBorrowedForAnArea, [&](uint8_t number) { a.keep(number); });
    const x86::Mem area = load_area(instruction, decoded);
    a.note(instruction.address, unearned, kKeptForAnArea);
    write_vector_move(a, machine::telltale_of(decoded.instruction), area, kept(kRax));
    std::ranges::for_each(kBorrowedForAnArea, [&](uint8_t number) { a.restore(number); });
  }

  void add_copy(const GuestInstruction& instruction, Work unearned) {
    if (!instruction.is_rip_relative()) {
      a.note(instruction.address, unearned);
      a.embed(instruction.code.data(), instruction.size);
      return;
    }
    if (!names(instruction, kScratch) && instruction.prefix != GuestInstruction::Prefix::kForbidden &&
        instruction.kind != Kind::kServed) {
      return add_based_copy(instruction, kScratch, unearned);
    }
    const uint8_t base = machine::translation::register_unused_by(instruction);
    a.keep(base);
    add_based_copy(instruction, base, unearned);
    a.restore(base);
  }

  void add_based_copy(const GuestInstruction& instruction, uint8_t base, Work unearned) {
    const auto code = machine::translation::based_on(instruction, base, a.load_page(base, instruction.target()));
    a.note(instruction.address, unearned, 1 << base);
    a.embed(code.data(), code.size());
  }

  // Subtracts rcx, with it and rax kept.
  void pay_rcx() {
    const x86::Mem credit = variable(offsetof(simclock_variables, string_credit));
    a.not_(rcx);
    a.lea(r11, x86::ptr(r11, rcx, 0, 1));
    a.mov(rax, credit);
    a.lea(rax, x86::ptr(rax, rcx, 0, 1));
    a.mov(credit, rax);
  }

  // With rax and rcx kept. Where pieces end follows from the count that is left, so a fault does not move them.
  void cut_off_piece(const GuestInstruction& string, int piece_bits) {
    const Label is_not_empty = a.newLabel(), is_long = a.newLabel(), done = a.newLabel();
    const auto load_count = [&](uint8_t number) {
      string.pointer.narrow ? a.mov(x86::gpd(number), kept(kRcx).cloneResized(4)) : a.mov(x86::gpq(number), kept(kRcx));
    };
    load_count(kRcx);
    a.jump_unless_rcx_is_zero(is_not_empty);
    a.jmp(done);
    a.bind(is_not_empty);
    a.lea(rcx, x86::ptr(rcx, -1));
    a.mov(eax, piece_bits);
    a.shrx(rcx, rcx, rax);
    a.jump_unless_rcx_is_zero(is_long);
    a.jmp(done);
    a.bind(is_long);
    a.shlx(rcx, rcx, rax);
    a.mov(string_rest(), rcx);
    a.not_(rcx);
    load_count(kRax);
    a.lea(rcx, x86::ptr(rax, rcx, 0, 1));
    a.mov(kept(kRcx), rcx);
    a.bind(done);
  }

  // With its bytes in rcx, which stay there. Only the worker knows which cache they are in.
  void note_if_long(const GuestInstruction& instruction) {
    constexpr uint8_t kStos = 0xaa, kLods = 0xac;
    const uint8_t opcode = instruction.bytes().back() & ~1;
    const Label is_long = a.newLabel(), done = a.newLabel();
    a.mov(eax, machine::translation::Meter::kStreamedBits);
    a.shrx(rax, rcx, rax);
    a.xchg(rax, rcx);
    a.jump_unless_rcx_is_zero(is_long);
    a.jmp(done);
    a.bind(is_long);
    a.mov(long_string(offsetof(simclock_string, bytes)), rax);
    a.mov(long_string(offsetof(simclock_string, source)), x86::rsi);
    a.mov(long_string(offsetof(simclock_string, destination)), x86::rdi);
    a.mov(rcx, string_rest());
    a.mov(long_string(offsetof(simclock_string, elements_after)), rcx);
    a.mov(long_string(offsetof(simclock_string, width), 1), instruction.copied_bytes);
    a.mov(long_string(offsetof(simclock_string, reads), 1), opcode != kStos ? 1 : 0);
    a.mov(long_string(offsetof(simclock_string, writes), 1), opcode != kLods ? 1 : 0);
    a.bind(done);
    a.mov(rcx, rax);
  }

  // The kernel adds the rest of the string to rcx, which is 0. So after the last piece the thread goes on with none.
  void stop_after_piece(const GuestInstruction& instruction, Work unearned) {
    const Label stop = a.trap_later(SIMCLOCK_SITE_STOP, instruction.address, unearned, 1 << kRcx);
    a.keep(kRcx);
    for (const x86::Mem& reason : {string_rest(), long_string(offsetof(simclock_string, bytes))}) {
      a.mov(rcx, reason);
      a.jump_unless_rcx_is_zero(stop);
    }
    a.restore(kRcx);
  }

  // A piece pays for its whole length first, since how far it has come at a fault is up to the host's CPU.
  void add_copied_string(const GuestInstruction& instruction, Work unearned) {
    static_assert(machine::price_of_copied_string(2) == 1);
    const x86::Mem is_paid = variable(offsetof(simclock_variables, is_string_paid));
    const Label paid = a.newLabel();
    a.keep(kRax);
    a.keep(kRcx);
    cut_off_piece(instruction, std::countr_zero(kStringPieceBytes / instruction.copied_bytes));
    a.mov(rcx, is_paid);
    a.mov(is_paid, 0);
    a.jump_unless_rcx_is_zero(paid);
    a.restore(kRcx);
    a.mov(ecx, ecx);
    a.mov(eax, std::countr_zero(instruction.copied_bytes));
    a.shlx(rcx, rcx, rax);
    note_if_long(instruction);
    a.mov(eax, 1);
    a.shrx(rcx, rcx, rax);
    pay_rcx();
    a.bind(paid);
    a.restore(kRax);
    a.restore(kRcx);
    a.note(instruction.address, unearned, 0, SIMCLOCK_SITE_STRING);
    a.embed(instruction.code.data(), instruction.size);
    stop_after_piece(instruction, unearned);
  }

  void add_compared_string(const GuestInstruction& instruction, Work unearned) {
    constexpr auto kPrice = static_cast<uint64_t>(machine::price_of_compared_string(1));
    static_assert(std::has_single_bit(kPrice) && kPrice == SIMCLOCK_WORK_PER_COMPARISON);
    const bool seeks_equal =
        (machine::Decoded::from(instruction.bytes()).value().instruction.attributes & ZYDIS_ATTRIB_HAS_REPNE) != 0;
    const x86::Mem length = variable(offsetof(simclock_variables, string_length));
    const Label has_more = a.newLabel(), done = a.newLabel();
    a.keep(kRax);
    a.keep(kRcx);
    cut_off_piece(instruction, kSearchPieceBits);
    a.restore(kRax);
    a.restore(kRcx);
    a.mov(length, rcx);
    a.note(instruction.address, unearned, 0, SIMCLOCK_SITE_SEARCH);
    a.embed(instruction.code.data(), instruction.size);
    a.keep(kRax);
    a.keep(kRcx);
    a.mov(rax, length);
    a.not_(rcx);
    a.lea(ecx, x86::ptr(rax, rcx, 0, 1));
    a.mov(eax, std::countr_zero(kPrice));
    a.shlx(rcx, rcx, rax);
    pay_rcx();
    a.mov(rcx, string_rest());
    a.jump_unless_rcx_is_zero(has_more);
    a.jmp(done);
    a.bind(has_more);
    a.j(seeks_equal ? x86::CondCode::kNE : x86::CondCode::kE,
        a.trap_later(SIMCLOCK_SITE_STOP, instruction.address, unearned, kBothKept));
    a.mov(string_rest(), 0);
    a.bind(done);
    a.mov(rax, kept(kRcx));
    a.lea(rcx, x86::ptr(rax, rcx));
    a.restore(kRax);
  }

  [[nodiscard]] std::optional<asmjit::Operand> translation_of(uint64_t offset) const {
    if (offset < entries_.size() && entries_[offset] != 0) {
      return Imm(SIMCLOCK_TRANSLATIONS_AT + entries_[offset]);
    }
    const auto start = starts_.find(offset);
    return start != starts_.end() ? std::optional<asmjit::Operand>(start->second) : std::nullopt;
  }

  void add_jump(uint64_t offset) {
    if (const auto translation = translation_of(offset)) {
      a.emit(x86::Inst::kIdJmp, *translation);
      return;
    }
    a.load_address(kScratch, offset);
    jump_to_dispatcher(offset < SIMCLOCK_PAGE_BYTES ? kWayInForItsOwnPage : 0);
  }

  void add_last_jump(uint64_t offset) {
    if (offset != following_) {
      add_jump(offset);
    }
  }

  void add_conditional_jump(const GuestInstruction& instruction) {
    const auto condition = static_cast<x86::CondCode>(instruction.condition);
    if (const auto translation = translation_of(instruction.target())) {
      a.emit(x86::Inst::jccFromCond(condition), *translation);
    } else {
      const Label not_taken = a.newLabel();
      a.short_().j(x86::negateCond(condition), not_taken);
      add_jump(instruction.target());
      a.bind(not_taken);
    }
    add_last_jump(instruction.end());
  }

  void add_counter_jump(const GuestInstruction& instruction) {
    const Label not_taken = a.newLabel();
    a.embed(instruction.code.data(), instruction.size - 1);
    a.db(kJumpBytes);
    a.long_().jmp(not_taken);
    add_jump(instruction.target());
    a.bind(not_taken);
    add_last_jump(instruction.end());
  }

  void add_indirect_branch(const GuestInstruction& branch, Work unearned) {
    constexpr int32_t kSlot = sizeof(uint64_t);
    const int32_t popped = branch.kind == Kind::kReturn         ? kSlot + static_cast<uint16_t>(branch.distance)
                           : branch.kind == Kind::kIndirectCall ? -kSlot
                                                                : 0;
    a.mov(variable(offsetof(simclock_variables, last_branch)),
          popped * SIMCLOCK_PAGE_BYTES + static_cast<int32_t>(branch.address));
    a.note(branch.address, unearned);
    if (branch.kind == Kind::kReturn) {
      a.pop(r10);
      if (branch.distance != 0) {
        a.lea(x86::rsp, x86::ptr(x86::rsp, static_cast<uint16_t>(branch.distance)));
      }
    } else if (!branch.pointer.in_memory) {
      a.mov(r10, x86::gpq(branch.pointer.base));
    } else {
      const int32_t rest = branch.is_rip_relative() ? a.load_page(kScratch, branch.target()) : 0;
      GuestInstruction::Pointer place = branch.pointer;
      place.base = branch.is_rip_relative() ? kScratch : place.base;
      a.mov(r10, machine::translation::place_of(place, branch.is_rip_relative() ? rest : branch.distance));
    }
    take_registers(branch);
    if (branch.kind == Kind::kIndirectCall) {
      a.keep(kRcx);
      a.load_address(kRcx, branch.end());
      a.note(branch.address, unearned, 1 << kRcx);
      a.push(rcx);
      a.restore(kRcx);
    }
    jump_to_dispatcher();
  }

  CodeWriter& a;
  const simclock_code_page& page_;
  const PageBlocks& blocks_;
  PageEntries entries_;
  ObservedInstructions& observed_;
  std::map<uint64_t, Label> starts_;
  std::optional<uint64_t> following_;  // The block that is written next.
};

}  // namespace

bool tells_of_host(ByteView code) {
  const auto decoded = machine::Decoded::from(code);
  return decoded && (machine::telltale_of(decoded->instruction) != machine::Telltale::kNone ||
                     machine::translation::is_absent(decoded->instruction));
}

void BlockWriter::start_afresh() {
  memory_.site_count = 0;
  for (const bool is_observed : {false, true}) {
    CodeWriter code(memory_, place_of_dispatcher(is_observed));
    write_dispatcher(code, is_observed);
    end_ = code.here();
  }
}

bool BlockWriter::has_room() const {
  return end_ - kCodeStart + kMostInstructionsAtOnce * kMostBytesForAnInstruction <= SIMCLOCK_MAX_CODE_BYTES &&
         memory_.site_count + kMostInstructionsAtOnce * kMostSitesForAnInstruction <= SIMCLOCK_MAX_SITES;
}

// Other blocks jump straight to an entry, so an old one stays, and leads to the latest.
void BlockWriter::write(const simclock_code_page& page, const PageBlocks& blocks, PageEntries entries) {
  CodeWriter code(memory_, end_);
  for (const auto& [offset, place] : Batch(code, page, blocks, entries, observed_).write()) {
    if (entries[offset] == 0) {
      entries[offset] = place;
    } else {
      CodeWriter(memory_, entries[offset]).long_().jmp(Imm(SIMCLOCK_TRANSLATIONS_AT + place));
    }
  }
  end_ = code.here();
}

}  // namespace simclock::vm
