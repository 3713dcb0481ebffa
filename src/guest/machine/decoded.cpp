#include "guest/machine/decoded.h"

namespace simclock::machine {
namespace {

ZyanStatus decode_into(Decoded& decoded, ByteView code) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  return ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &decoded.instruction, decoded.operands.data());
}

ZyanStatus status_of(ByteView code) {
  Decoded unused;
  return decode_into(unused, code);
}

}  // namespace

std::optional<Decoded> Decoded::from(ByteView code) {
  std::optional<Decoded> decoded{std::in_place};
  if (!ZYAN_SUCCESS(decode_into(*decoded, code))) {
    decoded.reset();
  }
  return decoded;
}

bool Decoded::is_cut_short(ByteView code) { return status_of(code) == ZYDIS_STATUS_NO_MORE_DATA; }

bool Decoded::is_too_long(ByteView code) { return status_of(code) == ZYDIS_STATUS_INSTRUCTION_TOO_LONG; }

bool Decoded::uses_avx512() const {
  return instruction.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX || instruction.meta.category == ZYDIS_CATEGORY_KMASK;
}

uint64_t Registers::*word_of(ZydisRegister name) {
  using R = Registers;
  static constexpr std::array kWords{&R::rax, &R::rcx, &R::rdx, &R::rbx, &R::rsp, &R::rbp, &R::rsi, &R::rdi,
                                     &R::r8,  &R::r9,  &R::r10, &R::r11, &R::r12, &R::r13, &R::r14, &R::r15};
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  return ZydisRegisterGetClass(whole) == ZYDIS_REGCLASS_GPR64 ? kWords[ZydisRegisterGetId(whole)] : nullptr;
}

MemoryPlace::MemoryPlace(const ZydisDecodedInstruction& instruction, const ZydisDecodedOperand& operand)
    : segment(operand.mem.segment == ZYDIS_REGISTER_FS   ? &Registers::fs_base
              : operand.mem.segment == ZYDIS_REGISTER_GS ? &Registers::gs_base
                                                         : nullptr),
      base(operand.mem.base == ZYDIS_REGISTER_RIP || operand.mem.base == ZYDIS_REGISTER_EIP
               ? &Registers::rip
               : word_of(operand.mem.base)),
      index(word_of(operand.mem.index)),
      displacement(operand.mem.disp.value + (base == &Registers::rip ? instruction.length : 0)),
      scale(operand.mem.scale) {}

}  // namespace simclock::machine
