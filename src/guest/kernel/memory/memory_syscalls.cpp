#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <vector>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/calls/disk_wait.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/memory/locking.h"
#include "guest/kernel/memory/page_charges.h"
#include "guest/kernel/memory/page_ins.h"
#include "guest/kernel/memory/pinned_pages.h"
#include "guest/kernel/memory/populating.h"
#include "guest/kernel/memory/residency.h"
#include "guest/kernel/memory/roaming.h"
#include "guest/kernel/memory/size_limits.h"
#include "guest/kernel/syscall_groups.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

using machine::AddressSpace;
using machine::kPageSize;
using machine::MemoryLock;
using machine::OnFork;
using machine::Range;

constexpr int kMadviseDontNeedLocked = 24;
constexpr int kMadviseCollapse = 25;
constexpr uint64_t kSharedMemoryAlwaysAllowed = 64 * machine::kGiB;

AddressSpace& memory_of(Thread& thread) { return *thread.process().memory; }

Result<Range> pages_from(uint64_t address, uint64_t length) {
  const Range range{address, machine::page_ceil(address + length)};
  if (!machine::is_page_aligned(address) || range.end < range.start || range.size() < length) {
    return Errno{EINVAL};
  }
  return range;
}

Range writable_pages(uint64_t address, uint64_t length, int protection) {
  return (protection & PROT_WRITE) != 0 ? Range{address, machine::page_ceil(address + length)} : Range{};
}

Status require_mapped(Thread& thread, Range range) {
  return memory_of(thread).is_mapped(range) ? Status{} : Errno{ENOMEM};
}

Status choose_backing(Thread& thread, int descriptor, machine::MapRequest& request) {
  const bool shared = (request.flags & MAP_TYPE) != MAP_PRIVATE;
  if ((request.flags & MAP_ANONYMOUS) == 0) {
    File* file = TRY(thread.file(descriptor));
    request.offset = TRY(file->offset_to_map(request.offset));
    request.file = TRY(file->mappable(request.protection, shared));
    auto* regular = dynamic_cast<RegularFile*>(file->node());
    if (regular != nullptr && (request.protection & PROT_EXEC) != 0 && regular->is_forbidden_as_code()) {
      return Errno{EPERM};
    }
    if (regular != nullptr && request.file) {
      RegularFile::keep_open(*request.file, TRY(thread.share_file(descriptor)));
    }
    if (regular != nullptr && !regular->is_installed() && (request.flags & MAP_DENYWRITE) == 0) {
      regular->read_on_demand(*request.file);
    }
    if (regular != nullptr &&
        (RegularFile::reads_of(*request.file) == nullptr || (request.protection & PROT_EXEC) != 0)) {
      regular->note_read(request.offset, request.length);
    }
    request.may_write =
        (file->status_flags & O_ACCMODE) == O_RDWR && (regular == nullptr || !regular->is_sealed_against_writes());
  }
  if (shared && !request.file && request.length > 0) {
    if (request.length > ((request.flags & MAP_NORESERVE) != 0
                              ? RegularFile::kLargestSize
                              : std::max(kSharedMemoryAlwaysAllowed, memory_of(thread).largest_commitment))) {
      return Errno{ENOMEM};
    }
    request.file = TRY(thread.kernel().files().create_shared_memory(machine::page_ceil(request.length), "/dev/zero"));
    request.offset = 0;
  }
  // The price of `exec` stands for the faults of the loader's mappings.
  if (RegularFile* file = request.file ? RegularFile::behind(*request.file) : nullptr;
      file != nullptr && (request.flags & MAP_DENYWRITE) == 0) {
    file->price_faults(*request.file);
  }
  return {};
}

// For the result of a call that may have added mappings. One grant can hold more of those than the worker has room for.
SyscallResult after_growth(Thread& thread, SyscallResult result, Range opened = {}) {
  note_mapping_call(thread.process(), result.value() >= 0 ? opened : Range{});
  memory_of(thread).leave_worker_if_crowded();
  return result;
}

bool populates(int flags) {
  return (flags & MAP_LOCKED) != 0 || (flags & (MAP_POPULATE | MAP_NONBLOCK)) == MAP_POPULATE;
}

// The use of a library and of code cannot be watched.
bool reads_file_at_once(int protection, int flags) {
  return (flags & MAP_ANONYMOUS) == 0 && protection != PROT_NONE &&
         ((protection & PROT_EXEC) != 0 || (flags & MAP_DENYWRITE) != 0 || populates(flags));
}

SyscallResult sys_mmap(Thread& thread, uint64_t address, uint64_t length, int protection, int flags, int descriptor,
                       uint64_t offset) {
  const int type = flags & MAP_TYPE;
  if ((flags & MAP_ANONYMOUS) == 0) {
    TRY(thread.file(descriptor));
  }
  if (length == 0 || (type != MAP_PRIVATE && type != MAP_SHARED && type != MAP_SHARED_VALIDATE)) {
    return Errno{EINVAL};
  }
  constexpr int kValidFlags = MAP_TYPE | MAP_FIXED | MAP_ANONYMOUS | MAP_32BIT | MAP_GROWSDOWN | MAP_DENYWRITE |
                              MAP_EXECUTABLE | MAP_LOCKED | MAP_NORESERVE | MAP_POPULATE | MAP_NONBLOCK | MAP_STACK |
                              MAP_HUGETLB;
  if (type == MAP_SHARED_VALIDATE && (flags & ~kValidFlags) != 0) {
    return Errno{EOPNOTSUPP};
  }
  if ((flags & MAP_HUGETLB) != 0) {
    return Errno{(flags & MAP_ANONYMOUS) != 0 ? ENOMEM : EINVAL};  // No huge pages are set aside.
  }
  if ((flags & MAP_LOCKED) != 0 && !may_lock(thread.process())) {
    return Errno{EPERM};
  }
  flags |= memory_of(thread).lock_of_new_mappings == MemoryLock::kWhole ? MAP_LOCKED : 0;
  if ((flags & MAP_LOCKED) != 0 ? !may_lock_more(thread.process(), length) : !may_map_more(thread.process(), length)) {
    return Errno{EAGAIN};
  }
  if (reads_file_at_once(protection, flags) && waits_to_map(thread, descriptor, offset, length)) {
    return block_or_fail(thread);
  }
  machine::MapRequest request{address, length, protection, flags, nullptr, offset};
  const Range replaced = (flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == MAP_FIXED
                             ? Range{address, machine::page_ceil(address + length)}
                             : Range{};
  if (!may_grow(thread.process(), length,
                {.protection = static_cast<uint8_t>(protection), .kind = request.kind(), .shared = type != MAP_PRIVATE},
                replaced)) {
    return Errno{ENOMEM};
  }
  if (memory_of(thread).must_roam_for(request)) {
    return roam_and_try_again(thread);
  }
  // A program that gives MAP_FIXED_NOREPLACE is ready for a refusal. Java 21 tries several places for its heap so.
  if (!replaced.within({machine::kLowMemory.end, machine::kBelowArenas.start}).empty()) {
    thread.kernel().warn("a process guest cannot have a fixed mapping between 1.5 and 64 GiB");
  }
  TRY(choose_backing(thread, descriptor, request));
  uint64_t start = 0;
  TRY(sparing_pinned_pages(thread.process(), {replaced}, [&]() -> Status {
    start = TRY(memory_of(thread).map(request));
    return {};
  }));
  const Range writable = writable_pages(start, length, protection);
  if (populates(flags)) {
    populate(thread, {start, machine::page_ceil(start + length)}, Populating::kToKeep);
  }
  return after_growth(thread, static_cast<int64_t>(start), writable);
}

SyscallResult sys_munmap(Thread& thread, uint64_t address, uint64_t length) {
  const auto unmap = [&] { return memory_of(thread).unmap(address, length); };
  return after_growth(thread, sparing_pinned_pages(thread.process(), {Range{address, address + length}}, unmap));
}

bool is_forbidden_as_code(const machine::Region& region) {
  const RegularFile* file = region.file ? RegularFile::behind(*region.file) : nullptr;
  return file != nullptr && file->is_forbidden_as_code();
}

SyscallResult sys_mprotect(Thread& thread, uint64_t address, uint64_t length, int protection) {
  if ((protection & PROT_EXEC) != 0 && address < address + length &&
      std::ranges::any_of(memory_of(thread).regions().overlapping({address, address + length}), is_forbidden_as_code)) {
    return Errno{EACCES};
  }
  const Range writable = writable_pages(address, length, protection);
  if (!may_make_writable(thread.process(), writable)) {
    return Errno{ENOMEM};
  }
  const Status changed = memory_of(thread).protect(address, length, protection);
  if (changed) {
    populate_locked(thread, writable);
  }
  return after_growth(thread, changed, writable);
}

SyscallResult sys_pkey_mprotect(Thread& thread, uint64_t address, uint64_t length, int protection, int key) {
  return key == -1 ? sys_mprotect(thread, address, length, protection) : Errno{EINVAL};
}

SyscallResult sys_mremap(Thread& thread, uint64_t address, uint64_t old_length, uint64_t new_length, int flags,
                         uint64_t new_address) {
  const machine::Region* old = memory_of(thread).regions().find(address);
  const bool locks_more =
      old != nullptr && old->lock != MemoryLock::kNone && new_length > machine::page_ceil(old_length);
  if (locks_more && !may_lock_more(thread.process(), new_length - machine::page_ceil(old_length))) {
    return Errno{EAGAIN};
  }
  const machine::RemapRequest request{address, old_length, new_length, flags, new_address};
  if (memory_of(thread).must_roam_for(request)) {
    return roam_and_try_again(thread);
  }
  const Range kept{address, address + machine::page_ceil(std::min(old_length, new_length))};
  const Range replaced = (flags & MREMAP_FIXED) != 0 ? Range{new_address, new_address + new_length} : Range{};
  const uint64_t given_up = (flags & MREMAP_DONTUNMAP) != 0 ? 0 : machine::page_ceil(old_length);
  if (old != nullptr && new_length > given_up && !may_grow(thread.process(), new_length - given_up, *old, replaced)) {
    return Errno{ENOMEM};
  }
  uint64_t start = 0;
  TRY(sparing_pinned_pages(thread.process(), {Range{kept.end, address + old_length}, replaced}, [&]() -> Status {
    start = TRY(memory_of(thread).remap(request));
    return {};
  }));
  note_moved_pages(thread.process(), kept, start);
  if (locks_more) {
    const Range added{start + machine::page_ceil(old_length), start + machine::page_ceil(new_length)};
    fetch_mapped_pages(thread, added);
    populate_locked(thread, added);
  }
  return after_growth(thread, static_cast<int64_t>(start), writable_pages(start, new_length, PROT_WRITE));
}

SyscallResult sys_brk(Thread& thread, uint64_t address) {
  const uint64_t old_end = memory_of(thread).layout.heap.end;
  const auto may_add = [&](uint64_t bytes) {
    return may_map_more(thread.process(), bytes) &&
           may_grow(thread.process(), bytes, {.protection = PROT_WRITE, .kind = machine::RegionKind::kHeap});
  };
  if (address < memory_of(thread).layout.heap.start || address > machine::kUserAddressLimit ||
      (address > machine::page_ceil(old_end) && !may_add(address - machine::page_ceil(old_end)))) {
    return static_cast<int64_t>(old_end);
  }
  const Status moved = sparing_pinned_pages(thread.process(), {Range{machine::page_ceil(address), old_end}}, [&] {
    return memory_of(thread).set_break(address) == address ? Status{} : Errno{ENOMEM};
  });
  const uint64_t end = moved ? address : old_end;
  const Range added{machine::page_ceil(old_end), machine::page_ceil(end)};
  populate_locked(thread, added);
  note_mapping_call(thread.process(), added);
  return static_cast<int64_t>(end);
}

bool is_only_a_hint(int advice) {
  static constexpr std::array kHints{MADV_MERGEABLE, MADV_UNMERGEABLE, MADV_HUGEPAGE,   MADV_NOHUGEPAGE,
                                     MADV_DONTDUMP,  MADV_DODUMP,      kMadviseCollapse};
  return std::ranges::find(kHints, advice) != kHints.end();
}

// The part before its first locked page.
Range unlocked_prefix(Thread& thread, Range range) {
  for (const machine::Region& region : memory_of(thread).regions().overlapping(range)) {
    if (region.lock != MemoryLock::kNone) {
      return {range.start, region.range.within(range).start};
    }
  }
  return range;
}

// As on Linux, the advice is followed up to there.
Status up_to_a_lock(Thread& thread, Range range, Status (*follow)(Thread&, Range)) {
  const Range unlocked = unlocked_prefix(thread, range);
  const Status followed = unlocked.empty() ? Status{} : follow(thread, unlocked);
  return unlocked.end == range.end ? followed : Errno{EINVAL};
}

Status discard(Thread& thread, Range range) {
  Status discarded;  // It fails for a hole, but only once it has dropped the pages around that.
  TRY(sparing_pinned_pages(thread.process(), {range}, [&] {
    release_locked_pages(thread.process(), range);
    discarded = memory_of(thread).discard(range);
    return Status{};
  }));
  note_mapping_call(thread.process());
  return discarded;
}

// Linux names a page that cannot be had differently for madvise and for mlock.
SyscallResult wait_and_populate(Thread& thread, Range range, Populating how, int no_page) {
  TRY(require_mapped(thread, range));
  if (waits_to_populate(thread, range)) {
    return thread.deadline_passed() ? SyscallResult(Errno{no_page}) : thread.block(OnSignal::kIgnore);
  }
  const bool is_whole = populate(thread, range, how);
  note_mapping_call(thread.process());
  return is_whole ? Status{} : Errno{no_page};
}

Status require_protection(Thread& thread, Range range, int needed) {
  const auto allows = [needed](const machine::Region& region) { return (region.protection & needed) != 0; };
  return std::ranges::all_of(memory_of(thread).regions().overlapping(range), allows) ? Status{} : Errno{EINVAL};
}

// The file hears of it as it would from fallocate, so that it gives the room back and its journal has the hole.
Status punch_hole(Thread& thread, Range range) {
  TRY(require_mapped(thread, range));
  for (const machine::Region& region : memory_of(thread).regions().overlapping(range)) {
    if (!region.shared || !region.may_write) {
      return Errno{region.file ? EACCES : EINVAL};
    }
  }
  for (const machine::Region& region : memory_of(thread).regions().overlapping(range)) {
    region.file->on_writable();
    const Range part = region.offsets_of(region.range.within(range)).within({0, RegularFile::kLargestSize});
    if (RegularFile* file = RegularFile::behind(*region.file); file != nullptr && !part.empty()) {
      TRY(file->fill_with_zeros(part.start, part.size()));
      if (part.contains(file->size())) {
        file->contents().clear_tail();
      }
    }
  }
  return {};
}

SyscallResult sys_madvise(Thread& thread, uint64_t address, uint64_t length, int advice) {
  const Range range = TRY(pages_from(address, length));
  AddressSpace& memory = memory_of(thread);
  const auto has_file = [](const machine::Region& region) { return region.file != nullptr; };
  switch (advice) {
    case MADV_FREE:  // Linux may drop the pages at any later time. At once is the repeatable choice.
      return std::ranges::any_of(memory.regions().overlapping(range), has_file) ? Errno{EINVAL}
                                                                                : up_to_a_lock(thread, range, discard);
    case MADV_DONTNEED:
      return up_to_a_lock(thread, range, discard);
    case kMadviseDontNeedLocked:
      return discard(thread, range);
    case MADV_COLD:
    case MADV_PAGEOUT:
      return up_to_a_lock(thread, range, require_mapped);
    case MADV_POPULATE_WRITE:
      TRY(require_protection(thread, range, PROT_WRITE));
      return wait_and_populate(thread, range, Populating::kToWrite, EFAULT);
    case MADV_POPULATE_READ:
      TRY(require_protection(thread, range, PROT_READ));
      return wait_and_populate(thread, range, Populating::kToRead, EFAULT);
    case MADV_WILLNEED:
      fetch_mapped_pages(thread, range);
      return require_mapped(thread, range);
    case MADV_NORMAL:
    case MADV_RANDOM:
    case MADV_SEQUENTIAL:
      expect_random_use(thread, range, advice == MADV_RANDOM);
      return require_mapped(thread, range);
    case MADV_REMOVE:
      return up_to_a_lock(thread, range, punch_hole);
    case MADV_DONTFORK:
      return memory.set_on_fork(range, OnFork::kOmit);
    case MADV_WIPEONFORK:
      return memory.set_on_fork(range, OnFork::kWipe);
    case MADV_DOFORK:
      return memory.set_on_fork(range, OnFork::kOmit, false);
    case MADV_KEEPONFORK:
      return memory.set_on_fork(range, OnFork::kWipe, false);
    default:
      return is_only_a_hint(advice) ? require_mapped(thread, range) : Errno{EINVAL};
  }
}

// Syncs the shared mappings in turn. The call's progress is the address up to which it has begun.
bool waits_to_sync(Thread& thread, Range range) {
  int64_t& begun_until = thread.call.progress;
  for (const machine::Region& region : memory_of(thread).regions().overlapping(range)) {
    RegularFile* file = region.shared ? RegularFile::behind(*region.file) : nullptr;
    const Range part = region.range.within({std::max<uint64_t>(range.start, begun_until), range.end});
    // Linux syncs nothing through a mapping that could never be written to.
    if (file == nullptr || part.empty() || !region.may_write) {
      continue;
    }
    begun_until = static_cast<int64_t>(part.end);
    const uint64_t offset = std::min(region.over(part).offset, RegularFile::kLargestSize);
    if (waits_for_disk(thread,
                       GuestDiskWait::for_sync(*file, RegularFile::kept_open_by(*region.file),
                                               GuestDiskWait::Synced::kData, offset, part.size()),
                       kStored)) {
      return true;
    }
  }
  return false;
}

SyscallResult sys_msync(Thread& thread, uint64_t address, uint64_t length, int flags) {
  const Range range = TRY(pages_from(address, length));
  if ((flags & ~(MS_ASYNC | MS_SYNC | MS_INVALIDATE)) != 0 || (flags & (MS_ASYNC | MS_SYNC)) == (MS_ASYNC | MS_SYNC)) {
    return Errno{EINVAL};
  }
  if ((flags & MS_INVALIDATE) != 0 && unlocked_prefix(thread, range).end < range.end) {
    return Errno{EBUSY};
  }
  if (still_waits_for_disk(thread) || ((flags & MS_SYNC) != 0 && waits_to_sync(thread, range))) {
    return block_or_fail(thread);
  }
  return require_mapped(thread, range);
}

SyscallResult sys_mincore(Thread& thread, uint64_t address, uint64_t length, UserBytes residency) {
  constexpr uint64_t kMostAtOnce = 64 * machine::kMiB;
  if (machine::is_page_aligned(address) && !Range{0, machine::kUserAddressLimit}.contains(address, length)) {
    return Errno{ENOMEM};
  }
  const Range range = TRY(pages_from(address, length));
  TRY(require_mapped(thread, range));
  for (uint64_t at = range.start; at < range.end; at += kMostAtOnce) {
    const Bytes resident = find_resident_pages(memory_of(thread), range.within({at, at + kMostAtOnce}));
    note_mapping_call(thread.process());
    TRY(machine::copy_to_user(residency.address + (at - range.start) / kPageSize, resident));
  }
  return 0;
}

template <MemoryLock kLock>
SyscallResult sys_lock(Thread& thread, uint64_t address, uint64_t length) {
  // As on Linux, the length may wrap round to nothing, but the end may not.
  const uint64_t start = machine::page_floor(address);
  const Range range{start, start + machine::page_ceil(length + address % kPageSize)};
  if (kLock != MemoryLock::kNone && !thread.call.retried) {
    if (!may_lock(thread.process())) {
      return Errno{EPERM};
    }
    if (!may_lock_more(thread.process(), range.size(), range)) {
      return Errno{ENOMEM};
    }
  }
  if (range.empty()) {
    // Linux's usual RLIMIT_MEMLOCK would have refused it, but to root.
    const bool is_limited = kLock != MemoryLock::kNone && !thread.process().credentials.has(CAP_IPC_LOCK);
    return range.end == start ? Status{} : Errno{is_limited ? ENOMEM : EINVAL};
  }
  if (kLock == MemoryLock::kNone) {
    release_locked_pages(thread.process(), range);
  }
  TRY(memory_of(thread).set_lock(range, kLock));
  return kLock == MemoryLock::kWhole ? wait_and_populate(thread, range, Populating::kToKeep, ENOMEM) : 0;
}

SyscallResult sys_mlock2(Thread& thread, uint64_t address, uint64_t length, int flags) {
  if ((flags & ~MLOCK_ONFAULT) != 0) {
    return Errno{EINVAL};
  }
  return flags == 0 ? sys_lock<MemoryLock::kWhole>(thread, address, length)
                    : sys_lock<MemoryLock::kOnFault>(thread, address, length);
}

Status lock_all(Process& process, int flags) {
  if ((flags & ~(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT)) != 0 || (flags & ~MCL_ONFAULT) == 0) {
    return Errno{EINVAL};
  }
  if (!may_lock(process)) {
    return Errno{EPERM};
  }
  const MemoryLock lock = (flags & MCL_ONFAULT) != 0 ? MemoryLock::kOnFault : MemoryLock::kWhole;
  if ((flags & MCL_CURRENT) != 0) {
    if (!may_lock_all(process)) {
      return Errno{ENOMEM};
    }
    process.memory->lock_all(lock);
  }
  process.memory->lock_of_new_mappings = (flags & MCL_FUTURE) != 0 ? lock : MemoryLock::kNone;
  return {};
}

// It never fails for the disk's sake.
SyscallResult sys_mlockall(Thread& thread, int flags) {
  if (!thread.call.retried) {
    TRY(lock_all(thread.process(), flags));
  }
  if ((flags & (MCL_CURRENT | MCL_ONFAULT)) == MCL_CURRENT) {
    if (waits_to_populate(thread, machine::kAllAddresses) && !thread.deadline_passed()) {
      return thread.block(OnSignal::kIgnore);
    }
    populate_locked(thread, machine::kAllAddresses);
  }
  note_mapping_call(thread.process());
  return 0;
}

SyscallResult sys_munlockall(Thread& thread) {
  release_locked_pages(thread.process(), machine::kAllAddresses);
  memory_of(thread).lock_of_new_mappings = MemoryLock::kNone;
  memory_of(thread).lock_all(MemoryLock::kNone);
  return 0;
}

}  // namespace

void add_memory_syscalls(SyscallTable& table) {
  table.add<sys_mmap>(SYS_mmap);
  table.add<sys_munmap>(SYS_munmap);
  table.add<sys_mprotect>(SYS_mprotect);
  table.add<sys_pkey_mprotect>(SYS_pkey_mprotect);
  table.add<sys_mremap>(SYS_mremap);
  table.add<sys_brk>(SYS_brk);
  table.add<sys_madvise>(SYS_madvise);
  table.add<sys_msync>(SYS_msync);
  table.add<sys_mincore>(SYS_mincore);
  table.add<sys_lock<MemoryLock::kWhole>>(SYS_mlock);
  table.add<sys_lock<MemoryLock::kNone>>(SYS_munlock);
  table.add<sys_mlock2>(SYS_mlock2);
  table.add<sys_mlockall>(SYS_mlockall);
  table.add<sys_munlockall>(SYS_munlockall);
  // As on a Linux built without NUMA or protection keys, which programs expect to meet.
  table.add<sys_fail<ENOSPC>>(SYS_pkey_alloc);
  table.add<sys_fail<EINVAL>>(SYS_pkey_free);
  for (const int number : {SYS_get_mempolicy, SYS_set_mempolicy, SYS_mbind, SYS_migrate_pages, SYS_move_pages}) {
    table.add<sys_fail<ENOSYS>>(number);
  }
}

}  // namespace simclock::kernel
