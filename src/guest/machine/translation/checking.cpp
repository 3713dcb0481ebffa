// Emitter's part that holds addresses against the Fence. No flags change. The guest's instruction follows as it was,
// so it does not wait for its check.

#include <cstdlib>

#include "guest/machine/translation/assembly.h"
#include "guest/machine/translation/memory_use.h"
#include "guest/machine/translation/operands.h"

namespace simclock::machine::translation {
namespace {

using Pointer = GuestInstruction::Pointer;
using x86::eax;
using x86::rdx;

uint32_t id_of(ZydisRegister name) { return static_cast<uint8_t>(ZydisRegisterGetId(name)); }

// Adds what `load_rax` gives.
template <class LoadRax>
void add_to(CodeWriter& a, const x86::Gp& sum, LoadRax load_rax) {
  a.mov(at(meter.lent_to_check[0]), rax);
  load_rax();
  a.lea(sum, x86::ptr(sum, rax));
  a.mov(rax, at(meter.lent_to_check[0]));
}

void add_segment_base(CodeWriter& a, const x86::Gp& sum, const Pointer& pointer) {
  if (pointer.segment != 0) {
    add_to(a, sum, [&] { pointer.segment == 'f' ? a.rdfsbase(rax) : a.rdgsbase(rax); });
  }
}

void add_bit_offset(CodeWriter& a, const x86::Gp& sum, ZydisRegister bits) {
  add_to(a, sum, [&] {
    const x86::Gp whole = x86::gpq(id_of(bits));
    ZydisRegisterGetClass(bits) == ZYDIS_REGCLASS_GPR64 ? a.mov(rax, whole) : a.movsxd(rax, whole.r32());
    a.rorx(rax, rax, 3);  // The top bits are not looked at.
  });
}

// From the address that a gather or a scatter counts from, to one that is outside if any element's is.
void look_up_elements(CodeWriter& a, const x86::Gp& address, const MemoryUse& use) {
  constexpr int kAddressBits = std::bit_width(kUserAddressLimit);
  const std::array lent{rax, rcx, rdx};
  for (size_t each = 0; each < lent.size(); ++each) {
    a.mov(at(meter.lent_to_check[each]), lent[each]);
  }
  const uint32_t index = id_of(use.operand.mem.index), bytes = use.elements * use.index_bytes;
  a.vmovups(at(meter.indices[0]).cloneResized(0), bytes > 32   ? x86::zmm(index)
                                                  : bytes > 16 ? x86::ymm(index)
                                                               : x86::xmm(index).as<x86::Vec>());
  a.mov(ecx, use.elements);
  a.mov(x86::edx, 0);
  const CodeAddress next = a.here();
  const x86::Mem element = x86::ptr(rax, rcx, std::countr_zero(use.index_bytes), -use.index_bytes, use.index_bytes);
  a.lea(rax, at(meter.indices[0]));
  use.index_bytes == 4 ? a.movsxd(rax, element) : a.mov(rax, element);
  a.lea(rax, x86::ptr(address, rax, std::countr_zero(use.operand.mem.scale)));
  // Its step, with no higher bits, since a fault here would lose the lent registers.
  for (const int bits : {kAddressBits - 32, Fence::kStepBits - (kAddressBits - 32)}) {
    a.rorx(rax, rax, bits);
    a.mov(eax, eax);
  }
  a.movzx(eax, entry_of(Translations::lookups().fence.steps, rax));
  a.lea(x86::edx, x86::ptr(rdx, rax));
  a.loop(rcx, Imm(next));
  // Each element that is outside has added 255, and from one to sixteen of those then lie among the worker's addresses.
  constexpr int kShift = 24;
  static_assert(kLowMemory.end < uint64_t{255} << kShift &&
                MemoryUse::kMostElements * 255 << kShift < kBelowArenas.start);
  a.rorx(address, rdx, 64 - kShift);
  for (size_t each = 0; each < lent.size(); ++each) {
    a.mov(lent[each], at(meter.lent_to_check[each]));
  }
}

}  // namespace

template <class LoadAddress>
void Emitter::add_fence(const GuestInstruction& instruction, FaultOrigin origin, LoadAddress load_address) {
  CodeWriter& a = assembler;
  const bool is_saved = (given_ & kR10Given) != 0;
  const uint8_t number = is_saved ? register_unused_by(instruction) : kR10;
  const x86::Gp scratch = x86::gpq(number);
  if (is_saved) {
    a.mov(at(meter.spare), scratch);
    origin.spare = number;
  }
  // On a host with no AVX-512, it is the check of a scatter that raises SIGILL.
  if (instruction.is_wide) {
    note_origin(origin);
  }
  a.rorx(scratch, load_address(scratch), Fence::kStepBits);
  origin.is_fence = true;
  note_origin(origin);
  // An address with higher bits leads past the table. Whatever comes of that, the CPU refuses such an address itself.
  const auto table = reinterpret_cast<uint64_t>(Translations::lookups().fence.steps.data());
  a.movsx(scratch, x86::byte_ptr(scratch.r32(), static_cast<int32_t>(table)));
  // Nothing lies just below the lookups.
  a.rex().mov(scratch.r8(), x86::byte_ptr(scratch, static_cast<int32_t>(kLookups.start)));
  ensure(here() - lane_->origins.back().code == Fence::kLoadBytes, "a check of an address has the wrong length");
  if (is_saved) {
    a.mov(scratch, at(meter.spare));
  }
  r10_holds_base_ = false;
}

void Emitter::add_checks(const TranslatedBlock& block, const GuestInstruction& instruction) {
  using enum GuestInstruction::Reach;
  // The vDSO loads only what is ours.
  if (instruction.reach == kNone || (block.in_vdso && !instruction.operation.stores)) {
    return;
  }
  const FaultOrigin origin{.offset = static_cast<int32_t>(offset_of(instruction.address)), .pending = block.pending};
  if (instruction.reach == kAtPointer) {
    add_pointer_check(instruction, origin);
  } else if (const std::optional<Decoded> decoded = Decoded::from(instruction.bytes())) {
    for (const MemoryUse& use : MemoryUse::all_of(*decoded)) {
      add_fence(instruction, origin, [&](const x86::Gp& scratch) {
        load_address_of(instruction, use, scratch.id());
        return scratch;
      });
    }
  }
}

void Emitter::add_pointer_check(const GuestInstruction& instruction, const FaultOrigin& origin) {
  const Pointer& pointer = instruction.pointer;
  const int32_t displacement = instruction.has_displacement ? instruction.distance : 0;
  const bool is_near = std::abs(int64_t{displacement}) < Fence::kSlack && pointer.index == kNoRegister;
  if (is_near && pointer.base != kNoRegister && pointer.segment == 0) {
    if (((checked_bases_ | 1 << rsp.id()) >> pointer.base & 1) == 0) {
      add_fence(instruction, origin, [&](const x86::Gp& /*scratch*/) { return x86::gpq(pointer.base); });
      checked_bases_ |= 1 << pointer.base;
    }
    return;
  }
  if (pointer.base == kNoRegister && pointer.index == kNoRegister &&
      (pointer.segment == 0 ? kLowMemory.contains(displacement) : pointer.segment == 'f' && is_near)) {
    return;
  }
  add_fence(instruction, origin, [&](const x86::Gp& scratch) {
    assembler.lea(scratch, place_of(pointer, displacement));
    add_segment_base(assembler, scratch, pointer);
    return scratch;
  });
}

void Emitter::load_address_of(const GuestInstruction& instruction, const MemoryUse& use, uint8_t number) {
  CodeWriter& a = assembler;
  const x86::Gp to = x86::gpq(number);
  const auto& memory = use.operand.mem;
  const Pointer pointer = Pointer::of(use.operand);
  if (use.is_narrow && use.elements != 0) {
    a.mov(to, kTables.start);  // No compiler writes one, so the worker may look at each.
    return;
  }
  if (memory.base == ZYDIS_REGISTER_RIP || memory.base == ZYDIS_REGISTER_EIP) {
    load_address(number, offset_of(instruction.target()));
  } else if (pointer.base == kNoRegister && pointer.index == kNoRegister) {
    a.mov(to, memory.disp.value);
  } else {
    a.lea(to, place_of(pointer, static_cast<int32_t>(memory.disp.value)));
  }
  if (use.bit_offset != ZYDIS_REGISTER_NONE) {
    add_bit_offset(a, to, use.bit_offset);
  }
  if (use.is_narrow) {
    a.mov(to.r32(), to.r32());
  }
  add_segment_base(a, to, pointer);
  if (use.elements != 0) {
    look_up_elements(a, to, use);
  }
}

void Emitter::add_stack_check(const TranslatedBlock& block, const GuestInstruction& instruction) {
  add_fence(
      instruction,
      {.offset = static_cast<int32_t>(offset_of(instruction.end())), .pending = block.pending, .follows_stack = true},
      [](const x86::Gp& /*scratch*/) { return x86::rsp; });
}

}  // namespace simclock::machine::translation
