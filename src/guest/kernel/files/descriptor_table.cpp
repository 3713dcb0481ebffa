#include "guest/kernel/files/descriptor_table.h"

#include <algorithm>

#include "guest/kernel/core/process.h"

namespace simclock::kernel {

Result<std::shared_ptr<File>> DescriptorTable::share_current(int descriptor) const {
  TRY(current(descriptor));
  return files_[descriptor];
}

Result<std::shared_ptr<File>> DescriptorTable::share_any(int descriptor) const {
  if (find(descriptor) == nullptr) {
    return Errno{EBADF};
  }
  return files_[descriptor];
}

Result<int> DescriptorTable::next_free(const Process& owner, int at_least) const {
  int descriptor = std::max(at_least, search_from_);
  if (find(descriptor) != nullptr) {
    descriptor = static_cast<int>(std::min(unused_.find_next(descriptor), files_.size()));
  }
  if (static_cast<rlim_t>(descriptor) >= owner.limits[RLIMIT_NOFILE].rlim_cur) {
    return Errno{EMFILE};
  }
  return descriptor;
}

Result<int> DescriptorTable::add(const Process& owner, std::shared_ptr<File> file, bool close_on_exec, int at_least) {
  const int descriptor = TRY(next_free(owner, at_least));
  if (at_least <= search_from_) {
    search_from_ = descriptor + 1;
  }
  put(descriptor, std::move(file), close_on_exec);
  return descriptor;
}

void DescriptorTable::replace(Process& owner, int descriptor, std::shared_ptr<File> file, bool close_on_exec) {
  if (File* old = find(descriptor)) {
    old->on_close(owner);
  }
  put(descriptor, std::move(file), close_on_exec);
}

Status DescriptorTable::close(Process& owner, int descriptor) {
  if (find(descriptor) == nullptr) {
    return Errno{EBADF};
  }
  const std::shared_ptr<File> file = std::move(files_[descriptor]);
  unused_.set(descriptor);
  search_from_ = std::min(search_from_, descriptor);
  file->on_close(owner);
  return {};
}

void DescriptorTable::close_for_exec(Process& owner) {
  for (int descriptor = 0; descriptor < end(); ++descriptor) {
    if (close_on_exec_[descriptor]) {
      std::ignore = close(owner, descriptor);
    }
  }
}

void DescriptorTable::put(int descriptor, std::shared_ptr<File> file, bool close_on_exec) {
  if (descriptor >= end()) {
    files_.resize(descriptor + 1);
    close_on_exec_.resize(descriptor + 1);
    unused_.resize(descriptor + 1, true);
  }
  unused_.reset(descriptor);
  files_[descriptor].swap(file);
  close_on_exec_[descriptor] = close_on_exec;
}

}  // namespace simclock::kernel
