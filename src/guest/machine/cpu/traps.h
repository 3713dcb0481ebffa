#pragma once

#include <signal.h>

#include <array>
#include <cstddef>
#include <cstdint>

namespace simclock::machine {

// Comes for every Machine::kTick of CPU time.
inline constexpr int kTickSignal = SIGVTALRM;

// `int $0xa2`, which stands in for `cpuid` where that cannot be made to fault.
inline constexpr std::array<uint8_t, 2> kCpuidStandIn{0xcd, 0xa2};

// An instruction that we answer in the CPU's place.
struct Emulated {
  enum class Kind : uint8_t { kNone, kCpuid, kRdtsc, kRdtscp };
  Kind kind = Kind::kNone;
  size_t size = 0;
};
// `code` has just raised a protection fault, so all its bytes can be read.
Emulated recognise_emulated(const uint8_t* code);

// Ticks do not stop translated code. This gives how many have come there since it was last called.
int take_translated_ticks();

// Once for each worker. Throws InputError if the host lacks a feature.
void install_traps(bool use_cpuid_faulting);
// Turns on Syscall User Dispatch and the tick, which a new host process does not inherit.
void arm_this_process();

}  // namespace simclock::machine
