#include "guest/kernel/memory/guest_memory.h"

#include <algorithm>
#include <csignal>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/memory/buffer_memory.h"
#include "guest/kernel/memory/locking.h"
#include "guest/kernel/signals/signals.h"
#include "guest/machine/address_space.h"
#include "guest/machine/machine.h"

namespace simclock::kernel {
namespace {

using machine::TouchedPages;

// The records of buffers lie in the kernel's arena, whatever the guest's memory, and the allocator adds up to an
// eighth.
constexpr uint64_t kMostBufferBytes = 6 * machine::kGiB;
static_assert(kMostBufferBytes + kMostBufferBytes / 4 < machine::kArenaBytes);

// How long Linux waits for a victim to exit before it looks for the next.
constexpr Duration kPatienceWithAVictim = 2s;

uint64_t limit_of(const Kernel& kernel) { return kernel.spec().memory_bytes; }

// One that is bound to exit is about to give its memory back.
std::vector<Process*> holders_of_memory(Kernel& kernel) {
  std::vector<Process*> holders = kernel.processes().all();
  std::erase_if(holders, [](const Process* process) { return !process->memory || process->exit_status; });
  return holders;
}

uint64_t bytes_of(const Process* process) { return process->memory->touched.bytes(); }

// The cache cannot give these up. A private mapping that can be written to has copies instead.
uint64_t file_bytes_locked_by(const std::vector<Process*>& holders) {
  PageSet locked;
  for (const Process* process : holders) {
    for (const machine::Region& region : process->memory->regions().all()) {
      if (!region.may_have_own_pages()) {
        add_pages_charged_for(region, locked);
      }
    }
  }
  return locked.count() * Pages::kBytesEach;
}

uint64_t locked_file_bytes(Kernel& kernel) {
  uint64_t& most = kernel.files().volume().file_memory().most_locked_bytes;
  return most = most > 0 ? file_bytes_locked_by(holders_of_memory(kernel)) : 0;
}

uint64_t bytes_held_by(const std::vector<Process*>& holders) {
  if (holders.size() == 1) {
    return bytes_of(holders.front());
  }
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

uint64_t bytes_in_memory_files(Kernel& kernel) {
  return kernel.files().volume().pages_in_memory_rooms() * Pages::kBytesEach;
}

// It seldom looks at a process, since it is asked at every count of pages.
bool may_exceed_limit(Kernel& kernel) {
  return has_memory_limit(kernel) && kernel.machine().touched_bytes() + kernel.buffers().bytes() +
                                             bytes_in_memory_files(kernel) +
                                             kernel.files().volume().file_memory().most_locked_bytes >
                                         limit_of(kernel);
}

bool is_bound_to_exit(const Process* process) { return process->memory && process->exit_status; }

// It is bound to exit, and the disk does not keep it waiting.
bool is_leaving(const Process* process) {
  return is_bound_to_exit(process) && std::ranges::any_of(process->threads(), &Thread::runnable);
}

// What files in memory may give back once the disk lets a victim go. If there is any, it arranges a later check.
uint64_t await_bytes_of_victim(Kernel& kernel) {
  const auto& kill = kernel.files().volume().file_memory().last_oom_kill;
  const Instant given_up_at = kill.at + kPatienceWithAVictim;
  if (kernel.now() >= given_up_at || std::ranges::none_of(kernel.processes().all(), is_bound_to_exit)) {
    return 0;
  }
  kernel.buffers().check_by(given_up_at);
  return std::min(kill.bytes, bytes_in_memory_files(kernel));
}

// As on Linux, that includes the pages of shared memory that it has used.
uint64_t bytes_blamed_on(Process* process) {
  std::set<machine::Mappable*> mappings;
  uint64_t pages = 0;
  for (const machine::Region& region : process->memory->regions().all()) {
    if (region.shared && region.file && mappings.insert(region.file.get()).second) {
      pages += RegularFile::pages_of_memory_used_by(*region.file);
    }
  }
  return bytes_of(process) + file_bytes_locked_by({process}) + pages * Pages::kBytesEach;
}

// With no `memory`, they may have all that programs are told of.
bool has_too_many_buffers(Kernel& kernel) {
  return kernel.buffers().bytes_in_arena() > kMostBufferBytes || kernel.buffers().bytes() > total_memory(kernel);
}

// Empty if there is none.
std::string describe_shortage(Kernel& kernel, const std::vector<Process*>& holders) {
  // Any buffer or file in memory may be about to go with such a process. Its exit brings another check.
  const bool may_go = std::ranges::any_of(kernel.processes().all(), is_leaving);
  const uint64_t buffers = may_go ? 0 : kernel.buffers().bytes();
  const uint64_t in_files = may_go ? 0 : bytes_in_memory_files(kernel) - await_bytes_of_victim(kernel);
  if (may_exceed_limit(kernel) && bytes_held_by(holders) + locked_file_bytes(kernel) + in_files >
                                      limit_of(kernel) - std::min(buffers, limit_of(kernel))) {
    return "it ran out of memory (`memory` is " + std::to_string(limit_of(kernel) / machine::kMiB) + " MiB)";
  }
  if (buffers > 0 && has_too_many_buffers(kernel)) {
    return "its pipes and Unix sockets held more than a process guest has room for";
  }
  return {};
}

}  // namespace

bool has_memory_limit(const Kernel& kernel) { return limit_of(kernel) != 0; }

uint64_t total_memory(const Kernel& kernel) {
  return has_memory_limit(kernel) ? machine::page_floor(limit_of(kernel)) : machine::kGuestRamBytes;
}

uint64_t used_memory(Kernel& kernel) {
  return std::min(bytes_held_by(holders_of_memory(kernel)) + kernel.buffers().bytes(), total_memory(kernel));
}

uint64_t memory_kept_from_cache(Kernel& kernel) {
  return std::min(used_memory(kernel) + bytes_in_memory_files(kernel), total_memory(kernel));
}

MemoryShares share_out_memory(Kernel& kernel) {
  Volume& volume = kernel.files().volume();
  uint64_t left = total_memory(kernel);
  const auto take = [&](uint64_t bytes) {
    bytes = std::min(bytes, left);
    left -= bytes;
    return bytes;
  };
  MemoryShares shares{.total = left};
  shares.used = take(used_memory(kernel));
  shares.in_memory_files = take(bytes_in_memory_files(kernel));
  shares.cached = take(volume.file_memory().totals().cached * Pages::kBytesEach);
  shares.free = left;
  return shares;
}

void note_pages_in_memory(Kernel& kernel) {
  if (may_exceed_limit(kernel)) {
    kernel.buffers().check_soon();
  }
}

void enforce_memory_limit(Kernel& kernel) {
  while (may_exceed_limit(kernel) || has_too_many_buffers(kernel)) {
    const std::vector<Process*> holders = holders_of_memory(kernel);
    const std::string shortage = describe_shortage(kernel, holders);
    if (shortage.empty() || holders.empty()) {
      return;
    }
    const Process& victim = **std::ranges::max_element(holders, {}, bytes_blamed_on);
    kernel.warn(shortage + ", and its OOM killer killed " + victim.name);
    kernel.files().volume().file_memory().last_oom_kill = {kernel.now(), bytes_in_memory_files(kernel)};
    for (Process* process : holders) {
      if (process->memory == victim.memory) {
        doom(*process, SIGKILL);
      }
    }
  }
}

}  // namespace simclock::kernel
