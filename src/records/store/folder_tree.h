#pragma once

// Work on trees of folders whose paths may be too long for a system call. Nothing here follows a symbolic link below
// the root, or holds a descriptor for each level. Failures throw std::system_error.

#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"

namespace simclock::records {

// A name in an open folder, as the *at calls take it.
struct EntryAt {
  int folder = -1;
  std::string name;

  [[nodiscard]] FileDescriptor open(int flags, unsigned mode = 0) const;
  // Nothing if it is not there.
  [[nodiscard]] std::optional<struct stat> status() const;
};

// Stands in one folder of a tree, so that going to a near one is cheap.
class FolderCursor {
 public:
  explicit FolderCursor(std::filesystem::path root) : root_(std::move(root)) {}

  // The path is relative to the root. What it returns lasts until the next call.
  EntryAt locate(std::string_view path);
  [[nodiscard]] const std::filesystem::path& root() const { return root_; }

 private:
  void step(const std::string& name);

  std::filesystem::path root_;
  std::string path_;  // Empty, or it ends with a slash.
  FileDescriptor folder_;
};

using VisitEntry = std::function<void(const std::string& path, const EntryAt& entry, const struct stat& status)>;

// Visits everything below `root`: with `before` ahead of what a folder holds, and with `after` behind it.
void walk_tree(const std::filesystem::path& root, const VisitEntry& before, const VisitEntry& after = {});

// Removes a file, a link or a whole folder, if it is there.
void remove_tree(const std::filesystem::path& path);

// The first NAME~N that its folder lacks. The entry must exist.
std::string free_name_for(const EntryAt& entry);

// Renames it to the first free NAME~N.
void move_out_of_the_way(const EntryAt& entry);

// Moves into `into` each entry of `from` that it lacks or has otherwise. What it has besides stays, since the user may
// have put it there: a folder that is in a file's way becomes NAME~N.
void merge_tree(const std::filesystem::path& from, const std::filesystem::path& into);

// The same into a folder of the user's, which it then syncs. Each folder there stays where it is, and so does each link
// that leads to one, unless another link takes its place. Returns the paths that could not be put in place,
// each with the reason. Nothing below those is moved.
std::map<std::string, std::string, std::less<>> deliver_tree(const std::filesystem::path& from,
                                                             const std::filesystem::path& into);

// Flushes these files and folders to disk.
void sync_all(const std::vector<std::filesystem::path>& paths);
// The same for these folders with all that is in them. A file that goes meanwhile is passed over, unless it goes while
// they are listed, which is before any is synced.
void sync_trees(const std::vector<std::filesystem::path>& roots);

// For work on many files, each of which takes a few system calls. It uses some threads if there are enough.
void for_each_of_many(size_t count, const std::function<void(size_t item)>& work);

}  // namespace simclock::records
