#pragma once

#include "guest/kernel/cpu/cpu.h"
#include "guest/usage.h"

namespace simclock::kernel {

// As Guest::read_usage. It runs in the worker's process, and writes nothing in the arena.
void read_usage(Kernel& kernel, const Cpu& cpu, Instant at, guest::Usage& usage);

}  // namespace simclock::kernel
