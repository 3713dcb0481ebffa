#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <stop_token>

#include "base/file_descriptor.h"
#include "base/stream_hash.h"
#include "cluster/protocol/pruning.h"
#include "cluster/store/disk.h"

namespace simclock::cluster {

inline constexpr const char* kScratchFolder = "scratch";
// The results folder of a detached run's coordinator.
inline constexpr const char* kDeputysFolder = "coordinator";
// Of a file that is being fetched.
inline constexpr const char* kPartialSuffix = ".partial";
// Of one that is being fetched with no coordinator. Any survey of an idle host would remove it by the other name.
inline constexpr const char* kMendingSuffix = ".mending";
// Syncs that wait together share one flush of the disk.
inline constexpr size_t kSyncThreads = 8;

// The logs, checkpoints and final files in a host's folder for one run. It trusts no file that it has not checked since
// the file last changed. Threads may work on different files at once. Disk errors throw std::system_error.
class FileStore {
 public:
  // Hands over the file's bytes from `offset` on, and returns whether it had them all.
  using Source = std::function<bool(uint64_t offset, const std::function<void(ByteView)>& on_chunk)>;

  // Stores that may fetch into one folder at once need different suffixes, or one would rename the other's partial
  // file.
  explicit FileStore(std::filesystem::path folder, std::string partial_suffix = kPartialSuffix)
      : folder_(std::move(folder)), partial_suffix_(std::move(partial_suffix)) {}

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  // In both, a final file that has lost its end or has grown has its true length, if its parity can give that back.
  [[nodiscard]] Inventory inventory() const;
  [[nodiscard]] Inventory final_files() const;

  // The disk has no room for a vote, and the end of the epoch would free little. The run has little of the disk, or
  // clearly less than it was first offered.
  [[nodiscard]] bool is_filled_by_others() const;
  // If the disk is nearly full, waits until it shows the room of what has been removed.
  void settle_removals() const;
  // As in a Stock.
  [[nodiscard]] uint64_t passing_bytes() const;

  // From now on, pieces of checkpoints get parity too. A run that repeats needs none, since it can go back to time 0.
  void guard_pieces() { guards_pieces_ = true; }

  bool holds(const StoredFile& file);
  // The same for a final file, which no patrol reads. It trusts no stamp, and makes useless parity again.
  bool holds_final_file(const StoredFile& file, const std::function<void()>& on_progress);
  // Reads it all, and makes its parity again if that is useless. It must not be growing.
  bool holds_with_parity(const StoredFile& file, const std::function<void()>& on_progress);
  // The same for one that a worker has just written. Its parity is made from that reading.
  bool holds_new_piece(const StoredFile& piece);
  // Gives a pack or catalog that workers have left a second name, among the epoch's final files, and returns that.
  [[nodiscard]] std::string take_final_file(const std::string& from, Epoch epoch) const;
  // The same for a pack that a checkpoint has brought here. Returns whether it now holds the file.
  bool take_from_checkpoints(const StoredFile& file);
  // Extends a sound beginning of the file if there is one, and otherwise replaces it. Returns whether it now holds it.
  bool fetch(const StoredFile& file, const Source& source);
  // The same from this host's own damaged copy and its parity. Throws NoRoom.
  bool mend(const StoredFile& file);
  // Puts the files, and the folders that lead to them, on disk. They then count as copies, until the next epoch.
  // A final file's parity goes with it.
  void sync(const std::vector<std::string>& names);
  // Makes the log that this host's workers append to.
  [[nodiscard]] FileDescriptor begin_log(const std::string& name) const;
  // Before a log grows: if it has other names, as in a backup, they keep what they have and it goes on as a copy.
  // Throws NoRoom.
  void detach(const std::string& name) const;
  void begin_epoch(Epoch epoch);
  // Syncs files that are no copies, and may have been pruned.
  void write_out(const std::vector<std::string>& names);
  // They are read again before they count. An epoch may have ended since a worker met rot, which changes no stamp.
  void doubt_pieces();
  bool counts_as_copy(const std::string& name);

  // Both throw std::runtime_error if a file that counts as a copy is gone or damaged. The first reads only logs that
  // seem to have changed, and the second trusts nothing. It returns whether it has read a sound copy that counts.
  void look_over_logs(const Ledger& ledger);
  bool reread(const StoredFile& file, const std::stop_token& stop);

  // Makes the folder that this host's workers write their pieces to. Until finish_checkpoint, and a sync of the pieces,
  // no ledger can name the checkpoint, so whatever ends the epoch may remove it.
  void begin_checkpoint(const CheckpointId& checkpoint) const;
  void finish_checkpoint(const CheckpointId& checkpoint) const;
  // The folders' names. No worker may be running.
  [[nodiscard]] std::vector<std::string> unfinished_checkpoints() const;
  // A file, or a folder with all in it.
  void remove(const std::string& name);
  // One of the folders in scratch/. Only one thread may call it.
  void remove_scratch(const std::filesystem::path& folder);
  // Of scratch/. A file that is being removed loses its name long before it frees its room, and still counts.
  [[nodiscard]] uint64_t scratch_bytes() const;
  void prune(const Pruning& pruning);
  // Cuts the logs and final files of earlier epochs back to what the ledger has of them. One of its epoch must have
  // been committed.
  void drop_abandoned_records(const Ledger& ledger);
  // Gives this run its own names for the logs and checkpoints in another run's folder.
  void adopt(const std::filesystem::path& other);

 private:
  struct Checked {
    FileStamp stamp;
    StreamHash prefix;
  };

  // The longest checked beginning of the file that is no longer than `length`.
  StreamHash recall(const std::string& name, uint64_t length);
  bool remember_if_sound(const StoredFile& file, const StreamHash& checksum);
  bool is_growing(const std::string& name);
  void disown(const std::string& name);
  void drop_abandoned_files(const Ledger& ledger);
  void cut_back(const std::string& name, uint64_t length, ByteView ending);
  [[nodiscard]] bool gets_parity(const std::string& name) const;

  std::filesystem::path folder_;
  std::string partial_suffix_;
  std::mutex mutex_;
  std::map<std::string, Checked> checked_;
  std::set<std::string> copies_;
  std::string growing_;                            // How the names of this epoch's logs begin.
  std::atomic<uint64_t> first_offered_bytes_ = 0;  // What was free or the run's, at the first epoch that this saw.
  std::atomic<uint64_t> being_freed_ = 0;
  std::atomic<bool> guards_pieces_ = false;
};

}  // namespace simclock::cluster
