#include "guest/kernel/files/calls/disk_wait.h"

#include <sys/mman.h>
#include <sys/uio.h>

#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

// No more than half the cache, since more would push its own start out.
std::vector<Pages> mapped_pages_of(Thread& thread, const std::vector<machine::Range>& parts) {
  const machine::AddressSpace& memory = *thread.process().memory;
  uint64_t taken = 0;
  std::vector<Pages> runs;
  for (const machine::Range part : parts) {
    const machine::Range whole{machine::page_floor(part.start), machine::page_ceil(part.end)};
    for (const machine::Region& region : memory.regions().overlapping(whole)) {
      const MappedReads* reads = region.file ? RegularFile::reads_of(*region.file) : nullptr;
      if (reads == nullptr || region.protection == PROT_NONE) {
        continue;
      }
      for (const machine::Range run : memory.parts_from_file(region, region.range.within(whole))) {
        const uint64_t most = reads->pages().disk().cache.capacity() / 2;
        const uint64_t length = std::min(run.size(), (most - std::min(most, taken)) * Pages::kBytesEach);
        runs.push_back(reads->pages().touched_by(region.over(run).offset, length));
        taken += runs.back().count();
      }
    }
  }
  return runs;
}

// On Linux a fatal signal ends only a wait for pages to be read into the cache, or for dirty pages to become fewer. A
// write that must first read a page waits for that to the end.
bool is_killable(const DiskWork& work, DiskStage stage, Instant now) {
  const bool is_only_held_back = work.backlog_pages > 0 && !work.flush && work.answered <= now;
  return work.direct_bytes == 0 && (stage != kStored || is_only_held_back);
}

}  // namespace

GuestDiskWait GuestDiskWait::for_sync(Node& node, File* through, Synced what, uint64_t offset, uint64_t length) {
  GuestDiskWait wait;
  if (node.is_on_disk()) {
    wait.sync = node.drive().begin_sync(node, what == Synced::kData, offset, length, wait.work);
    wait.work.asks.listener = NodeFile::listener_of(through);
  }
  return wait;
}

GuestDiskWait GuestDiskWait::for_sync_of_disk(Drive& drive, File* through) {
  GuestDiskWait wait;
  wait.sync = drive.begin_sync_of_all(wait.work);
  wait.work.asks = {.whole_disk = through != nullptr, .listener = NodeFile::listener_of(through)};
  return wait;
}

GuestDiskWait GuestDiskWait::for_sync_of_all(Volume& volume, size_t first_disk) {
  Drive& drive = volume.drive(first_disk);
  // Linux writes a raw device's dirty pages, and does not flush it.
  GuestDiskWait wait = drive.is_raw()
                           ? GuestDiskWait{{.to_write = Pages::of_disk(first_disk), .disk = drive.disk().number()}}
                           : for_sync_of_disk(drive, nullptr);
  wait.goes_on_to_next_disk = first_disk + 1 < volume.drives().size();
  return wait;
}

GuestDiskWait GuestDiskWait::after_write(OpenRegularFile& file, int flags) {
  const bool syncs_all = (file.status_flags & O_SYNC) == O_SYNC || (flags & RWF_SYNC) != 0;
  const bool syncs = syncs_all || (file.status_flags & O_DSYNC) != 0 || (flags & RWF_DSYNC) != 0;
  GuestDiskWait wait{file.take_work_of_writes(syncs)};
  if (const Pages written = wait.work.to_write; wait.work.flush) {
    RegularFile& node = file.file();
    wait.sync = node.drive().begin_sync(node, !syncs_all, node.pages()->offset_of(written.first),
                                        written.count() * Pages::kBytesEach, wait.work);
    wait.work.asks.listener = NodeFile::listener_of(&file);
  }
  return wait;
}

Instant GuestDiskWait::advance(Kernel& kernel) {
  Volume& volume = kernel.files().volume();
  while (true) {
    const Instant next = volume.drive(work.to_read.empty() ? work.disk : work.to_read.disk()).disk().advance(work);
    if (next <= kernel.now() && sync && !work.failed) {
      std::exchange(sync, nullptr)->finish();
    }
    if (next > kernel.now() || !goes_on_to_next_disk) {
      return next;
    }
    GuestDiskWait of_next = for_sync_of_all(volume, work.disk + 1);
    of_next.call_deadline = call_deadline;
    *this = std::move(of_next);
  }
}

bool waits_for_disk(Thread& thread, GuestDiskWait wait, DiskStage stage) {
  wait.is_killable = is_killable(wait.work, stage, thread.kernel().now());
  const Instant next = wait.advance(thread.kernel());
  if (next <= thread.kernel().now() && !wait.work.failed) {
    return false;
  }
  CallState& call = thread.call;
  const Instant put_aside = std::exchange(call.deadline, next);
  wait.call_deadline = put_aside == kNever ? kNever : Instant{thread.kernel().clocks().elapsed(put_aside)};
  call.deadline_base = wait.time_base();
  call.disk_wait = std::make_shared<GuestDiskWait>(std::move(wait));
  call.stage = stage;
  return true;
}

bool go_on_at_disk(Thread& thread) {
  CallState& call = thread.call;
  if (thread.deadline_passed()) {
    call.deadline = call.disk_wait->advance(thread.kernel());
    call.deadline_base = call.disk_wait->time_base();
  }
  if (!thread.deadline_passed() || (call.disk_wait->work.failed && !call.disk_wait->may_end_short)) {
    return true;
  }
  call.stage = call.disk_wait->work.failed ? kFetchedInPart : call.stage;
  call.deadline = thread.kernel().true_instant(std::exchange(call.disk_wait, nullptr)->call_deadline);
  call.deadline_base = TimeBase::kMonotonic;
  return false;
}

SyscallResult block_or_fail(Thread& thread) {
  const CallState& call = thread.call;
  if (!thread.deadline_passed()) {
    return call.disk_wait && !call.disk_wait->is_killable ? thread.block_unkillably() : thread.block(OnSignal::kIgnore);
  }
  const bool is_of_writes = call.disk_wait && call.disk_wait->on_failure;
  if (is_of_writes) {
    call.disk_wait->on_failure(thread.call);
  }
  return (call.stage == kFetched || is_of_writes) && call.progress > 0 ? SyscallResult(call.progress) : Errno{EIO};
}

Result<bool> waits_to_fetch(Thread& thread, File& file, int64_t offset, size_t& count) {
  OpenRegularFile* open = on_disk(file);
  const uint32_t stage = std::exchange(thread.call.stage, kNotAtDisk);
  if (open == nullptr || stage == kFetched) {
    return false;
  }
  if (stage == kFetchedInPart) {
    count = TRY(open->cached_part_of(offset, count));
    return false;
  }
  return waits_for_disk(thread, {.work = open->begin_cached_read(offset, count), .may_end_short = true}, kFetched);
}

// Meanwhile the call's progress is the number of runs that it has begun.
bool waits_for_buffer(Thread& thread, const UserBuffer& buffer, size_t count) {
  CallState& call = thread.call;
  const bool is_large = count > Pages::kPerGroup * Pages::kBytesEach;
  if (call.stage != kAtBuffer && (call.stage != kNotAtDisk || call.progress > 0 || !is_large)) {
    return false;
  }
  bool waits = still_waits_for_disk(thread);
  const std::vector<Pages> runs = waits ? std::vector<Pages>{} : mapped_pages_of(thread, buffer.ranges(count));
  while (!waits && call.progress < std::ssize(runs)) {
    waits = waits_for_disk(thread, {{.to_read = runs[call.progress++]}}, kAtBuffer);
  }
  if (waits && !thread.deadline_passed()) {
    return true;
  }
  call.disk_wait = nullptr;
  call.deadline = kNever;
  call.stage = kNotAtDisk;
  call.progress = 0;
  return false;
}

bool waits_to_map(Thread& thread, int fd, uint64_t offset, uint64_t length) {
  if (thread.call.retried) {
    return still_waits_for_disk(thread) && !thread.deadline_passed();  // It never fails for the disk's sake.
  }
  const Result<File*> file = thread.file(fd);
  OpenRegularFile* open = file && (*file)->open_for_reading() ? on_disk(**file) : nullptr;
  // Programs touch only a small part of their libraries.
  if (open == nullptr || open->file().is_installed()) {
    return false;
  }
  // More than this would push its own start out of the cache.
  const FilePages& pages = *open->file().pages();
  const uint64_t most = pages.disk().cache.capacity() / 2 * Pages::kBytesEach;
  return waits_for_disk(thread, {{.to_read = pages.touched_by(offset, std::min(length, most))}}, kFetched) &&
         !thread.deadline_passed();
}

}  // namespace simclock::kernel
