#include "guest/machine/telltales/telltale.h"

#include <algorithm>

#include "guest/machine/layout.h"

namespace simclock::machine {

Telltale telltale_of(const ZydisDecodedInstruction& instruction) {
  switch (instruction.mnemonic) {
    case ZYDIS_MNEMONIC_CPUID:
      return Telltale::kCpuid;
    case ZYDIS_MNEMONIC_RDTSC:
      return Telltale::kRdtsc;
    case ZYDIS_MNEMONIC_RDTSCP:
      return Telltale::kRdtscp;
    case ZYDIS_MNEMONIC_XGETBV:
      return Telltale::kXgetbv;
    case ZYDIS_MNEMONIC_XSAVE:
    case ZYDIS_MNEMONIC_XSAVE64:
    case ZYDIS_MNEMONIC_XSAVEOPT:
    case ZYDIS_MNEMONIC_XSAVEOPT64:
    case ZYDIS_MNEMONIC_XSAVEC:
    case ZYDIS_MNEMONIC_XSAVEC64:
      return Telltale::kXsave;
    case ZYDIS_MNEMONIC_FXSAVE:
    case ZYDIS_MNEMONIC_FXSAVE64:
      return Telltale::kFxsave;
    case ZYDIS_MNEMONIC_RDRAND:
    case ZYDIS_MNEMONIC_RDSEED:
      return Telltale::kRandom;
    case ZYDIS_MNEMONIC_RDPID:
      return Telltale::kCoreNumber;
    case ZYDIS_MNEMONIC_LSL:
      return Telltale::kSegmentLimit;
    case ZYDIS_MNEMONIC_RDPRU:
    case ZYDIS_MNEMONIC_RDPMC:
    case ZYDIS_MNEMONIC_SGDT:
    case ZYDIS_MNEMONIC_SIDT:
    case ZYDIS_MNEMONIC_SMSW:
      return Telltale::kForbidden;
    default:
      return Telltale::kNone;
  }
}

std::optional<Decoded> decode_telltale(ByteView code) {
  std::array<uint8_t, kLongestInstruction> restored{};
  code = code.first(std::min(code.size(), restored.size()));
  std::ranges::copy(code, restored.begin());
  // No prefix has either value, so the first of them is the opcode's start.
  auto* opcode = std::ranges::find_first_of(restored, std::array{kOpcodeEscape, kTelltaleStandIn});
  if (opcode == restored.end()) {
    return std::nullopt;
  }
  *opcode = kOpcodeEscape;
  const std::optional<Decoded> decoded = Decoded::from({restored.data(), code.size()});
  return decoded && telltale_of(decoded->instruction) != Telltale::kNone ? decoded : std::nullopt;
}

}  // namespace simclock::machine
