#pragma once

// A telltale is an instruction that would tell a guest of the real machine. We answer it in the CPU's place.

#include <cstdint>
#include <optional>

#include "guest/machine/decoded.h"

namespace simclock::machine {

enum class Telltale : uint8_t {
  kNone,
  kCpuid,
  kRdtsc,
  kRdtscp,
  kXgetbv,
  kXsave,         // It would store every register that the host has.
  kFxsave,        // It would store the host's mask for MXCSR.
  kRandom,        // `rdrand` and `rdseed`.
  kCoreNumber,    // `rdpid`.
  kSegmentLimit,  // `lsl`, through which Linux also gives the core's number.
  kForbidden,     // Those that read the real core's counters, or the addresses of its tables. They fault.
};

Telltale telltale_of(const ZydisDecodedInstruction& instruction);

// Each one's opcode starts with this escape. Where the CPU cannot be made to trap it, `hlt` takes the escape's place.
inline constexpr uint8_t kOpcodeEscape = 0x0f;
inline constexpr uint8_t kTelltaleStandIn = 0xf4;

// The telltale that `code` starts with, or that a stand-in there has replaced.
std::optional<Decoded> decode_telltale(ByteView code);

}  // namespace simclock::machine
