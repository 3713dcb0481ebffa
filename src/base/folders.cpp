#include "base/folders.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <set>

#include "base/anchored.h"
#include "base/disk_wait.h"
#include "base/error.h"

namespace simclock {
namespace {

namespace fs = std::filesystem;

// Each takes another command's removal. A path that leads nowhere fails in the same way, every time.
constexpr int kMostTries = 100;

bool is_a_name(const fs::path& part) { return !part.empty() && part != "." && part != ".."; }

struct stat status_of(const fs::path& path) {
  struct stat status {};
  check_call(lstat(path.c_str(), &status), "cannot look at " + path.string());
  return status;
}

// For a folder that cannot be opened. Any of `others` on its file system will do to name that.
void sync_file_system_of(const fs::path& folder, const std::set<fs::path>& others) {
  const auto open_one = std::ranges::find_if(others, [&](const fs::path& other) {
    return status_of(other).st_dev == status_of(folder).st_dev && access(other.c_str(), R_OK) == 0;
  });
  const DiskWait waiting(folder);
  if (open_one == others.end()) {
    return sync();
  }
  check_call(syncfs(FileDescriptor::open(*open_one, O_RDONLY).get()), "cannot sync " + folder.string());
}

void sync_entries(const fs::path& folder) try { sync_path(folder); } catch (const std::system_error& error) {
  // Some file systems, such as /proc and read-only images, have nothing to sync and say so.
  if (error.code() != std::errc::invalid_argument && error.code() != std::errc::read_only_file_system) {
    throw;
  }
}

bool is_still_at(const FileDescriptor& folder, const fs::path& path) {
  struct stat opened {};
  check_call(fstat(folder.get(), &opened), "cannot look at " + path.string());
  const struct stat found = status_of(path / ".");
  return opened.st_dev == found.st_dev && opened.st_ino == found.st_ino;
}

}  // namespace

fs::path without_dots(const fs::path& path) {
  fs::path reached = "/";
  for (const fs::path& part : fs::absolute(path).relative_path()) {
    if (is_a_name(part)) {
      reached /= part;
    } else if (part == "..") {
      std::error_code unreachable;
      const fs::path target = fs::is_symlink(reached, unreachable) ? fs::canonical(reached, unreachable) : reached;
      reached = (target.empty() ? reached : target).parent_path();
    }
  }
  return reached;
}

std::vector<fs::path> steps_to(const fs::path& path) {
  std::vector<fs::path> steps;
  fs::path reached = "/";
  for (const fs::path& part : fs::absolute(path).relative_path()) {
    const fs::path step = reached / part;
    // This fails on a loop of links, before it is followed below.
    reached = fs::canonical(step);
    if (is_a_name(part)) {
      steps.push_back(step);
    }
    if (is_a_name(part) && fs::is_symlink(step)) {
      std::ranges::move(steps_to(step.parent_path() / fs::read_symlink(step)), std::back_inserter(steps));
    }
  }
  return steps;
}

bool leaves_room_for_a_run(const fs::path& folder, size_t name_bytes) {
  // Such as agents/hostN/runs/ID/checkpoints/EPOCH-TIME/PIECE.partial, and runs/ID/scratch/EPOCH/bundle/.
  constexpr size_t kOwnBytes = 200;
  constexpr size_t kBytesAboveBundle = 70;
  return fs::absolute(folder).native().size() + std::max(kOwnBytes, kBytesAboveBundle + name_bytes) < PATH_MAX;
}

std::vector<fs::path> make_folders(const fs::path& folder, unsigned mode) {
  std::vector<fs::path> made;
  fs::path reached;
  for (const fs::path& part : fs::absolute(folder)) {
    if (fs::exists(reached /= part)) {
      continue;
    }
    if (const anchored::Path place(reached); mkdir(place.c_str(), mode) == 0) {
      made.push_back(reached);
    } else if (errno != EEXIST) {
      throw_errno("cannot make " + reached.string());
    }
  }
  return made;
}

// A folder that is there already may be from a try that failed before its sync.
void sync_way_to(const fs::path& folder) {
  const fs::path target = fs::canonical(folder);
  std::set<fs::path> folders{target};
  // What only leads to a mount point is as old as the mount.
  std::set<dev_t> devices{status_of(target).st_dev};
  for (const fs::path& step : steps_to(folder)) {
    folders.insert(step.parent_path());
    if (const struct stat status = status_of(step); S_ISLNK(status.st_mode)) {
      devices.insert(status.st_dev);
    }
  }
  for (const fs::path& above : folders) {
    if (above == target || !devices.contains(status_of(above).st_dev)) {
      continue;
    }
    if (access(above.c_str(), R_OK) == 0) {
      sync_entries(above);
    } else if (access(above.c_str(), W_OK) == 0) {
      sync_file_system_of(above, folders);
    }
  }
}

void despite_removals(const std::function<void()>& make) {
  for (int tries = 1;; ++tries) {
    try {
      return make();
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_such_file_or_directory || tries == kMostTries) {
        throw;
      }
    }
  }
}

HeldFolder::HeldFolder(const fs::path& path) : HeldFolder(path, FileDescriptor::open(path, O_PATH | O_DIRECTORY)) {}

// Not a duplicate, which would share the flock.
HeldFolder::HeldFolder(fs::path path, const FileDescriptor& opened)
    : path_(std::move(path)),
      folder_(std::make_shared<FileDescriptor>(
          check_call(openat(opened.get(), ".", O_PATH | O_CLOEXEC), "cannot open " + path_.string()))) {
  for (const fs::path& spelling : std::set{path_, fs::absolute(path_), without_dots(path_)}) {
    anchored::add(spelling, folder_);
  }
}

const fs::path& HeldFolder::path() const {
  try {
    if (is_still_at(*folder_, path_)) {
      return path_;
    }
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::not_a_directory) {
      throw;
    }
  }
  throw std::runtime_error(path_.string() +
                           " was moved or removed while this command wrote to it; `simclock resume` goes on with it "
                           "wherever it is now");
}

std::optional<LockedFolder> make_and_lock_folder(const fs::path& folder, Duration patience) {
  std::optional<LockedFolder> locked;
  despite_removals([&] {
    std::vector<fs::path> made = make_folders(folder);
    auto lock = FolderLock::take(folder, patience);
    if (!lock) {
      return;
    }
    if (!is_still_at(lock->folder(), folder)) {
      throw std::system_error(ENOENT, std::generic_category(), "cannot lock " + folder.string());
    }
    sync_way_to(folder);
    // Those that only lead to an older folder, through `..`, must stay for as long as it does.
    if (!made.empty() && !is_still_at(lock->folder(), made.back())) {
      made.clear();
    }
    locked.emplace(LockedFolder{std::move(*lock), std::move(made)});
  });
  return locked;
}

void remove_unused_folders(LockedFolder folder) try {
  // If it was moved, what is at its path now is another's.
  std::error_code gone;
  if (folder.made.empty() ||
      !fs::equivalent("/proc/self/fd/" + std::to_string(folder.lock.folder().get()), folder.made.back(), gone)) {
    return;
  }
  if (!std::move(folder.lock).remove_folder()) {
    return;
  }
  folder.made.pop_back();
  std::ranges::reverse(folder.made);
  for (const fs::path& made : folder.made) {
    // `status` may hold it for an instant.
    if (auto lock = holds_nothing(made) ? FolderLock::take(made, 50ms) : std::nullopt;
        !lock || !std::move(*lock).remove_folder()) {
      return;
    }
  }
} catch (const std::system_error&) {
  // It only leaves an empty folder.
}

}  // namespace simclock
