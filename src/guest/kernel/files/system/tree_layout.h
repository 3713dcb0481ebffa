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
  void empty_memory_mounts();

 private:
  std::shared_ptr<StoredDirectory> working_folder_;
  std::shared_ptr<Node> null_device_;
  std::array<std::shared_ptr<StoredDirectory>, 3> memory_mounts_;
};

}  // namespace simclock::kernel
