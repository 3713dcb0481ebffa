#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/journal.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/unasked_commits.h"
#include "guest/kernel/files/tree/write_back.h"

namespace simclock::kernel {

class PendingSync;

// One of a guest's disks, with its journal and all that has yet to reach it. A raw one's journal stays empty.
class Drive final {
 public:
  Drive(Volume& volume, uint8_t number, devices::DiskFaultWatch& faults);

  [[nodiscard]] Kernel& kernel() const { return kernel_; }
  Disk& disk() { return disk_; }
  Journal& journal();
  [[nodiscard]] bool is_raw() const;
  // Linux learns it at boot, so no event changes it.
  [[nodiscard]] bool is_rotational() const;
  // As /sys/block has it.
  [[nodiscard]] std::string device_name() const;
  void change(const scenario::Disk& settings);

  // Before a node of the disk changes. The call that changes it waits if the journal is writing it.
  void note_change(Node& node, Node::Change change);
  // Each fills in `work`. A node's sync is as fdatasync's if `only_data`, and of some whole pages.
  std::unique_ptr<PendingSync> begin_sync(Node& node, bool only_data, uint64_t offset, uint64_t length, DiskWork& work);
  std::unique_ptr<PendingSync> begin_sync_of_all(DiskWork& work);
  // Of the journal alone.
  std::unique_ptr<PendingSync> begin_commit(DiskWork& work);
  // From now on any sync may have something of it to save.
  void add_to_syncs(OrderedData& data) { ordered_.push_back(data); }
  // By CLOCK_MONOTONIC.
  [[nodiscard]] std::optional<Duration> oldest_unsynced_bytes() const;

  // In a power loss, or as pages whose writes have failed.
  [[nodiscard]] bool may_lose_bytes() const;
  void note_unsynced(RegularFile& file) { unsynced_.push_back(file); }
  void lose_unsynced_changes();

  // Adds whoever makes the present change to each of these.
  void note_author(std::initializer_list<guest::Authors*> lists);
  // Whatever changes a file, and is no program, must call this. It empties the list.
  void note_loss(guest::Authors& authors) const;
  void note_loss_of_all() { note_loss(authors_); }

 private:
  // For a sync that covers its own files already.
  void cover_the_rest(PendingSync& sync, Transaction needed, DiskWork& work);

  Volume& volume_;
  Kernel& kernel_;
  Disk disk_;
  WriteBack write_back_;
  UnaskedCommits unasked_commits_{kernel_, disk_};
  boost::intrusive::list<RegularFile, boost::intrusive::constant_time_size<false>> unsynced_;
  boost::intrusive::list<OrderedData, boost::intrusive::constant_time_size<false>> ordered_;
  Journal journal_;
  guest::Authors authors_;                                    // Since it was empty.
  std::map<Transaction, guest::Authors> authors_in_journal_;  // Of more than times.
};

}  // namespace simclock::kernel
