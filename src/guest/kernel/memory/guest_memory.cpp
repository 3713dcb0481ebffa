#include "guest/kernel/memory/guest_memory.h"

#include <algorithm>
#include <csignal>
#include <map>
#include <string>
#include <vector>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/signals/signals.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

using machine::TouchedPages;

uint64_t limit_of(const Kernel& kernel) { return kernel.spec().memory_bytes; }

// One that is bound to exit is about to give its memory back.
std::vector<Process*> holders_of_memory(Kernel& kernel) {
  std::vector<Process*> holders = kernel.processes().all();
  std::erase_if(holders, [](const Process* process) { return !process->memory || process->exit_status; });
  return holders;
}

uint64_t bytes_of(const Process* process) { return process->memory->touched.bytes(); }

uint64_t bytes_held_by(const std::vector<Process*>& holders) {
  std::map<uint64_t, std::vector<const TouchedPages*>> families;
  for (const Process* process : holders) {
    std::vector<const TouchedPages*>& family = families[process->memory->lineage().founder];
    if (process->memory.use_count() == 1 || std::ranges::count(family, &process->memory->touched) == 0) {
      family.push_back(&process->memory->touched);
    }
  }
  uint64_t bytes = 0;
  for (const auto& [founder, family] : families) {
    bytes += TouchedPages::bytes_together(family);
  }
  return bytes;
}

bool hold_more_than(const std::vector<Process*>& holders, uint64_t limit) {
  uint64_t if_unshared = 0;
  for (const Process* process : holders) {
    if_unshared += bytes_of(process);
  }
  return if_unshared > limit && bytes_held_by(holders) > limit;
}

}  // namespace

bool has_memory_limit(const Kernel& kernel) { return limit_of(kernel) != 0; }

uint64_t total_memory(const Kernel& kernel) {
  return has_memory_limit(kernel) ? machine::page_floor(limit_of(kernel)) : machine::kGuestRamBytes;
}

uint64_t used_memory(Kernel& kernel) {
  return std::min(bytes_held_by(holders_of_memory(kernel)), total_memory(kernel));
}

void enforce_memory_limit(Kernel& kernel) {
  while (has_memory_limit(kernel)) {
    const std::vector<Process*> holders = holders_of_memory(kernel);
    if (!hold_more_than(holders, limit_of(kernel))) {
      return;
    }
    const Process& victim = **std::ranges::max_element(holders, {}, bytes_of);
    kernel.warn("it ran out of memory (`memory` is " + std::to_string(limit_of(kernel) / machine::kMiB) +
                " MiB), and its OOM killer killed " + victim.name);
    for (Process* process : holders) {
      if (process->memory == victim.memory) {
        doom(*process, SIGKILL);
      }
    }
  }
}

}  // namespace simclock::kernel
