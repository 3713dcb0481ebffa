#pragma once

// Makes pages ready before they are used, for MAP_POPULATE, MADV_POPULATE_* and mlock.

#include "guest/kernel/core/thread.h"
#include "guest/machine/layout.h"

namespace simclock::kernel {

// As if by loads, by stores, or by stores only where a private mapping may write.
enum class Populating : uint8_t { kToRead, kToWrite, kToKeep };

// Reads the files' pages in turn, as the functions of disk_wait.h do. The call's progress is the address up to which it
// has begun.
bool waits_to_populate(Thread& thread, machine::Range range);
// It stops, and returns false, at a page that is closed, lies past its file's end, has no room or fails to be read.
bool populate(Thread& thread, machine::Range range, Populating how);

}  // namespace simclock::kernel
