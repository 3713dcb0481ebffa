#pragma once

#include <functional>
#include <memory>

#include "base/packet.h"
#include "guest/guest.h"
#include "guest/machine/machine.h"

namespace simclock::guest {

// Readies this process to hold process guests: traps, signal stacks, the table of system calls. Call it once, after
// set_world. The process must have one thread and no address randomisation, and be linked against simclock_kernel.
// From then on `rdtsc` traps, so the caller tells wall time by a coarse clock or a real system call.
// Throws InputError if the host lacks a feature.
void prepare_process_guests(const machine::HostOptions& options);

std::unique_ptr<Guest> start_process_guest(GuestId id, uint32_t slot);
std::unique_ptr<Guest> restore_process_guest(GuestId id, uint32_t slot, ByteSource& image);

}  // namespace simclock::guest
