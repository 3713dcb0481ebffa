#pragma once

#include <memory>
#include <vector>

#include "base/result.h"
#include "guest/kernel/files/file.h"

namespace simclock::kernel {

class Process;

// A copy of one is a forked child's table.
class DescriptorTable {
 public:
  // EBADF.
  [[nodiscard]] Result<File*> get(int descriptor) const;
  [[nodiscard]] Result<std::shared_ptr<File>> share(int descriptor) const;

  // The lowest free number, within the owner's RLIMIT_NOFILE.
  Result<int> add(const Process& owner, std::shared_ptr<File> file, bool close_on_exec, int at_least = 0);
  Status close(Process& owner, int descriptor);
  void close_for_exec(Process& owner);
};

}  // namespace simclock::kernel
