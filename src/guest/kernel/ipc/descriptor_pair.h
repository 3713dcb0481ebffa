#pragma once

#include <array>
#include <memory>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"

namespace simclock::kernel {

using DescriptorPair = std::array<int, 2>;

// For pipe and socketpair: the caller gets both descriptors, or neither.
inline Status add_descriptor_pair(Thread& thread, std::shared_ptr<File> first, std::shared_ptr<File> second,
                                  bool close_on_exec, UserPtr<DescriptorPair> result) {
  DescriptorTable& table = thread.descriptors();
  const int first_fd = TRY(table.add(thread.process(), std::move(first), close_on_exec));
  const Result<int> second_fd = table.add(thread.process(), std::move(second), close_on_exec);
  const Status written = second_fd ? result.write({first_fd, *second_fd}) : second_fd.error();
  if (!written) {
    std::ignore = table.close(thread.process(), first_fd);
    std::ignore = table.close(thread.process(), second_fd ? *second_fd : -1);
  }
  return written;
}

}  // namespace simclock::kernel
