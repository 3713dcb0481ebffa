#include "guest/kernel/memory/roaming.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>

#include "guest/kernel/files/tree/regular_file.h"

namespace simclock::kernel {
namespace {

// Past the yard, every use must end as one past the file's end does: by the kernel's own look at the page. So must any
// that goes with one of the file's bytes in the same copy.
bool needs_more_than_yard(const machine::Region& region, machine::Range yard) {
  constexpr uint64_t kLongestCopy = 4 * machine::kGiB;
  const RegularFile* file = RegularFile::behind(*region.file);
  return file == nullptr || RegularFile::reads_of(*region.file) == nullptr || region.ever_code ||
         file->size() > yard.size() - kLongestCopy;
}

bool may_place_past_yard(const machine::Registers& call, const machine::AddressSpace& memory) {
  const machine::Range own = memory.slot().user();
  const auto protection = static_cast<int>(call.rdx), flags = static_cast<int>(call.r10);
  switch (call.rax) {
    case SYS_mmap:
      return memory.may_need_more_than_yard({call.rdi, call.rsi, protection, flags});
    case SYS_mremap:
      // One that grows may be given room to double.
      return !own.contains(call.rdi, std::max(call.rsi, call.rdx)) || (flags & MREMAP_FIXED) != 0 ||
             memory.may_need_more_than_yard({.length = 2 * machine::page_ceil(call.rdx), .flags = MAP_PRIVATE});
    case SYS_mprotect:
      return (protection & PROT_EXEC) != 0 && !own.contains(call.rdi, call.rsi);
    case SYS_shmat:
      return true;
    default:
      return false;
  }
}

}  // namespace

bool may_outgrow_yard(Thread& thread) {
  const machine::AddressSpace& memory = *thread.process().memory;
  const machine::Slot slot = memory.slot();
  return (thread.step == Step::kCall && may_place_past_yard(thread.context.registers, memory)) ||
         std::ranges::any_of(memory.regions().overlapping(slot.surroundings().front()),
                             [&](const machine::Region& region) { return needs_more_than_yard(region, slot.yard()); });
}

}  // namespace simclock::kernel
