#pragma once

// For the definitions of the functions between a guest's loop and its code, so that the linker makes one frame of them.
// The CPU predicts returns from one stack. Each return of ours would take an entry of the guest's, and each call leave
// it one of ours, so both would be mispredicted at every system call. See
// journal/decisions/machine/one-frame-round-guest-code.md.
#define SIMCLOCK_INLINE_WHEN_LINKED _Pragma("GCC diagnostic ignored \"-Wattributes\"") [[gnu::always_inline]]
