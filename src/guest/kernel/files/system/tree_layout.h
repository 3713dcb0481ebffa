#pragma once

#include <memory>
#include <vector>

#include "guest/kernel/files/tree/stored_directory.h"

namespace simclock::kernel {

// Puts a guest's own folders, and the scenario's files, on top of the host's tree or its image. All of it counts as
// synced.
class TreeLayout {
 public:
  explicit TreeLayout(Volume& volume);

  [[nodiscard]] const std::shared_ptr<StoredDirectory>& working_folder() const { return working_folder_; }
  std::shared_ptr<File> open_null_device(Process& process, int flags) { return *null_device_->open(process, flags); }
  // For each of the guest's `mounts`.
  [[nodiscard]] const std::vector<std::shared_ptr<Node>>& mounted() const { return mounted_; }
  // /dev, /run and whatever else is in memory become as they were at the start.
  void renew_memory_mounts();

 private:
  void put_mounts();
  void put_working_folder();

  Volume& volume_;
  std::shared_ptr<StoredDirectory> working_folder_;
  std::shared_ptr<Node> null_device_;
  std::vector<std::shared_ptr<StoredDirectory>> memory_mounts_;
  std::vector<std::shared_ptr<Node>> mounted_;
};

}  // namespace simclock::kernel
