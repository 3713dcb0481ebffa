#pragma once

#include <cstdint>

#include "guest/kernel/files/disk/disk_work.h"

namespace simclock::kernel {

class Contents;
class Disk;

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

  // How many of these bytes the disk has room for.
  [[nodiscard]] uint64_t room_for(uint64_t offset, uint64_t length) const;
  void allocate(uint64_t offset, uint64_t length);
  // Makes a hole of them.
  void discard(Pages pages);
  // Each adds to `work` what the writer must wait for.
  void note_write(uint64_t offset, uint64_t length, DiskWork& work);
  void note_direct_write(uint64_t offset, uint64_t length, DiskWork& work);
  [[nodiscard]] DiskWork direct_read(uint64_t offset, uint64_t length) const;

  // A file that is deleted and closed takes no room, unless a power loss brings it back.
  void release();
  void revive();
  bool is_first_use_since_power_loss();
  // Finds data that has come by no write: through a mapping, or back after a power loss.
  void survey(const Contents& contents);

 private:
  void note_data(Pages pages);

  Disk& disk_;
  uint64_t first_page_;
  uint32_t released_ = 0;
  uint32_t power_losses_seen_;
};

}  // namespace simclock::kernel
