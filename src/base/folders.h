#pragma once

// Making folders on paths that a user gave, while other commands make and remove theirs on the same way.
// Failures throw std::system_error.

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/folder_lock.h"

namespace simclock {

// An absolute path to the same place, without dots or a last slash. Unlike lexically_normal, it takes `link/..` to the
// parent of the link's target, as Linux does. Other links stay as they are written.
std::filesystem::path without_dots(const std::filesystem::path& path);

// Every name that Linux looks up to reach `path`, links and the way to their targets too. Only the last part of each
// can be a link.
std::vector<std::filesystem::path> steps_to(const std::filesystem::path& path);

// Whether all that a run keeps below a results or data folder has a path that Linux takes, with `name_bytes` more for
// the longest name among the scenario's files.
bool leaves_room_for_a_run(const std::filesystem::path& folder, size_t name_bytes = 0);

// Like `mkdir -p`. Returns the folders that it made, outermost first.
std::vector<std::filesystem::path> make_folders(const std::filesystem::path& folder, unsigned mode = 0777);

// After a crash the path still leads to the folder, whoever made the folders and links on the way.
void sync_way_to(const std::filesystem::path& folder);

// Calls `make` again if it fails as it would when remove_unused_folders takes a folder from under it.
void despite_removals(const std::function<void()>& make);

// A folder that is written by its path, which may meanwhile be moved, or removed and made again for another command.
// A change that is under way by then stays in this folder, if it is made through base/anchored.h.
class HeldFolder {
 public:
  explicit HeldFolder(const std::filesystem::path& path);
  // For one that is open already, such as by its lock.
  HeldFolder(std::filesystem::path path, const FileDescriptor& opened);

  [[nodiscard]] int descriptor() const { return folder_->get(); }
  // Throws std::runtime_error if it no longer leads to this folder. So ask for it anew before each change.
  [[nodiscard]] const std::filesystem::path& path() const;

 private:
  std::filesystem::path path_;
  std::shared_ptr<const FileDescriptor> folder_;  // It keeps the inode's number from being used again.
};

struct LockedFolder {
  FolderLock lock;
  std::vector<std::filesystem::path> made;  // Outermost first.
};

// Makes the folder if need be, locks it, and syncs the way to it. Nothing if another process
// has kept the lock for all of `patience`.
std::optional<LockedFolder> make_and_lock_folder(const std::filesystem::path& folder, Duration patience);

// Gives up the lock, and removes what was made, as far as it is empty and nobody else has locked it.
void remove_unused_folders(LockedFolder folder);

}  // namespace simclock
