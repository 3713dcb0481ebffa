#pragma once

namespace simclock {

// The exit status of a worker that gives up, by which its agent knows what to do about it.
enum class WorkerExit : int {
  kHostFailed = 1,
  kGuestsFillDisk = 3,
  kOtherVersionOfHostsFile = 4,
  kDiskRefusedFiles = 5,
};

constexpr bool is_worker_exit(int status) {
  using enum WorkerExit;
  const WorkerExit exit{status};
  return exit == kHostFailed || exit == kGuestsFillDisk || exit == kOtherVersionOfHostsFile ||
         exit == kDiskRefusedFiles;
}

}  // namespace simclock
