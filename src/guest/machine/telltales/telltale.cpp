#include "guest/machine/telltales/telltale.h"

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
      return Telltale::kXsave;
    case ZYDIS_MNEMONIC_XSAVEC:
    case ZYDIS_MNEMONIC_XSAVEC64:
      return Telltale::kCompactXsave;
    case ZYDIS_MNEMONIC_XRSTOR:
    case ZYDIS_MNEMONIC_XRSTOR64:
      return Telltale::kXrstor;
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

}  // namespace simclock::machine
