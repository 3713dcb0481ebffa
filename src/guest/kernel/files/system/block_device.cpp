#include "guest/kernel/files/system/block_device.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/sysmacros.h>

#include <array>

#include "guest/kernel/core/process.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/calls/disk_wait.h"
#include "guest/kernel/files/disk/read_ahead.h"
#include "guest/kernel/files/tree/drive.h"

namespace simclock::kernel {

BlockDevice::BlockDevice(const NodeInfo& info) : RegularFile(info) { fill_disk(drive().disk().settings().size); }

void BlockDevice::describe(struct stat& status) const {
  Node::describe(status);  // NOLINT(bugprone-parent-virtual-call): a device shows no size.
  status.st_rdev = status.st_dev;
  status.st_dev = makedev(facts_of(Mount::kDevices).major, facts_of(Mount::kDevices).minor);
}

Result<std::shared_ptr<File>> BlockDevice::open(Process& /*process*/, int flags) {
  if ((flags & O_EXCL) != 0 && is_claimed_) {
    return Errno{EBUSY};
  }
  return std::make_shared<OpenBlockDevice>(*this, flags);
}

OpenBlockDevice::OpenBlockDevice(BlockDevice& device, int flags)
    : OpenRegularFile(device.shared_from_this(), flags), device_(device), has_claim_((flags & O_EXCL) != 0) {
  ++device_.openers_;
  device_.is_claimed_ |= has_claim_;
}

// As on Linux, a device is cached only while it is open. The last close waits for its dirty pages, and does not flush.
OpenBlockDevice::~OpenBlockDevice() {
  device_.is_claimed_ &= !has_claim_;
  if (--device_.openers_ == 0) {
    Disk& disk = device_.drive().disk();
    const Pages all = device_.pages()->all();
    disk.start_writing(all);
    disk.hold_caller_for(all);
    disk.cache.drop_clean(all);
  }
}

Result<int64_t> OpenBlockDevice::seek(int64_t offset, int whence) {
  const uint64_t base = whence == SEEK_SET ? 0 : whence == SEEK_CUR ? position_ : device_.size();
  if (whence > SEEK_END || base + offset > device_.size()) {
    return Errno{EINVAL};
  }
  position_ = base + offset;
  return static_cast<int64_t>(position_);
}

SyscallResult OpenBlockDevice::ioctl(Thread& thread, uint32_t request, uint64_t argument) {
  if (thread.call.stage == kStored) {
    return still_waits_for_disk(thread) ? block_or_fail(thread) : SyscallResult(0);
  }
  const UserPtr<int> number{argument};
  const UserPtr<uint64_t> large_number{argument};
  switch (request) {
    case BLKGETSIZE64:
      return large_number.write(device_.size());
    case BLKGETSIZE:
      return large_number.write(device_.size() / kSectorBytes);
    case BLKSSZGET:
    case BLKPBSZGET:
    case BLKIOMIN:
      return number.write(kSectorBytes);
    case BLKBSZGET:
      return number.write(kBlockBytes);
    case BLKIOOPT:
    case BLKALIGNOFF:
    case BLKROGET:
    case BLKDISCARDZEROES:
      return number.write(0);
    case BLKROTATIONAL:
      return UserPtr<uint16_t>{argument}.write(device_.drive().is_rotational() ? 1 : 0);
    case BLKRAGET:
    case BLKFRAGET:
      return large_number.write(ReadAhead::kUsualWindow * Pages::kBytesEach / kSectorBytes);
    case BLKFLSBUF: {
      if (!thread.process().credentials.has(CAP_SYS_ADMIN)) {
        return Errno{EACCES};
      }
      device_.drop_clean_pages(0, device_.size());
      const DiskWork work{.to_write = device_.pages()->all(), .disk = device_.drive().disk().number()};
      return waits_for_disk(thread, {work}, kStored) ? block_or_fail(thread) : SyscallResult(0);
    }
    case BLKDISCARD:
    case BLKZEROOUT: {
      const auto [offset, length] = TRY(UserPtr<std::array<uint64_t, 2>>{argument}.read());
      return open_for_writing() ? zero(thread, offset, length) : Errno{EBADF};
    }
    case BLKSECDISCARD:
      return Errno{open_for_writing() ? EOPNOTSUPP : EBADF};
    case BLKRRPART:
      return Errno{thread.process().credentials.has(CAP_SYS_ADMIN) ? EINVAL : EACCES};  // It has no partitions.
    case BLKROSET:
    case BLKBSZSET:
    case BLKRASET:
    case BLKFRASET:
      thread.kernel().warn("ioctl: the settings of a raw device cannot be changed");
      [[fallthrough]];
    default:
      return Errno{ENOTTY};
  }
}

SyscallResult OpenBlockDevice::allocate(Thread& thread, int mode, uint64_t offset, uint64_t length) {
  if ((mode & FALLOC_FL_KEEP_SIZE) != 0 && offset < device_.size()) {
    length = std::min(length, device_.size() - offset);
  }
  if ((mode & ~FALLOC_FL_KEEP_SIZE) == 0) {
    return Errno{offset + length > device_.size() || (offset | length) % kSectorBytes != 0 ? EINVAL : EOPNOTSUPP};
  }
  return zero(thread, offset, length);
}

SyscallResult OpenBlockDevice::zero(Thread& thread, uint64_t offset, uint64_t length) {
  if ((offset | length) % kSectorBytes != 0 || length == 0 || offset > device_.size() ||
      length > device_.size() - offset) {
    return Errno{EINVAL};
  }
  Disk& disk = device_.drive().disk();
  const DiskWork work{
      .direct_bytes = kSectorBytes, .is_doomed = disk.will_fail_direct_write(kSectorBytes), .disk = disk.number()};
  if (!work.is_doomed) {
    device_.zero_directly(offset, length);
  }
  return waits_for_disk(thread, {work}, kStored) ? block_or_fail(thread) : SyscallResult(0);
}

}  // namespace simclock::kernel
