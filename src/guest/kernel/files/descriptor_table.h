#pragma once

#include <boost/dynamic_bitset.hpp>
#include <memory>
#include <vector>

#include "base/footprint.h"
#include "base/prefetch.h"
#include "base/result.h"
#include "guest/kernel/files/file.h"

namespace simclock::kernel {

class Process;

// A copy of one is a forked child's table.
class DescriptorTable {
 public:
  // For what must follow the number, as `poll` does, or holds the file itself. Other calls use Thread::file.
  // EBADF, also for a descriptor opened with O_PATH.
  [[nodiscard]] Result<File*> current(int descriptor) const {
    File* file = find(descriptor);
    if (file == nullptr || file->path_only()) [[unlikely]] {
      return Errno{EBADF};
    }
    return file;
  }
  [[nodiscard]] Result<std::shared_ptr<File>> share_current(int descriptor) const;

  // These take O_PATH descriptors too. `find` gives null for a number that is not open.
  [[nodiscard]] File* find(int descriptor) const {
    return static_cast<size_t>(descriptor) < files_.size() ? files_[descriptor].get() : nullptr;
  }
  [[nodiscard]] Result<std::shared_ptr<File>> share_any(int descriptor) const;

  // The first few descriptors are the ones that a program waits on: its epoll set, its timers.
  void trace_footprint(Footprint& footprint) const {
    footprint.add(this, 1);
    footprint.add(files_.data(), 8 * sizeof files_[0]);
  }
  // The descriptor is about to be used.
  void prefetch(int descriptor) const {
    if (descriptor < end()) {
      simclock::prefetch(files_[descriptor]);
    }
  }

  // The lowest free number, within the owner's RLIMIT_NOFILE.
  Result<int> add(const Process& owner, std::shared_ptr<File> file, bool close_on_exec, int at_least = 0);
  // The number that `add` would give, or EMFILE.
  [[nodiscard]] Result<int> next_free(const Process& owner, int at_least = 0) const;
  // Closes whatever had that number.
  void replace(Process& owner, int descriptor, std::shared_ptr<File> file, bool close_on_exec);
  Status close(Process& owner, int descriptor);
  void close_for_exec(Process& owner);

  // Both need an open descriptor.
  [[nodiscard]] bool closes_on_exec(int descriptor) const { return close_on_exec_[descriptor]; }
  void set_close_on_exec(int descriptor, bool close) { close_on_exec_[descriptor] = close; }

  // No open descriptor is this large.
  [[nodiscard]] int end() const { return static_cast<int>(files_.size()); }

 private:
  void put(int descriptor, std::shared_ptr<File> file, bool close_on_exec);

  std::vector<std::shared_ptr<File>> files_;
  std::vector<bool> close_on_exec_;
  boost::dynamic_bitset<> unused_;  // The null entries of `files_`, for finding one quickly.
  int search_from_ = 0;             // Every number below it is taken.
};

}  // namespace simclock::kernel
