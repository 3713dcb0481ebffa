#include "records/store/folder_tree.h"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "base/anchored.h"
#include "base/content_id.h"
#include "base/error.h"
#include "base/parallel.h"
#include "base/throwaway_run.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> names_in(const EntryAt& folder) {
  const FileDescriptor opened = folder.open(O_RDONLY | O_DIRECTORY);
  std::vector<std::string> names;
  alignas(dirent64) std::array<char, 1 << 15> buffer;
  while (const ssize_t size =
             check_call(getdents64(opened.get(), buffer.data(), buffer.size()), "cannot list " + folder.name)) {
    for (ssize_t at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&buffer[at]);
      if (const std::string_view name = entry->d_name; name != "." && name != "..") {
        names.emplace_back(name);
      }
      at += entry->d_reclen;
    }
  }
  return names;
}

std::string target_of(const EntryAt& link) {
  std::array<char, PATH_MAX> target;
  const ssize_t size =
      check_call(readlinkat(link.folder, link.name.c_str(), target.data(), target.size()), "cannot read " + link.name);
  return {target.data(), static_cast<size_t>(size)};
}

bool is_like(const EntryAt& found, const EntryAt& model, const struct stat& wanted) try {
  const auto status = found.status();
  if (!status || status->st_mode != wanted.st_mode || status->st_size != wanted.st_size) {
    return false;
  }
  return S_ISLNK(wanted.st_mode) ? target_of(found) == target_of(model)
                                 : have_same_bytes(found.open(O_RDONLY), model.open(O_RDONLY), wanted.st_size);
} catch (const std::system_error&) {
  return false;
}

void move_entry(const EntryAt& from, const EntryAt& to) {
  check_call(renameat(from.folder, from.name.c_str(), to.folder, to.name.c_str()), "cannot put in place " + to.name);
}

bool is_folder(const EntryAt& place, int flags) {
  struct stat found {};
  return fstatat(place.folder, place.name.c_str(), &found, flags) == 0 && S_ISDIR(found.st_mode);
}

bool is_there_already(const EntryAt& place, const EntryAt& entry, const struct stat& status) {
  return S_ISDIR(status.st_mode) ? is_folder(place, AT_SYMLINK_NOFOLLOW) : is_like(place, entry, status);
}

// Over a file or a link. A folder is made anew, and is empty.
void put_in_place(const EntryAt& place, const EntryAt& entry, const struct stat& status) {
  if (!S_ISDIR(status.st_mode)) {
    return move_entry(entry, place);
  }
  unlinkat(place.folder, place.name.c_str(), 0);
  check_call(mkdirat(place.folder, place.name.c_str(), status.st_mode & ACCESSPERMS), "cannot make " + place.name);
}

}  // namespace

std::optional<struct stat> EntryAt::status() const {
  struct stat found {};
  if (fstatat(folder, name.c_str(), &found, AT_SYMLINK_NOFOLLOW) == 0) {
    return found;
  }
  if (errno != ENOENT) {
    throw_errno("cannot look at " + name);
  }
  return std::nullopt;
}

FileDescriptor EntryAt::open(int flags, unsigned mode) const {
  FileDescriptor file(openat(folder, name.c_str(), flags | O_NOFOLLOW | O_CLOEXEC, mode));
  if (!file) {
    throw_errno("cannot open " + name);
  }
  return file;
}

void FolderCursor::step(const std::string& name) { folder_ = EntryAt{folder_.get(), name}.open(O_PATH | O_DIRECTORY); }

EntryAt FolderCursor::locate(std::string_view path) {
  if (!folder_) {
    folder_ = FileDescriptor::open(root_, O_PATH | O_DIRECTORY | O_NOFOLLOW);
  }
  while (!path.starts_with(path_)) {
    step("..");
    path_.resize(path_.rfind('/', path_.size() - 2) + 1);
  }
  for (size_t slash = 0; (slash = path.find('/', path_.size())) != std::string_view::npos;) {
    const std::string name(path.substr(path_.size(), slash - path_.size()));
    step(name);
    path_.append(name) += '/';
  }
  return {folder_.get(), std::string(path.substr(path_.size()))};
}

void walk_tree(const fs::path& root, const VisitEntry& before, const VisitEntry& after) {
  struct Level {
    size_t path_size = 0;
    struct stat status {};
    std::vector<std::string> names_left;
  };
  FolderCursor cursor(root);
  std::string path;
  for (std::vector<Level> levels{{.names_left = names_in(cursor.locate("."))}}; !levels.empty();) {
    Level& level = levels.back();
    path.resize(level.path_size);
    if (level.names_left.empty()) {
      if (after && !path.empty()) {
        after(path, cursor.locate(path), level.status);
      }
      levels.pop_back();
      continue;
    }
    path += (path.empty() ? "" : "/") + level.names_left.back();
    level.names_left.pop_back();
    const EntryAt entry = cursor.locate(path);
    struct stat status {};
    check_call(fstatat(entry.folder, entry.name.c_str(), &status, AT_SYMLINK_NOFOLLOW), "cannot look at " + entry.name);
    if (before) {
      before(path, entry, status);
    }
    levels.push_back({path.size(), status, S_ISDIR(status.st_mode) ? names_in(entry) : std::vector<std::string>{}});
  }
}

void remove_tree(const fs::path& path) {
  if (fs::is_directory(fs::symlink_status(anchored::Path(path).get()))) {
    walk_tree(path, {}, [](const std::string&, const EntryAt& entry, const struct stat& status) {
      check_call(unlinkat(entry.folder, entry.name.c_str(), S_ISDIR(status.st_mode) ? AT_REMOVEDIR : 0),
                 "cannot remove " + entry.name);
    });
  }
  anchored::remove(path);
}

std::string free_name_for(const EntryAt& entry) {
  EntryAt aside = entry;
  for (size_t number = 2; aside.status(); ++number) {
    const std::string mark = "~" + std::to_string(number);
    aside.name = entry.name.substr(0, NAME_MAX - mark.size()) + mark;
  }
  return aside.name;
}

void move_out_of_the_way(const EntryAt& entry) { move_entry(entry, {entry.folder, free_name_for(entry)}); }

void merge_tree(const fs::path& from, const fs::path& into) {
  FolderCursor cursor(into);
  walk_tree(from, [&](const std::string& path, const EntryAt& entry, const struct stat& status) {
    const EntryAt place = cursor.locate(path);
    if (!is_there_already(place, entry, status)) {
      if (is_folder(place, AT_SYMLINK_NOFOLLOW)) {
        move_out_of_the_way(place);
      }
      put_in_place(place, entry, status);
    }
  });
}

std::map<std::string, std::string, std::less<>> deliver_tree(const fs::path& from, const fs::path& into) {
  std::map<std::string, std::string, std::less<>> blocked;
  const auto is_blocked = [&](std::string_view path) {
    for (; !blocked.empty() && !blocked.contains(path); path = path.substr(0, path.rfind('/'))) {
      if (path.find('/') == std::string_view::npos) {
        return false;
      }
    }
    return !blocked.empty();
  };
  FolderCursor cursor(into);
  walk_tree(from, [&](const std::string& path, const EntryAt& entry, const struct stat& status) {
    if (is_blocked(path)) {
      return;
    }
    if (const EntryAt place = cursor.locate(path); !is_there_already(place, entry, status)) {
      // A link gives way to a link, such as the `current` that an earlier fetch has left.
      if (is_folder(place, S_ISLNK(status.st_mode) ? AT_SYMLINK_NOFOLLOW : 0)) {
        blocked[path] = "a folder, or a link to one, has that name already";
        return;
      }
      try {
        put_in_place(place, entry, status);
      } catch (const std::system_error& error) {
        blocked[path] = error.code().message();
      }
    }
  });
  // Only now, so that one commit of the file system's journal serves them all.
  walk_tree(from, [&](const std::string& path, const EntryAt&, const struct stat& status) {
    if (S_ISDIR(status.st_mode) && !is_blocked(path)) {
      check_call(fsync(cursor.locate(path).open(O_RDONLY | O_DIRECTORY).get()), "cannot sync " + path);
    }
  });
  sync_path(into);
  return blocked;
}

void for_each_of_many(size_t count, const std::function<void(size_t item)>& work) {
  constexpr size_t kItemsWorthAThread = 32;
  constexpr size_t kMostThreads = 8;
  compute_in_parallel(count, std::clamp<size_t>(count / kItemsWorthAThread, 1, kMostThreads), work);
}

namespace {

void sync_each(const std::vector<fs::path>& paths, bool may_have_gone) {
  // Syncs that wait together share one flush of the disk.
  constexpr size_t kSyncsAtOnce = 32;
  if (is_throwaway_run()) {
    return;
  }
  if (paths.size() > kSyncsAtOnce) {
    // Then one commit of the file system's journal serves them all.
    for_each_of_many(paths.size(), [&](size_t item) {
      const FileDescriptor file(open(anchored::Path(paths[item]).c_str(), O_RDONLY | O_CLOEXEC));
      sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    });
  }
  in_parallel(paths.size(), kSyncsAtOnce, [&](size_t item, size_t) {
    try {
      sync_path(paths[item]);
    } catch (const std::system_error& error) {
      if (!may_have_gone || error.code() != std::errc::no_such_file_or_directory) {
        throw;
      }
    }
  });
}

}  // namespace

void sync_all(const std::vector<fs::path>& paths) { sync_each(paths, false); }

void sync_trees(const std::vector<fs::path>& roots) {
  std::vector<fs::path> paths = roots;
  for (const fs::path& root : roots) {
    bool has_entries = false;
    const auto on_entering = [&](const std::string&, const EntryAt&, const struct stat&) { has_entries = false; };
    walk_tree(root, on_entering, [&](const std::string& path, const EntryAt& entry, const struct stat& status) {
      // Its name is all that there is of a link, or of an empty file or folder.
      const bool has_contents = S_ISDIR(status.st_mode) ? has_entries : S_ISREG(status.st_mode) && status.st_size > 0;
      has_entries = true;
      if (has_contents && root.native().size() + 1 + path.size() < PATH_MAX) {
        paths.push_back(root / path);
      } else if (has_contents) {
        check_call(fsync(entry.open(O_RDONLY).get()), "cannot sync " + entry.name);
      }
    });
  }
  sync_each(paths, true);
}

}  // namespace simclock::records
