#pragma once

#include <cstdint>

namespace simclock::kernel {

// Call it for all that is written to a guest's own scratch folder. It ends the worker, naming the guest that has most
// there, before their files take the last of the host's disk, which the records and checkpoints need.
void take_host_room(uint64_t bytes);
[[noreturn]] void end_worker_for_full_disk();

}  // namespace simclock::kernel
