#pragma once

#include <cstdint>

namespace simclock::kernel {

class Thread;

// Whether the call that the thread has just made with success changes or syncs a file. rax has its result by now.
bool was_disk_call(Thread& thread, uint32_t number);

}  // namespace simclock::kernel
