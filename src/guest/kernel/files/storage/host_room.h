#pragma once

#include <cstdint>

namespace simclock::kernel {

// Call it for all that is written to the scratch folder for guests. It ends the worker, naming the guest that has most
// there, before their files take the last of the host's disk, which the records and checkpoints need.
void take_host_room(uint64_t bytes);

}  // namespace simclock::kernel
