#pragma once

#include <array>
#include <memory>

#include "guest/kernel/files/tree/stored_directory.h"

namespace simclock::kernel {

// Puts a guest's own folders, and the scenario's files, on top of the host's tree. All of it counts as synced.
class TreeLayout {
 public:
  explicit TreeLayout(Volume& volume);

  [[nodiscard]] const std::shared_ptr<StoredDirectory>& working_folder() const { return working_folder_; }
  std::shared_ptr<File> open_null_device(Process& process) { return *null_device_->open(process, O_RDONLY); }
  // /dev and /run, with all below them, become as they were at the start.
  void renew_memory_mounts();

 private:
  Volume& volume_;
  std::shared_ptr<StoredDirectory> working_folder_;
  std::shared_ptr<Node> null_device_;
  std::array<std::shared_ptr<StoredDirectory>, 2> memory_mounts_;
};

}  // namespace simclock::kernel
