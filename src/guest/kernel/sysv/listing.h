#pragma once

// How ipcs lists System V objects: an _INFO command gives the highest index, and a _STAT command the object there.
// Here an object's index is its id.

#include <sys/ipc.h>

#include "guest/kernel/core/syscall.h"

namespace simclock::kernel {

template <class Info, class Map>
SyscallResult report_info(const Map& by_id, uint64_t address, const Info& info) {
  TRY(UserPtr<Info>{address}.write(info));
  return by_id.empty() ? 0 : by_id.rbegin()->first;
}

template <class Record>
SyscallResult report_status(int id, int command, uint64_t address, const Record& status) {
  TRY(UserPtr<Record>{address}.write(status));
  return command == IPC_STAT ? 0 : id;
}

}  // namespace simclock::kernel
