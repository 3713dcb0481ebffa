#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "guest/corruption_notes.h"
#include "guest/kernel/files/disk/memory_pages.h"
#include "guest/kernel/files/storage/scratch_folder.h"
#include "guest/kernel/files/tree/drive.h"
#include "guest/kernel/files/tree/file_handles.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/second_places.h"
#include "guest/kernel/files/tree/stored_directory.h"

namespace simclock::kernel {

class Kernel;

// What all the nodes of one guest share: its root and its disks.
class Volume final {
 public:
  explicit Volume(Kernel& kernel);
  ~Volume();

  [[nodiscard]] Kernel& kernel() const { return kernel_; }
  [[nodiscard]] const std::shared_ptr<StoredDirectory>& root() const { return root_; }
  ScratchFolder& scratch() { return scratch_; }
  // 0 is the guest's own disk.
  Drive& drive(size_t number) { return *drives_[number]; }
  [[nodiscard]] const std::vector<std::unique_ptr<Drive>>& drives() const { return drives_; }
  FileMemory& file_memory() { return file_memory_; }
  // After a `set` event, or the end of one.
  void follow_settings(const scenario::GuestEvent& event, const scenario::GuestSettings& settings);
  // For a mount that is held in memory.
  MemoryRoom& memory_room(Mount mount);
  // For memory that lies in no mount, such as a memfd. It has no size.
  MemoryRoom& room_of_no_mount() { return room_of_no_mount_; }
  [[nodiscard]] uint64_t pages_in_memory_rooms() const;
  guest::CorruptionNotes& corruption_notes() { return corruption_notes_; }
  FileHandles& handles() { return handles_; }
  // The uid and gid with which the guest's programs start.
  [[nodiscard]] uint32_t user() const;
  [[nodiscard]] uint32_t group() const;
  [[nodiscard]] bool has_image() const;
  // The one node for all the names of a file of the image. Null until it is set.
  std::shared_ptr<Node>& node_with_links(uint64_t inode) { return nodes_with_links_[inode]; }
  [[nodiscard]] const auto& nodes_with_links() const { return nodes_with_links_; }
  template <class Choose>
  void forget_nodes_with_links_if(Choose choose) {
    std::erase_if(nodes_with_links_, [&](const auto& each) { return !each.second || choose(*each.second); });
  }
  // Leaves only the host's tree, or the image.
  void clear_root();
  bool has_mount_points = false;
  bool has_read_only_mount = false;
  SecondPlaces second_places;

  uint64_t next_inode_number() { return next_inode_++; }
  [[nodiscard]] bool has_counted_out(uint64_t inode) const { return inode < next_inode_; }
  // For a node that is made now.
  NodeInfo new_node(Mount mount, uint32_t mode, uint32_t uid, uint32_t gid);
  // A file in memory that is in no folder.
  std::shared_ptr<RegularFile> new_memory_file(std::string_view name, uint32_t uid, uint32_t gid);

  // Nodes that were only looked at are dropped now and then, so that walking the host's tree costs no lasting memory.
  void count_loaded_node() { ++loaded_nodes_; }
  void drop_unused_nodes_if_many();

  // The scenario says so in advance. A guest that will not keeps nothing for undoing.
  [[nodiscard]] bool will_lose_power() const;
  // A checkpoint may be restored under other times for the kills to come.
  void foresee_power_losses();
  void lose_unsynced_changes();

 private:
  static constexpr size_t kLoadsBetweenDrops = 256;

  Kernel& kernel_;
  ScratchFolder scratch_;
  FileMemory file_memory_;
  devices::DiskFaultWatch disk_faults_;
  guest::CorruptionNotes corruption_notes_;
  std::map<Mount, MemoryRoom> memory_rooms_;
  MemoryRoom room_of_no_mount_;
  std::vector<std::unique_ptr<Drive>> drives_;
  Instant last_power_loss_ = Instant::min();
  uint64_t next_inode_ = 2;
  size_t loaded_nodes_ = 0;
  size_t drop_after_ = kLoadsBetweenDrops;
  FileHandles handles_;
  std::shared_ptr<StoredDirectory> root_;
  std::map<uint64_t, std::shared_ptr<Node>> nodes_with_links_;
};

}  // namespace simclock::kernel
