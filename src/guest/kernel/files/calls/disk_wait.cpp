#include "guest/kernel/files/calls/disk_wait.h"

#include <sys/uio.h>

#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {

GuestDiskWait GuestDiskWait::for_sync(Node& node, uint64_t offset, uint64_t length) {
  if (node.mount() != Mount::kDisk) {
    return {};
  }
  GuestDiskWait wait{{.flush = true}, std::make_shared<PendingSync>(node.volume())};
  if (auto* file = dynamic_cast<RegularFile*>(&node); file != nullptr && file->has_unsynced_changes()) {
    wait.sync->cover(*file, offset, length);
    wait.work.to_write = file->pages()->touched_by(offset, length);
  }
  return wait;
}

GuestDiskWait GuestDiskWait::after_write(OpenRegularFile& file, int flags) {
  const bool syncs = (file.status_flags & O_DSYNC) != 0 || (flags & (RWF_DSYNC | RWF_SYNC)) != 0;
  GuestDiskWait wait{file.take_work_of_writes(syncs)};
  if (const Pages written = wait.work.to_write; wait.work.flush) {
    const uint64_t offset = file.file().pages()->offset_of(written.first);
    wait.sync = for_sync(file.file(), offset, written.count() * Pages::kBytesEach).sync;
  }
  return wait;
}

Instant GuestDiskWait::advance(Kernel& kernel) {
  const Instant next = kernel.files().volume().disk().advance(work);
  if (next <= kernel.now() && sync && !work.failed) {
    std::exchange(sync, nullptr)->finish();
  }
  return next;
}

bool waits_for_disk(Thread& thread, GuestDiskWait wait, DiskStage stage) {
  const Instant next = wait.advance(thread.kernel());
  if (next <= thread.kernel().now() && !wait.work.failed) {
    return false;
  }
  CallState& call = thread.call;
  const Instant put_aside = std::exchange(call.deadline, next);
  wait.call_deadline = put_aside == kNever ? kNever : Instant{thread.kernel().clocks().elapsed(put_aside)};
  call.deadline_base = TimeBase::kTrue;
  call.disk_wait = std::make_shared<GuestDiskWait>(std::move(wait));
  call.stage = stage;
  return true;
}

bool go_on_at_disk(Thread& thread) {
  CallState& call = thread.call;
  if (thread.deadline_passed()) {
    call.deadline = call.disk_wait->advance(thread.kernel());
  }
  if (!thread.deadline_passed() || call.disk_wait->work.failed) {
    return true;
  }
  call.deadline = thread.kernel().true_instant(std::exchange(call.disk_wait, nullptr)->call_deadline);
  call.deadline_base = TimeBase::kMonotonic;
  return false;
}

SyscallResult block_or_fail(Thread& thread) {
  const CallState& call = thread.call;
  if (!thread.deadline_passed()) {
    return thread.block(OnSignal::kIgnore);
  }
  return call.stage == kFetched && call.progress > 0 ? SyscallResult(call.progress) : Errno{EIO};
}

bool waits_to_fetch(Thread& thread, File& file, int64_t offset, size_t count) {
  OpenRegularFile* open = on_disk(file);
  return std::exchange(thread.call.stage, kNotAtDisk) != kFetched && open != nullptr &&
         waits_for_disk(thread, {open->begin_cached_read(offset, count)}, kFetched);
}

bool waits_to_map(Thread& thread, int fd, uint64_t offset, uint64_t length) {
  if (thread.call.retried) {
    return still_waits_for_disk(thread) && !thread.deadline_passed();  // It never fails for the disk's sake.
  }
  const Result<File*> file = thread.descriptors().get(fd);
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
