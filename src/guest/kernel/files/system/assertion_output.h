#pragma once

#include "guest/kernel/files/tree/node_file.h"

namespace simclock::kernel {

// An open scenario::kAssertionDevice. Each write goes straight to the records, where no power loss or restart can take
// it back, as one could from a file.
class AssertionOutput final : public NodeFile {
 public:
  using NodeFile::NodeFile;

  Result<size_t> read(Thread&, UserBuffer&) override { return 0; }
  Result<size_t> write(Thread& thread, UserBuffer& buffer) override;
  Result<size_t> write_at(Thread& thread, UserBuffer& buffer, uint64_t) override { return write(thread, buffer); }
  Result<int64_t> seek(int64_t, int) override { return 0; }
  SyscallResult ioctl(Thread& thread, uint32_t request, uint64_t argument) override;
};

}  // namespace simclock::kernel
