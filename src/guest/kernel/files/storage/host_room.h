#pragma once

namespace simclock::kernel {

// It names the guest that has most files.
[[noreturn]] void end_worker_for_full_disk();

}  // namespace simclock::kernel
