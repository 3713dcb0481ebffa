#pragma once

// Locks that also hold between the machines that share a folder. NFS keeps a lock on a folder to the client that took
// it, and grants an exclusive one only on a file that is open for writing. So these lock a file in the folder.
// Failures throw std::system_error.

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"

namespace simclock {

class FolderLock {
 public:
  // For the one command that may write the folder. Nothing if another has kept it for all of `patience`.
  static std::optional<FolderLock> take(const std::filesystem::path& folder, Duration patience);
  // The same by a file that stays, so that a disk that has since become full or read-only can still be locked.
  static std::optional<FolderLock> take_by(const std::filesystem::path& folder, std::string_view lasting_file,
                                           Duration patience);
  // For one of several that each change a few of the folder's files, whoever has the lock above. Throws
  // std::runtime_error if another keeps its turn for an hour.
  static FolderLock take_turn(const std::filesystem::path& folder);

  FolderLock(FolderLock&&) = default;
  ~FolderLock() { give_up_file(); }

  [[nodiscard]] const FileDescriptor& folder() const { return folder_; }
  // False if anything is in it.
  bool remove_folder() &&;

 private:
  FolderLock(const std::filesystem::path& folder, std::string_view name, bool is_lasting);

  [[nodiscard]] bool lock_both_by(WallTime deadline);
  [[nodiscard]] bool try_to_lock_file();
  void give_up_file();

  std::filesystem::path path_;  // The file's.
  bool is_lasting_;
  bool removes_file_ = false;  // Only if it made it, so that a command that is refused changes nothing.
  FileDescriptor folder_;
  FileDescriptor file_;
};

// Whether anyone holds FolderLock::take on it. Finding out keeps that from being taken for an instant.
bool is_locked(const std::filesystem::path& folder);

// Whether a folder is empty, but for the file of a lock. A command that was killed leaves that behind.
bool holds_nothing(const std::filesystem::path& folder);

}  // namespace simclock
