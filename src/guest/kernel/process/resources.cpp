// Limits, and what a process has used. Only CPU time and pages are counted.

#include <sys/syscall.h>
#include <sys/times.h>

#include "guest/kernel/memory/page_charges.h"
#include "guest/kernel/memory/size_limits.h"
#include "guest/kernel/process/lifecycle.h"
#include "guest/kernel/process/process_syscalls.h"
#include "guest/kernel/time/cpu_limits.h"
#include "guest/machine/loader.h"

namespace simclock::kernel {
namespace {

constexpr rlim_t kMaxOpenFiles = scenario::ResourceLimit::kMostOpenFiles;
constexpr rlim_t kMaxThreads = 32768;

Status set_limit(const Process& caller, Process& target, uint32_t resource, const rlimit& wanted) {
  if (wanted.rlim_cur > wanted.rlim_max) {
    return Errno{EINVAL};
  }
  if ((wanted.rlim_max > target.limits[resource].rlim_max && !caller.credentials.has(CAP_SYS_RESOURCE)) ||
      (resource == RLIMIT_NOFILE && wanted.rlim_max > kMaxOpenFiles)) {
    return Errno{EPERM};
  }
  target.limits[resource] = wanted;
  watch_cpu_limits(target);
  if (resource == RLIMIT_STACK && target.memory == caller.memory) {
    machine::grow_stack(*target.memory, wanted.rlim_cur);
  }
  return {};
}

SyscallResult sys_prlimit(Thread& thread, int pid, uint32_t resource, UserPtr<rlimit> wanted, UserPtr<rlimit> old) {
  Process& target = *TRY(find_process(thread, pid));
  if (&target != &thread.process() && !may_inspect(thread.process(), target)) {
    return Errno{EPERM};
  }
  if (resource >= RLIM_NLIMITS) {
    return Errno{EINVAL};
  }
  const rlimit previous = target.limits[resource];
  if (wanted) {
    const rlimit limit = TRY(wanted.read());
    TRY(set_limit(thread.process(), target, resource, limit));
  }
  return old.write_if_set(previous);
}

SyscallResult sys_getrlimit(Thread& thread, uint32_t resource, UserPtr<rlimit> result) {
  return result ? sys_prlimit(thread, 0, resource, {}, result) : Errno{EFAULT};
}

SyscallResult sys_setrlimit(Thread& thread, uint32_t resource, UserPtr<rlimit> wanted) {
  return wanted ? sys_prlimit(thread, 0, resource, wanted, {}) : Errno{EFAULT};
}

SyscallResult sys_getrusage(Thread& thread, int whose, UserPtr<rusage> result) {
  switch (whose) {
    case RUSAGE_SELF:
      return result.write(usage_of(thread.process().cpu_time, count_page_use(thread.process()),
                                   thread.process().switches(), thread.process().io));
    case RUSAGE_CHILDREN:
      return result.write(usage_of(thread.process().children_cpu_time, thread.process().pages.childrens,
                                   thread.process().children_switches, thread.process().children_io));
    case RUSAGE_THREAD:
      return result.write(usage_of(thread.cpu_time, {.peak_bytes = count_page_use(thread.process()).peak_bytes},
                                   thread.switches(), thread.io));
    default:
      return Errno{EINVAL};
  }
}

SyscallResult sys_times(Thread& thread, UserPtr<tms> result) {
  const Process& process = thread.process();
  TRY(result.write_if_set({process.cpu_time.user / kClockTick, process.cpu_time.system / kClockTick,
                           process.children_cpu_time.user / kClockTick,
                           process.children_cpu_time.system / kClockTick}));
  return thread.kernel().monotonic() / kClockTick;
}

}  // namespace

std::array<rlimit, RLIM_NLIMITS> default_limits() {
  std::array<rlimit, RLIM_NLIMITS> limits{};
  limits.fill({RLIM_INFINITY, RLIM_INFINITY});
  limits[RLIMIT_STACK].rlim_cur = 8 << 20;
  limits[RLIMIT_CORE].rlim_cur = 0;
  limits[RLIMIT_NOFILE] = {kMaxOpenFiles, kMaxOpenFiles};
  limits[RLIMIT_NPROC] = limits[RLIMIT_SIGPENDING] = {kMaxThreads, kMaxThreads};
  limits[RLIMIT_MSGQUEUE] = {819200, 819200};
  limits[RLIMIT_NICE] = limits[RLIMIT_RTPRIO] = {0, 0};
  return limits;
}

rusage usage_of(const CpuTime& cpu_time, const PageUse& pages, const Switches& switches, const IoCounts& io) {
  constexpr uint64_t kBlock = 512;
  rusage usage{};
  usage.ru_utime = to_timeval(cpu_time.user);
  usage.ru_stime = to_timeval(cpu_time.system);
  usage.ru_maxrss = static_cast<long>(pages.peak_bytes / machine::kKiB);
  usage.ru_minflt = static_cast<long>(pages.faults);
  usage.ru_majflt = static_cast<long>(io[kMajorFaults]);
  usage.ru_inblock = static_cast<long>(io[kBytesFromDisk] / kBlock);
  usage.ru_oublock = static_cast<long>(io[kBytesToDisk] / kBlock);
  usage.ru_nvcsw = static_cast<long>(switches.voluntary);
  usage.ru_nivcsw = static_cast<long>(switches.involuntary);
  return usage;
}

void add_resource_syscalls(SyscallTable& table) {
  table.add<sys_prlimit>(SYS_prlimit64);
  table.add<sys_getrlimit>(SYS_getrlimit);
  table.add<sys_setrlimit>(SYS_setrlimit);
  table.add<sys_getrusage>(SYS_getrusage);
  table.add<sys_times>(SYS_times);
}

}  // namespace simclock::kernel
