#include "guest/kernel/files/system/core_text.h"

#include <fmt/format.h>

#include <bit>

#include "cpu/features.h"
#include "cpu/model.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/system/text.h"

namespace simclock::kernel {
namespace {

struct CoreTimes {
  CpuTime used;
  Duration interrupts{};
  Duration niced{};
  Duration idle{};
  Duration disk_wait{};
  uint32_t disk_waiters = 0;

  void add(const Kernel& kernel, const Core& core) {
    used += core.used;
    interrupts += core.interrupts;
    niced += core.niced;
    disk_wait += core.disk_wait_until(kernel.now());
    disk_waiters += core.disk_waiters;
    idle += core.truly_idle_until(kernel.now()) - core.disk_wait_until(kernel.now()) + guest::kUptimeAtStart;
  }
  [[nodiscard]] std::string ticks() const {
    return format(" %ld %ld %ld %ld %ld 0 %ld 0 0 0\n", std::max(used.user - niced, 0ns) / kClockTick,
                  niced / kClockTick, used.system / kClockTick, idle / kClockTick, disk_wait / kClockTick,
                  interrupts / kClockTick);
  }
};

CoreTimes times_of_all_cores(Kernel& kernel) {
  CoreTimes times;
  for (const Core& core : kernel.scheduler().cores()) {
    times.add(kernel, core);
  }
  return times;
}

std::string hundredths(Duration span) { return format("%ld.%02ld", span / 1s, span % 1s / 10ms); }

}  // namespace

std::string proc_cpuinfo(const Subject& about) {
  const size_t cores = about.kernel.scheduler().cores().size();
  const std::string flags = fmt::format("{}", fmt::join(cpu::announced_features(), " "));
  std::string text;
  for (size_t core = 0; core < cores; ++core) {
    text += format(
        "processor\t: %zu\nvendor_id\t: %s\ncpu family\t: %d\nmodel\t\t: %d\nmodel name\t: %s\nstepping\t: 0\n"
        "cpu MHz\t\t: 1000.000\ncache size\t: 512 KB\nphysical id\t: 0\nsiblings\t: %zu\ncore id\t\t: %zu\n"
        "cpu cores\t: %zu\napicid\t\t: %zu\nfpu\t\t: yes\ncpuid level\t: 13\nflags\t\t: %s\nbogomips\t: 2000.00\n"
        "clflush size\t: 64\ncache_alignment\t: 64\naddress sizes\t: 48 bits physical, 48 bits virtual\n\n",
        core, cpu::kVendor, cpu::kFamily, cpu::kModel, cpu::kName, cores, core, cores, core, flags.c_str());
  }
  return text;
}

std::string proc_loadavg(const Subject& about) {
  Kernel& kernel = about.kernel;
  std::string text;
  for (const uint64_t load : kernel.scheduler().load_averages(kernel.now())) {
    const uint64_t rounded = (load * 200 + (1 << LoadAverage::kFractionBits)) >> (LoadAverage::kFractionBits + 1);
    text += format("%lu.%02lu ", rounded / 100, rounded % 100);
  }
  return text + format("%zu/%zu %d\n", kernel.scheduler().runnable_count(), kernel.processes().thread_count(),
                       kernel.processes().last_pid());
}

std::string proc_stat(const Subject& about) {
  Kernel& kernel = about.kernel;
  const Scheduler& scheduler = kernel.scheduler();
  const CoreTimes all = times_of_all_cores(kernel);
  std::string text = "cpu " + all.ticks();
  for (size_t index = 0; index < scheduler.cores().size(); ++index) {
    CoreTimes times;
    times.add(kernel, scheduler.cores()[index]);
    text += format("cpu%zu", index) + times.ticks();
  }
  return text + format("intr %lu\nctxt %lu\nbtime %ld\nprocesses %d\nprocs_running %zu\nprocs_blocked %u\n",
                       scheduler.interrupt_count(), scheduler.context_switches(),
                       (kernel.realtime() - kernel.monotonic()) / 1s, kernel.processes().last_pid(),
                       scheduler.runnable_count(), all.disk_waiters);
}

std::string proc_uptime(const Subject& about) {
  return hundredths(about.kernel.monotonic()) + " " + hundredths(times_of_all_cores(about.kernel).idle) + "\n";
}

std::string core_mask(Kernel& kernel, uint64_t cores) {
  const int digits = static_cast<int>(kernel.scheduler().cores().size() + 3) / 4;
  return digits <= 8 ? format("%0*lx", digits, cores)
                     : format("%0*lx,%08lx", digits - 8, cores >> 32, cores & UINT32_MAX);
}

std::string core_list(uint64_t cores) {
  std::string text;
  while (cores != 0) {
    const int first = std::countr_zero(cores);
    const int last = first + std::countr_one(cores >> first) - 1;
    text += (text.empty() ? "" : ",") + (first == last ? format("%d", first) : format("%d-%d", first, last));
    cores &= ~uint64_t{1} << last;
  }
  return text;
}

}  // namespace simclock::kernel
