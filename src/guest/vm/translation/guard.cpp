#include "guest/vm/translation/guard.h"

#include <bit>
#include <utility>

#include "guest/machine/translation/operands.h"

namespace simclock::vm {

namespace x86 = asmjit::x86;
using machine::translation::GuestInstruction;
using machine::translation::kNoRegister;

void Guard::add_before(const GuestInstruction& instruction, machine::Work unearned) {
  if (instruction.reach == GuestInstruction::Reach::kAtPointer) {
    add_probe(instruction,
              {instruction.pointer, instruction.has_displacement ? instruction.distance : 0,
               instruction.operation.stores != 0},
              unearned);
  } else if (instruction.reach == GuestInstruction::Reach::kOther) {
    for (const auto& use :
         machine::translation::MemoryUse::all_of(machine::Decoded::from(instruction.bytes()).value())) {
      const ZydisDecodedOperandMem& memory = use.operand.mem;
      Access access{GuestInstruction::Pointer::of(use.operand), memory.disp.value,
                    use.access == machine::PageAccess::kStore,
                    memory.base == ZYDIS_REGISTER_RIP || memory.base == ZYDIS_REGISTER_EIP};
      access.pointer.narrow = use.is_narrow;
      if (use.bit_offset != ZYDIS_REGISTER_NONE || use.elements != 0) {
        add_far_probes(instruction, access, use, unearned);
      } else {
        const uint16_t surely_probed = probed_bases_;
        const asmjit::Label past = skip_if_left_out(instruction, use, UINT32_MAX);
        add_probe(instruction, access, unearned);
        a.bind(past);
        probed_bases_ = use.is_conditional ? surely_probed : probed_bases_;
      }
    }
  }
  probed_bases_ &= ~instruction.written_registers;
}

void Guard::add_after(const GuestInstruction& instruction, machine::Work unearned) {
  if (instruction.loads_stack_pointer) {
    a.probe(x86::rsp, SIMCLOCK_SITE_STORE_PROBE, instruction.end(), unearned);
  }
}

void Guard::add_probe(const GuestInstruction& instruction, const Access& access, machine::Work unearned) {
  const GuestInstruction::Pointer& pointer = access.pointer;
  const bool has_registers = pointer.base != kNoRegister || pointer.index != kNoRegister;
  const bool is_safe = access.is_rip_relative ? pointer.segment == 0
                                              : (pointer.narrow && pointer.segment == 0) ||
                                                    (!has_registers && std::in_range<int32_t>(access.displacement));
  if (is_safe) {
    return;
  }
  if (pointer.base == kNoRegister || pointer.index != kNoRegister || pointer.segment != 0 ||
      !std::in_range<int16_t>(access.displacement)) {
    load_address(instruction, access);
    return a.probe(x86::r10, access.kind(), instruction.address, unearned);
  }
  if (((probed_bases_ | 1 << x86::rsp.id()) >> pointer.base & 1) == 0) {
    if (pointer.base == CodeWriter::kScratch) {
      a.restore(CodeWriter::kScratch);
    }
    a.probe(x86::gpq(pointer.base), access.kind(), instruction.address, unearned,
            static_cast<int16_t>(access.displacement));
    probed_bases_ |= 1 << pointer.base;
  }
}

// For the byte that a bit's number leads to, or for each element of a gather or a scatter.
void Guard::add_far_probes(const GuestInstruction& instruction, const Access& access,
                           const machine::translation::MemoryUse& use, machine::Work unearned) {
  constexpr size_t kOffsets = offsetof(simclock_workspace, host_area);
  constexpr uint32_t kXmmBytes = 16, kYmmBytes = 32, kBitsOfABit = 3;
  const bool is_bit = use.elements == 0;
  const auto number = static_cast<uint8_t>(ZydisRegisterGetId(is_bit ? use.bit_offset : use.operand.mem.index));
  const uint32_t width = !is_bit                                                         ? use.index_bytes
                         : ZydisRegisterGetClass(use.bit_offset) == ZYDIS_REGCLASS_GPR64 ? 8
                                                                                         : 4;
  const uint32_t bytes = use.elements * width;
  a.note(instruction.address, unearned);  // A host with no AVX-512 refuses the next instruction already.
  if (is_bit) {
    a.restore(CodeWriter::kScratch);
    a.mov(variable(kOffsets), x86::gpq(number));
  } else {
    a.vmovups(variable(kOffsets, 0), bytes > kYmmBytes   ? x86::zmm(number)
                                     : bytes > kXmmBytes ? x86::ymm(number)
                                                         : x86::xmm(number).as<x86::Vec>());
  }
  for (uint32_t element = 0; element < std::max<uint32_t>(use.elements, 1); ++element) {
    const asmjit::Label past = skip_if_left_out(instruction, use, 1 << element);
    load_address(instruction, access);
    a.keep(x86::rax.id());
    const x86::Mem offset = variable(kOffsets + size_t{element} * width, width);
    width == 4 ? a.movsxd(x86::rax, offset) : a.mov(x86::rax, offset);
    if (is_bit) {
      a.keep(x86::rcx.id());
      a.mov(x86::ecx, kBitsOfABit);
      a.sarx(x86::rax, x86::rax, x86::rcx);
      a.restore(x86::rcx.id());
    }
    a.lea(x86::r10, x86::ptr(x86::r10, x86::rax, is_bit ? 0 : std::countr_zero(use.operand.mem.scale)));
    a.restore(x86::rax.id());
    a.probe(x86::r10, access.kind(), instruction.address, unearned);
    a.bind(past);
  }
}

// The masks of AVX-512, which no guest's CPU announces, are taken to let everything through.
asmjit::Label Guard::skip_if_left_out(const GuestInstruction& instruction, const machine::translation::MemoryUse& use,
                                      uint32_t elements) {
  const asmjit::Label past = a.newLabel(), is_made = a.newLabel();
  const ZydisRegisterClass kind = ZydisRegisterGetClass(use.mask);
  if (instruction.kind != GuestInstruction::Kind::kString && kind != ZYDIS_REGCLASS_XMM && kind != ZYDIS_REGCLASS_YMM) {
    return past;
  }
  a.keep(x86::rcx.id());
  if (use.mask != ZYDIS_REGISTER_NONE) {
    const auto number = static_cast<uint8_t>(ZydisRegisterGetId(use.mask));
    const x86::Vec mask = kind == ZYDIS_REGCLASS_YMM ? x86::ymm(number) : x86::xmm(number).as<x86::Vec>();
    use.operand.element_size == 64 ? a.vmovmskpd(x86::ecx, mask) : a.vmovmskps(x86::ecx, mask);
    a.mov(x86::r10d, elements);
    a.pext(x86::ecx, x86::ecx, x86::r10d);
  } else if (use.is_narrow) {
    a.mov(x86::ecx, x86::ecx);
  }
  a.jump_unless_rcx_is_zero(is_made);
  a.restore(x86::rcx.id());
  a.jmp(past);
  a.bind(is_made);
  a.restore(x86::rcx.id());
  return past;
}

void Guard::load_address(const GuestInstruction& instruction, const Access& access) {
  GuestInstruction::Pointer pointer = access.pointer;
  const uint8_t segment = std::exchange(pointer.segment, 0);
  if (access.is_rip_relative) {
    a.load_address(CodeWriter::kScratch, instruction.target());
  } else if (pointer.base == kNoRegister && pointer.index == kNoRegister) {
    a.mov(x86::r10, access.displacement);
  } else {
    if (pointer.base == CodeWriter::kScratch || pointer.index == CodeWriter::kScratch) {
      a.restore(CodeWriter::kScratch);
    }
    a.lea(x86::r10, machine::translation::place_of(pointer, static_cast<int32_t>(access.displacement)));
  }
  if (pointer.narrow) {
    a.mov(x86::r10d, x86::r10d);
  }
  if (segment != 0) {
    a.keep(x86::rax.id());
    a.mov(x86::rax, segment == 'f' ? variable(offsetof(simclock_variables, fs_base)) : kept(SIMCLOCK_GS_REGISTER));
    a.lea(x86::r10, x86::ptr(x86::r10, x86::rax));
    a.restore(x86::rax.id());
  }
}

}  // namespace simclock::vm
