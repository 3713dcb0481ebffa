#pragma once

// A telltale is an instruction that would tell a guest of the real machine. In translated code, we answer it.

#include <cstdint>

#include "guest/machine/decoded.h"

namespace simclock::machine {

enum class Telltale : uint8_t {
  kNone,
  kCpuid,
  kRdtsc,
  kRdtscp,
  kXgetbv,
  kXsave,  // It would store every register that the host has.
  kCompactXsave,
  kXrstor,        // It would expect the host's layout.
  kFxsave,        // It would store the host's mask for MXCSR.
  kRandom,        // `rdrand` and `rdseed`.
  kCoreNumber,    // `rdpid`.
  kSegmentLimit,  // `lsl`, through which Linux also gives the core's number.
  kForbidden,     // Those that read the real core's counters, or the addresses of its tables. They fault.
};

Telltale telltale_of(const ZydisDecodedInstruction& instruction);

inline bool reads_clock(const ZydisDecodedInstruction& instruction) {
  const Telltale kind = telltale_of(instruction);
  return kind == Telltale::kRdtsc || kind == Telltale::kRdtscp;
}

}  // namespace simclock::machine
