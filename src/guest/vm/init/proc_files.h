#pragma once

// What init learns of the programs from /proc.

#include <sys/types.h>

#include <cstdint>

namespace simclock::vm {

// A signal that only stops it counts as ignored. One that it ignores but blocks can still be read, and counts as
// caught.
enum class Reaction : uint8_t { kDies, kCatches, kIgnores };
// Ask just after sending the signal, while programs are still held.
Reaction reaction_of(pid_t pid, int signal);

// Whether all its threads sleep, and the first does not block the signal, as it would in a handler.
bool sleeps_after(pid_t pid, int signal);

// Whether some TCP socket listens on the port, at an address that other guests can reach.
bool is_listening(uint16_t port);

}  // namespace simclock::vm
