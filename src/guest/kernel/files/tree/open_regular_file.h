#pragma once

#include "guest/kernel/files/tree/node_file.h"
#include "guest/kernel/files/tree/regular_file.h"

namespace simclock::kernel {

class OpenRegularFile final : public SeekableFile {
 public:
  // What O_DIRECT aligns to.
  static constexpr size_t kSectorBytes = 512;

  using SeekableFile::SeekableFile;

  Result<size_t> write(Thread& thread, UserBuffer& buffer) override;
  Result<size_t> read_at(Thread& thread, UserBuffer& buffer, uint64_t offset) override;
  Result<size_t> write_at(Thread& thread, UserBuffer& buffer, uint64_t offset) override;
  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override;
  SyscallResult fcntl(Thread& thread, int command, uint64_t argument) override;
  Result<std::shared_ptr<machine::Mappable>> mappable(int protection, bool shared) override;

  RegularFile& file() { return static_cast<RegularFile&>(*node()); }

 private:
  Status check_alignment(const UserBuffer& buffer, uint64_t offset);
};

// Holds a file of `size` bytes against RLIMIT_FSIZE, and raises SIGXFSZ if it is too large.
Status check_size_limit(Thread& thread, uint64_t size);

}  // namespace simclock::kernel
