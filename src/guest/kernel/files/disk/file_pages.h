#pragma once

#include <cstdint>

#include "guest/kernel/files/disk/disk_work.h"
#include "guest/kernel/files/disk/page_set.h"
#include "guest/kernel/files/storage/undo_log.h"

namespace simclock::kernel {

class Disk;

// What a write brings that its pages did not have.
enum class Novelty : uint8_t { kNone, kData, kDataAndRoom };

// One file's share of the disk and of its cache.
class FilePages {
 public:
  static constexpr uint64_t kMostBytes = uint64_t{1} << 42;

  // `given_bytes` came with the guest. They take none of its room, and start in the cache if that has room for them.
  FilePages(Disk& disk, uint64_t given_bytes);
  FilePages(const FilePages&) = delete;
  ~FilePages();

  [[nodiscard]] Disk& disk() const { return disk_; }
  // The pages that hold any of these bytes, and those that hold nothing else.
  [[nodiscard]] Pages touched_by(uint64_t offset, uint64_t length) const;
  [[nodiscard]] Pages covered_by(uint64_t offset, uint64_t length) const;
  [[nodiscard]] Pages all() const { return touched_by(0, kMostBytes); }
  // For pages that are counted from the file's start.
  [[nodiscard]] Pages on_disk(Pages own) const {
    return own.empty() ? Pages{} : Pages{first_page_ + own.first, first_page_ + own.end};
  }
  [[nodiscard]] uint64_t offset_of(uint64_t page) const { return (page - first_page_) * Pages::kBytesEach; }

  // These go by the pages that hold data or are reserved. The last two give an offset at or past that one.
  [[nodiscard]] uint64_t count() const { return filled_.count(); }
  [[nodiscard]] uint64_t next_data(uint64_t offset) const;
  [[nodiscard]] uint64_t next_hole(uint64_t offset) const;

  // See Disk::failed.

  // How many of these bytes the disk has room for.
  [[nodiscard]] uint64_t room_for(uint64_t offset, uint64_t length) const;
  void allocate(uint64_t offset, uint64_t length);
  // They hold data from now on, and take room.
  void note_data(Pages pages);
  // Makes a hole of them.
  void discard(Pages pages);
  // For a direct transfer, which must meet what the disk has, and not pages that it never took.
  void drop_failed(uint64_t offset, uint64_t length) const;
  // Each adds to `work` what the writer must wait for. The first reads the pages that a write covers only in part, and
  // gives how many of its bytes come before one that the disk fails to read.
  uint64_t fetch_edges(uint64_t offset, uint64_t length, DiskWork& work) const;
  void note_write(uint64_t offset, uint64_t length, DiskWork& work);
  void note_direct_write(uint64_t offset, uint64_t length, DiskWork& work);
  [[nodiscard]] Novelty novelty_of(uint64_t offset, uint64_t length) const;
  // Gives the instant until which their writer is held back.
  Instant note_stores(uint64_t offset, uint64_t length);
  [[nodiscard]] DiskWork direct_read(uint64_t offset, uint64_t length) const;

  // In the background, and no more than the cache holds.
  void prefetch(uint64_t offset, uint64_t length) const;

  // A file that is deleted and closed takes no room, unless a power loss brings it back.
  void release();
  void revive();
  // For an undo log.
  void describe_room(uint64_t offset, uint64_t length, const RoomVisitor& visit) const;
  void restore_room(uint64_t start, uint64_t end, uint8_t room);

  uint32_t mappings_that_wait = 0;  // See MappedReads.

 private:
  [[nodiscard]] uint64_t sector_at(uint64_t offset) const;

  Disk& disk_;
  uint64_t first_page_;
  PageSet filled_;  // Those that hold data or are reserved. Every fstat and lseek asks how many they are.
  uint32_t released_ = 0;
};

}  // namespace simclock::kernel
