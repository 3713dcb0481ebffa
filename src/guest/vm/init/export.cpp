// Hands back a folder's files. It goes from folder to folder, since a guest chooses the length of their paths.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <deque>
#include <filesystem>
#include <set>

#include "base/content_id.h"
#include "guest/kernel/files/export.h"
#include "guest/vm/init/init.h"
#include "guest/vm/linux/board/wire.h"
#include "scenario/guest_paths.h"

namespace simclock::vm {
namespace {

namespace fs = std::filesystem;
using Kind = InitNotice::Kind;

// Holes are skipped.
void export_file(uint32_t depth, const std::string& name, const struct stat& status) {
  const FileDescriptor file = FileDescriptor::open(name, O_RDONLY);
  // This reads all of it, so a file that cannot be read is never begun.
  const ContentId id = content_id_of(file, status.st_size);
  notify({Kind::kFileBegin, depth, status.st_mode}, as_view(name));
  notify({Kind::kFileId}, bytes_of(id));
  Bytes piece(SIMCLOCK_MAX_PAYLOAD - sizeof(InitNotice));
  for (off_t offset = 0; (offset = lseek(file.get(), offset, SEEK_DATA)) >= 0;) {
    const size_t size = file.read_fully(piece);
    notify({.kind = Kind::kFileContents, .value = static_cast<uint64_t>(offset)}, ByteView(piece).first(size));
    offset += size;
  }
  if (errno != ENXIO) {
    throw_errno("seek");
  }
  notify({.kind = Kind::kFileEnd, .value = id.size});
}

// A folder, or a link with its target.
void export_name(uint32_t depth, const std::string& name, mode_t mode, const std::string& target = "") {
  notify({Kind::kFileBegin, depth, mode}, as_view(name));
  if (S_ISLNK(mode)) {
    notify({Kind::kFileContents}, as_view(target));
  }
  notify({.kind = Kind::kFileEnd, .value = target.size()});
}

std::deque<std::string> names_in(const fs::path& folder) {
  std::deque<std::string> names;
  for (const fs::path& path : fs::directory_iterator(folder)) {
    names.push_back(path.filename());
  }
  return names;
}

class TreeExport {
 public:
  // A folder that is not the working folder's, though it may lie in that.
  void leave_out(const std::string& path) {
    if (struct stat status{}; lstat(path.c_str(), &status) == 0) {
      left_out_.emplace(status.st_dev, status.st_ino);
    }
  }

  void add_volume(const std::string& name, const std::string& path) {
    struct stat status {};
    if (lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode)) {
      later_.push_back({scenario::kVolumeFolderPrefix + name, status.st_mode, FileDescriptor::open(path, O_PATH)});
    }
  }

  // An overlay's upper layer lacks a folder in which nothing has changed.
  void run(const std::string& top, bool may_be_missing) {
    if (!may_be_missing || fs::is_directory(fs::symlink_status(top))) {
      fs::current_path(top);
      top_ = FileDescriptor::open(".", O_PATH);
      export_below(0, 0);
    }
    for (; !later_.empty(); later_.pop_front()) {
      const Moved& moved = later_.front();
      export_name(0, moved.name, moved.mode);
      check_call(fchdir(moved.folder.get()), "enter " + moved.name);
      export_below(1, moved.name.size() + 1);
    }
  }

 private:
  struct Level {
    std::deque<std::string> names;
    uint32_t depth = 0;
    size_t prefix_size = 0;
  };
  struct Moved {
    std::string name;
    mode_t mode = 0;
    FileDescriptor folder;
  };

  void export_below(uint32_t depth, size_t prefix_size) {
    for (levels_ = {{names_in("."), depth, prefix_size}}; !levels_.empty();) {
      Level& level = levels_.back();
      if (level.names.empty()) {
        levels_.pop_back();
        check_call(chdir(".."), "leave a folder");
        continue;
      }
      const std::string name = std::move(level.names.front());
      level.names.pop_front();
      try {
        export_entry(level, name);
      } catch (const std::system_error& error) {
        notify({Kind::kFileLost, level.depth, static_cast<uint64_t>(error.code().value())}, as_view(name));
      }
    }
  }

  void export_entry(const Level& level, const std::string& name) {
    struct stat status {};
    check_call(lstat(name.c_str(), &status), "stat");
    const size_t path_size = level.prefix_size + name.size();
    if (S_ISREG(status.st_mode)) {
      export_file(level.depth, name, status);
    } else if (S_ISLNK(status.st_mode)) {
      export_name(level.depth, name, status.st_mode, fs::read_symlink(name));
    } else if (!S_ISDIR(status.st_mode) || left_out_.contains({status.st_dev, status.st_ino})) {
      return;
    } else if (levels_.size() > kernel::kMostExportedLevels || path_size > kernel::kLongestExportedPath) {
      later_.push_back({unused_name(), status.st_mode, FileDescriptor::open(name, O_PATH)});
      export_name(level.depth, name, S_IFLNK | ACCESSPERMS, later_.back().name);
    } else {
      export_name(level.depth, name, status.st_mode);
      Level below{names_in(name), level.depth + 1, path_size + 1};
      check_call(chdir(name.c_str()), "enter a folder");
      levels_.push_back(std::move(below));
    }
  }

  std::string unused_name() {
    std::string name;
    do {
      name = kernel::kDeepFolderPrefix + std::to_string(++moved_);
    } while (faccessat(top_.get(), name.c_str(), F_OK, AT_SYMLINK_NOFOLLOW) == 0);
    return name;
  }

  FileDescriptor top_;
  std::set<std::pair<dev_t, ino_t>> left_out_;
  std::deque<Level> levels_;
  std::deque<Moved> later_;
  size_t moved_ = 0;
};

}  // namespace

void export_files(const Leavings& leavings, const scenario::Guest& guest) {
  check_call(fchdir(leavings.start.get()), "leave the programs' root");
  TreeExport tree;
  for (const scenario::GuestMount& mount : guest.mounts) {
    if (!mount.volume.empty()) {
      tree.add_volume(mount.volume, leavings.volumes + scenario::first_place_of(guest, mount.path));
    }
    if (!mount.volume.empty() || mount.in_memory()) {
      tree.leave_out(leavings.tree + mount.path);
    }
  }
  tree.run(leavings.tree + guest.working_folder, !guest.image.empty());
  notify({Kind::kFilesDone});
}

}  // namespace simclock::vm
