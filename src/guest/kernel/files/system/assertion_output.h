#pragma once

#include <string>

#include "guest/kernel/files/tree/node_file.h"

namespace simclock::kernel {

// An open scenario::kAssertionDevice. Each line goes straight to the records, where no power loss or restart can take
// it back, as one could from a file.
class AssertionOutput final : public NodeFile {
 public:
  using NodeFile::NodeFile;

  Result<size_t> read(Thread&, UserBuffer&) override { return 0; }
  Result<size_t> write(Thread& thread, UserBuffer& buffer) override;
  Result<int64_t> seek(int64_t, int) override { return 0; }

 private:
  std::string open_line_;
};

}  // namespace simclock::kernel
