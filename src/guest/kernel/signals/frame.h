#pragma once

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

// The alternate stack as sigaltstack reports it, SS_ONSTACK included.
AlternateStack describe_alternate_stack(const Thread& thread);
Status set_alternate_stack(Thread& thread, AlternateStack stack);

// Restores all that enter_handler saved, from the frame at the thread's stack pointer.
Status leave_handler(Thread& thread);

}  // namespace simclock::kernel
