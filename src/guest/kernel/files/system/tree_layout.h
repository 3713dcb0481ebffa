#pragma once

#include <memory>
#include <vector>

#include "guest/kernel/files/export.h"
#include "guest/kernel/files/tree/stored_directory.h"
#include "scenario/layout.h"

namespace simclock::kernel {

// Puts a guest's own folders, and the scenario's files, on top of the host's tree or its image, as its
// scenario::Layout says. All of it counts as synced.
class TreeLayout {
 public:
  explicit TreeLayout(Volume& volume);

  // Both go by the working folder's path, since the guest may replace it. If it has gone, the first gives an empty
  // folder with no name, and the second makes it again.
  [[nodiscard]] std::shared_ptr<StoredDirectory> find_working_folder() const;
  std::shared_ptr<StoredDirectory> folder_to_start_in();
  std::shared_ptr<File> open_null_device(Process& process, int flags) { return *null_device_->open(process, flags); }
  [[nodiscard]] ExportedMounts mounts_for_export() const;
  // /dev, /run and whatever else is in memory become as they were at the start.
  void renew_memory_mounts();
  // Just after a power loss. That disk becomes as it was at the start.
  void empty_disk(size_t number);
  // Likewise. What the guest has made, changed or removed stays so, and its volumes keep all that they have.
  void change_image(scenario::Version version);

 private:
  static void put_own_folders(Volume& volume);
  void take_out_mounts();
  void put_raw_devices(StoredDirectory& folder);
  void put_areas();
  // Gives its top if it begins now, and otherwise null.
  std::shared_ptr<Node> put_mount(const scenario::Area& area, size_t index);
  void join_second_places();

  Volume& volume_;
  bool is_root_blank_ = true;
  scenario::Version version_ = 0;
  std::shared_ptr<Node> null_device_;
  std::vector<std::shared_ptr<StoredDirectory>> memory_mounts_;
  std::vector<std::shared_ptr<Node>> raw_devices_;  // For each of the guest's `disks`, or null.
  std::vector<std::shared_ptr<Node>> mounted_;
  std::vector<std::shared_ptr<Node>> covered_;  // What the guest has moved to where each of those goes.
};

}  // namespace simclock::kernel
