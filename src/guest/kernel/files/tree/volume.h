#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string_view>

#include "guest/kernel/files/disk/memory_pages.h"
#include "guest/kernel/files/storage/scratch_folder.h"
#include "guest/kernel/files/tree/file_handles.h"
#include "guest/kernel/files/tree/journal.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/second_places.h"
#include "guest/kernel/files/tree/stored_directory.h"
#include "guest/kernel/files/tree/write_back.h"

namespace simclock::kernel {

class Disk;
class Kernel;
class PendingSync;

// What all the nodes of one guest share: its root, its disk and what has yet to reach that.
class Volume final {
 public:
  explicit Volume(Kernel& kernel);
  ~Volume();

  [[nodiscard]] Kernel& kernel() const { return kernel_; }
  [[nodiscard]] const std::shared_ptr<StoredDirectory>& root() const { return root_; }
  ScratchFolder& scratch() { return scratch_; }
  Disk& disk() { return *disk_; }
  Journal& journal();
  WriteBack& write_back() { return write_back_; }
  // For a mount that is held in memory.
  MemoryRoom& memory_room(Mount mount);
  [[nodiscard]] uint64_t pages_in_memory_rooms() const;
  FileHandles& handles() { return handles_; }
  // The uid and gid with which the guest's programs start.
  [[nodiscard]] uint32_t user() const;
  [[nodiscard]] uint32_t group() const;
  [[nodiscard]] bool has_image() const;
  // The one node for all the names of a file of the image. Null until it is set.
  std::shared_ptr<Node>& node_with_links(uint64_t inode) { return nodes_with_links_[inode]; }
  [[nodiscard]] const auto& nodes_with_links() const { return nodes_with_links_; }
  bool has_mount_points = false;
  bool has_read_only_mount = false;
  SecondPlaces second_places;

  uint64_t next_inode_number() { return next_inode_++; }
  // For a node that is made now.
  NodeInfo new_node(Mount mount, uint32_t mode, uint32_t uid, uint32_t gid);
  // A file in memory that is in no folder.
  std::shared_ptr<RegularFile> new_memory_file(std::string_view name, uint32_t uid, uint32_t gid);

  // Nodes that were only looked at are dropped now and then, so that walking the host's tree costs no lasting memory.
  void count_loaded_node() { ++loaded_nodes_; }
  void drop_unused_nodes_if_many();

  // Before a node of the disk changes. The call that changes it waits if the journal is writing it.
  void note_change(Node& node, Node::Change change);
  // Each fills in `work`. A node's sync is as fdatasync's if `only_data`, and of some whole pages.
  std::unique_ptr<PendingSync> begin_sync(Node& node, bool only_data, uint64_t offset, uint64_t length, DiskWork& work);
  std::unique_ptr<PendingSync> begin_sync_of_all(DiskWork& work);
  // From now on any sync may have something of it to save.
  void add_to_syncs(OrderedData& data) { ordered_.push_back(data); }
  // By CLOCK_MONOTONIC.
  [[nodiscard]] std::optional<Duration> oldest_unsynced_bytes() const;

  // The scenario says so in advance. A guest that will not keeps nothing for undoing.
  [[nodiscard]] bool will_lose_power() const;
  // Or pages whose writes have failed.
  [[nodiscard]] bool may_lose_bytes() const;
  // A checkpoint may be restored under other times for the kills to come.
  void foresee_power_losses();
  void note_unsynced(RegularFile& file) { unsynced_.push_back(file); }
  void lose_unsynced_changes();

 private:
  using FileList = boost::intrusive::list<RegularFile, boost::intrusive::constant_time_size<false>>;
  static constexpr size_t kLoadsBetweenDrops = 256;

  // For a sync that covers its own files already.
  void cover_the_rest(PendingSync& sync, Transaction needed, DiskWork& work);

  Kernel& kernel_;
  ScratchFolder scratch_;
  std::unique_ptr<Disk> disk_;
  std::map<Mount, MemoryRoom> memory_rooms_;
  WriteBack write_back_;
  Instant last_power_loss_ = Instant::min();
  uint64_t next_inode_ = 2;
  size_t loaded_nodes_ = 0;
  size_t drop_after_ = kLoadsBetweenDrops;
  FileList unsynced_;
  boost::intrusive::list<OrderedData, boost::intrusive::constant_time_size<false>> ordered_;
  Journal journal_;
  FileHandles handles_;
  std::shared_ptr<StoredDirectory> root_;
  std::map<uint64_t, std::shared_ptr<Node>> nodes_with_links_;
};

}  // namespace simclock::kernel
