#pragma once

// How a call waits for the disk. It starts each attempt with still_waits_for_disk, and whenever one of these functions
// returns true it returns block_or_fail. Its `stage` then tells it what it has waited for.

#include <functional>
#include <memory>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/tree/open_regular_file.h"
#include "guest/kernel/files/tree/pending_sync.h"

namespace simclock::kernel {

enum DiskStage : uint32_t { kNotAtDisk, kAtBuffer, kFetched, kFetchedInPart, kStored };

struct GuestDiskWait {
  DiskWork work;
  std::shared_ptr<PendingSync> sync;  // Nothing of it is safe until the work is done.
  Instant call_deadline = kNever;     // In the guest's own time, whose drift may change meanwhile.
  std::function<void(CallState&)> on_failure;
  bool may_end_short = false;  // It reads through the cache, so after a failure its call takes what is there.
  bool goes_on_to_next_disk = false;
  bool is_killable = false;

  // The work of fsync or fdatasync, or of a sync of some whole pages. `through` is the open file that asks, if any.
  enum class Synced : uint8_t { kAll, kData };
  static GuestDiskWait for_sync(Node& node, File* through, Synced what, uint64_t offset = 0,
                                uint64_t length = RegularFile::kLargestSize);
  // For syncfs, which hears of failed writes.
  static GuestDiskWait for_sync_of_disk(Drive& drive, File* through);
  // For sync. It takes the disks from that one on, one after another.
  static GuestDiskWait for_sync_of_all(Volume& volume, size_t first_disk = 0);
  // What the writes that have just been made leave to wait for. `flags` are those of pwritev2.
  static GuestDiskWait after_write(OpenRegularFile& file, int flags);
  // As Disk::advance.
  Instant advance(Kernel& kernel);
  // Of the instant that it has given.
  [[nodiscard]] TimeBase time_base() const { return time_of_disk(work.disk); }
};

// Null unless it is a regular file or a raw device on a disk.
inline OpenRegularFile* on_disk(File& file) {
  const Node* node = file.node();
  return node != nullptr && node->is_on_disk() ? dynamic_cast<OpenRegularFile*>(&file) : nullptr;
}

bool waits_for_disk(Thread& thread, GuestDiskWait wait, DiskStage stage);
bool go_on_at_disk(Thread& thread);
inline bool still_waits_for_disk(Thread& thread) { return thread.call.disk_wait && go_on_at_disk(thread); }
// Blocks, or gives EIO once the disk has failed the work.
SyscallResult block_or_fail(Thread& thread);

// All of an fsync or fdatasync, for some whole pages.
SyscallResult sync_file(Thread& thread, int fd, GuestDiskWait::Synced what, uint64_t offset, uint64_t length);

// For sendfile and its like, which go through the cache. Once the wait is over it does not look again, so the call
// makes progress even if the pages have gone already.
// After a failure it cuts `count` to what is cached, or gives EIO.
Result<bool> waits_to_fetch(Thread& thread, File& file, int64_t offset, size_t& count);
// If the disk fails them, the file's position goes back. So must the call's progress, and whatever else the writes have
// moved: `take_back` does that.
template <class TakeBack>
bool waits_after_write(Thread& thread, File& file, int flags, TakeBack take_back) {
  OpenRegularFile* open = on_disk(file);
  if (open == nullptr) {
    return false;
  }
  const OpenRegularFile::Move move = open->take_move();
  if (!waits_for_disk(thread, GuestDiskWait::after_write(*open, flags), kStored)) {
    return false;
  }
  thread.call.disk_wait->on_failure = [open, move, take_back = std::move(take_back)](CallState& call) {
    open->go_back(move);
    take_back(call);
  };
  return true;
}
// A copy would submit the reads of all its mapped pages at once, and one from a file may be of any length. So
// they are read in turns beforehand. The call blocks while this is true, and a failure is left for the copy to meet.
bool waits_for_buffer(Thread& thread, const UserBuffer& buffer, size_t count);
// For an mmap that reads all its pages at once.
bool waits_to_map(Thread& thread, int fd, uint64_t offset, uint64_t length);

}  // namespace simclock::kernel
