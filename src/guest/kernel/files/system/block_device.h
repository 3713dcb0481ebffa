#pragma once

#include <cstdint>
#include <memory>

#include "guest/kernel/files/tree/open_regular_file.h"
#include "guest/kernel/files/tree/regular_file.h"

namespace simclock::kernel {

// A raw disk. It is a file of fixed size that fills a drive of its own, and lies in /dev.
class BlockDevice final : public RegularFile {
 public:
  explicit BlockDevice(const NodeInfo& info);

  void describe(struct stat& status) const override;
  // It is told of O_EXCL.
  Result<std::shared_ptr<File>> open(Process& process, int flags) override;

 private:
  friend class OpenBlockDevice;

  uint32_t openers_ = 0;
  bool is_claimed_ = false;
};

class OpenBlockDevice final : public OpenRegularFile {
 public:
  OpenBlockDevice(BlockDevice& device, int flags);
  ~OpenBlockDevice() override;

  Result<int64_t> seek(int64_t offset, int whence) override;
  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override;
  // fallocate, for arguments that would do for a file.
  SyscallResult allocate(Thread& thread, int mode, uint64_t offset, uint64_t length);

 private:
  // One request to the disk, whatever the length. Like a write, it is safe only after the next flush.
  SyscallResult zero(Thread& thread, uint64_t offset, uint64_t length);

  BlockDevice& device_;
  bool has_claim_;
};

}  // namespace simclock::kernel
