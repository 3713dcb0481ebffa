#pragma once

// A copy cannot wait. So the paths and structures that a call is given are read before its first attempt, in case they
// lie in mapped pages that the disk has yet to read. files/calls/source_wait.h has the bytes that it writes or sends.

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

// Whether the thread must sleep until the disk has read them. An argument that the disk has failed to read is replaced
// by a bad address, so that the call does not ask for it again.
bool waits_for_inputs(Thread& thread, const SyscallSignature& kinds, SyscallArguments& arguments);

// When the disk will have read all the pages that this attempt at a call has used so far.
Instant inputs_read_by(const Thread& thread);

}  // namespace simclock::kernel
