#include "guest/machine/cpu/host_usage.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

namespace simclock::machine {

// The vDSO would read the time stamp counter, which traps.
Duration host_cpu_time() {
  timespec reading{};
  syscall(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, &reading);
  return std::chrono::seconds{reading.tv_sec} + Duration{reading.tv_nsec};
}

uint64_t host_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

}  // namespace simclock::machine
