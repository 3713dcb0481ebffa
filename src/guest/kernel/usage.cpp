#include "guest/kernel/usage.h"

#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/kernel/net/network_stack.h"

namespace simclock::kernel {
namespace {

using guest::Usage;

// A core's time is booked only at its guest's next step. This adds what will then be found to have passed by `at`.
CpuTime used_until(const Core& core, Instant at) {
  const auto passed = [at](Duration ahead, Instant end) { return ahead - std::clamp(end - at, 0ns, ahead); };
  CpuTime used = core.used;
  used.system +=
      core.interrupts + passed(core.work_ahead, core.work_ends) + passed(core.interrupts_ahead, core.interrupt_ended);
  if (core.current != nullptr) {
    const CpuTime& owed = core.current->owed;
    used += {passed(owed.user, core.reached + owed.user), passed(owed.system, core.reached + owed.total())};
  }
  return used;
}

}  // namespace

void read_usage(Kernel& kernel, const Cpu& cpu, Instant at, Usage& usage) {
  const Scheduler& scheduler = kernel.scheduler();
  Usage::Figures& figures = usage.figures;
  usage.goes_on = scheduler.load() > 0;
  for (size_t index = 0; const Core& core : scheduler.cores()) {
    CpuTime used = used_until(core, at);
    used.user += cpu.resting().share_of(index++, at - kStart - used.total());
    figures[Usage::kCpu] += used.total().count();
    figures[Usage::kUserCpu] += used.user.count();
    usage.goes_on |= core.reached > at;
  }
  figures[Usage::kRunQueue] = scheduler.time_in_run_queue(at).count();
  figures[Usage::kDiskWait] = scheduler.time_waited_for_disk(at).count();
  figures[Usage::kRetransmits] = static_cast<int64_t>(kernel.network().tcp_retransmits());

  Volume& volume = kernel.files().volume();
  for (const auto& drive : volume.drives()) {
    drive->disk().statistics.add_to(usage, at);
  }
  const MemoryShares memory = share_out_memory(kernel);
  figures[Usage::kMemory] =
      counts_pages(kernel) ? static_cast<int64_t>(memory.used + memory.in_memory_files) : Usage::kUnknown;
  figures[Usage::kCache] = static_cast<int64_t>(memory.cached);
  figures[Usage::kDirty] = static_cast<int64_t>(volume.file_memory().totals().dirty * Pages::kBytesEach);
}

}  // namespace simclock::kernel
