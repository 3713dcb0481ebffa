#pragma once

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

// The alternate stack as sigaltstack reports it, SS_ONSTACK included.
AlternateStack describe_alternate_stack(const Thread& thread);
Status set_alternate_stack(Thread& thread, AlternateStack stack);

// Builds Linux's signal frame and points the thread at the handler. `mask_to_restore` returns with sigreturn.
void enter_handler(Thread& thread, const siginfo_t& info, SignalSet mask_to_restore);
// Restores all that enter_handler saved, from the frame at the thread's stack pointer.
Status leave_handler(Thread& thread);

}  // namespace simclock::kernel
