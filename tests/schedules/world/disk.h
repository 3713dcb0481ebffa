#pragma once

#include <sys/stat.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "schedules/world/scheduler.h"

namespace simclock::schedules {

// A file or a folder, as programs see it and as it would outlast a power loss.
struct Inode {
  using Entries = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

  uint64_t number = 0;
  mode_t mode = 0;
  uint64_t names = 0;
  WallTime changed_at;
  std::string bytes;
  std::string synced_bytes;
  std::vector<std::pair<size_t, size_t>> unwritten;  // Ranges that a failed sync gave up. No later one writes them.
  Entries entries;
  Entries synced_entries;
  std::vector<Entries> unsynced_changes;  // Each happens whole or not at all. A null entry is a removal.
  std::optional<timespec> given_time;     // In place of the time of its last change.
  Duration time_to_remove{};
  std::weak_ptr<Inode> parent;
  std::map<off_t, std::weak_ptr<void>> locks;  // Who holds each byte.

  [[nodiscard]] bool is_folder() const { return S_ISDIR(mode); }
};

// A file system in memory that promises no more than POSIX does: a file's bytes last once it is synced, and a name once
// its folder is. Calls that can fail return 0 or a negative errno.
class Disk {
 public:
  static constexpr uint64_t kBlockBytes = 4096;
  static constexpr uint64_t kAmpleBytes = uint64_t{64} << 30;
  using File = std::shared_ptr<Inode>;

  Disk(Scheduler& scheduler, Random& random);

  // Null if there is none. A relative path starts at `from`.
  [[nodiscard]] File find(std::string_view path, File from = nullptr) const;
  [[nodiscard]] File find_synced(std::string_view path, File from = nullptr) const;
  [[nodiscard]] const Inode::Entries& entries_of(const Inode& folder) const;
  [[nodiscard]] const std::string& bytes_in(const Inode& file) const;
  // By their paths below it.
  [[nodiscard]] std::map<std::string, File> files_under(const std::string& folder) const;

  // A thread calls one of these first. They take time.
  int begin_reading();
  int begin_writing(uint64_t bytes = 0);

  File make(mode_t mode);
  void change(const File& folder, Inode::Entries changes);
  int resize(Inode& file, uint64_t size);
  int sync(Inode& inode);
  void drop_from_cache(Inode& file);

  // For the test, between turns. A file that is put there is synced, with the folders above it.
  void put(const std::string& path, std::string bytes);
  // Of what was not synced, each file and folder keeps none, some or all.
  void lose_power();
  void sync_all() {
    settle([](Inode&) {});
  }
  void rot(Inode& file);
  [[nodiscard]] File back_up() const;
  void restore(const File& backup);

  [[nodiscard]] uint64_t used_bytes() const { return used_bytes_; }
  [[nodiscard]] uint64_t free_bytes() const { return capacity - std::min(capacity, used_bytes_); }

  uint64_t capacity = kAmpleBytes;
  Duration sync_time = 4ms;  // Usually at most.
  Duration added_sync_time{};
  uint64_t bytes_written_a_second = 0;  // By each thread. 0 if there is no limit.
  WallTime hangs_until;
  std::function<void(const Inode&)> on_read = [](const Inode&) {};  // Before it begins. It must let no time pass.
  double failure_chance = 0;                                        // Of each read, write and sync.
  uint32_t syncs_to_fail = 0;                                       // The next so many that have bytes to write.
  std::function<bool(const Inode&)> may_fail = [](const Inode&) { return true; };  // Only these count for that.
  bool has_been_harmed = false;  // Since it was made, by more than a power loss or a lack of room.
  bool has_lost_power = false;   // Since a test last cleared this.
  mutable bool shows_only_synced = false;
  uint64_t writes = 0;  // Each wakes those who wait on this.

 private:
  int begin();
  void count_name(Inode& inode, int change);
  void keep_some_bytes(Inode& file);
  // Takes all as synced, once `prepare` has seen each inode.
  void settle(const std::function<void(Inode&)>& prepare);

  Scheduler& scheduler_;
  Random& random_;
  uint64_t last_number_ = 0;
  uint64_t used_bytes_ = 0;
  File root_;
};

}  // namespace simclock::schedules
