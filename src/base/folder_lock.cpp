#include "base/folder_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <limits>
#include <thread>

#include "base/error.h"

namespace simclock {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFile = ".lock";
constexpr const char* kTurnFile = ".turn";

struct stat status_of(const FileDescriptor& opened) {
  struct stat status {};
  check_call(fstat(opened.get(), &status), "cannot look at a lock");
  return status;
}

// A copy that is made with `cp -al` has the same file, so each folder locks a byte of its own.
struct flock byte_of(const FileDescriptor& folder, short type) {
  const auto start = static_cast<off_t>(status_of(folder).st_ino % std::numeric_limits<off_t>::max());
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = 1};
}

// Unlike a look at its name, opening a file makes an NFS client ask the server.
FileDescriptor open_in(const FileDescriptor& folder, const fs::path& file, int flags) {
  return FileDescriptor(
      openat(folder.get(), file.filename().c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0666));
}

bool is_still_in(const FileDescriptor& folder, const fs::path& name, const FileDescriptor& file) {
  const FileDescriptor found = open_in(folder, name, O_RDONLY);
  return found && status_of(found).st_ino == status_of(file).st_ino;
}

// NFS says ESTALE of a file that another client has removed.
bool is_gone(int error) { return error == ENOENT || error == ESTALE; }

bool is_file_locked(const FileDescriptor& folder, const fs::path& path) {
  const FileDescriptor file = open_in(folder, path, O_RDONLY);
  struct flock lock {};
  if (file && fcntl(file.get(), F_OFD_GETLK, &(lock = byte_of(folder, F_RDLCK))) == 0) {
    return lock.l_type != F_UNLCK;
  }
  // No lock is ever taken through a link.
  if (!is_gone(errno) && errno != ELOOP) {
    throw_errno("cannot tell who has locked " + path.string());
  }
  return false;
}

template <class Try>
bool succeeds_by(WallTime deadline, Try attempt) {
  while (!attempt()) {
    if (WallClock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

}  // namespace

FolderLock::FolderLock(const fs::path& folder, std::string_view name, bool is_lasting)
    : path_(folder / name), is_lasting_(is_lasting), folder_(FileDescriptor::open(folder, O_RDONLY | O_DIRECTORY)) {}

// The name goes while the lock is held, so whoever gets the lock next sees that it has the wrong file.
void FolderLock::give_up_file() {
  if (file_ && removes_file_) {
    struct stat opened {};
    struct stat named {};
    if (fstat(file_.get(), &opened) == 0 &&
        fstatat(folder_.get(), path_.filename().c_str(), &named, AT_SYMLINK_NOFOLLOW) == 0 &&
        opened.st_ino == named.st_ino) {
      unlinkat(folder_.get(), path_.filename().c_str(), 0);
    }
  }
  file_ = {};
}

bool FolderLock::remove_folder() && {
  give_up_file();
  return rmdir(path_.parent_path().c_str()) == 0;
}

bool FolderLock::try_to_lock_file() {
  FileDescriptor file = open_in(folder_, path_, O_RDWR);
  const bool is_new = !file && is_gone(errno);
  if (is_new) {
    file = open_in(folder_, path_, O_RDWR | O_CREAT);
  }
  if (!file && is_lasting_ && (errno == EROFS || errno == ENOSPC || errno == EDQUOT)) {
    return !is_file_locked(folder_, path_);
  }
  if (!file) {
    throw_errno("cannot open " + path_.string());
  }
  if (const struct flock lock = byte_of(folder_, F_WRLCK); fcntl(file.get(), F_OFD_SETLK, &lock) != 0) {
    if (errno != EAGAIN && errno != EACCES && !is_gone(errno)) {
      throw_errno("cannot lock " + path_.string());
    }
    return false;
  }
  if (!is_still_in(folder_, path_, file)) {
    return false;
  }
  file_ = std::move(file);
  removes_file_ = is_new && !is_lasting_;
  return true;
}

// Anyone can remove the file, and a folder must be safe from removal before it has one. So on this machine the folder
// itself is locked as well.
bool FolderLock::lock_both_by(WallTime deadline) {
  const auto try_to_lock_folder = [this] {
    const bool has_it = flock(folder_.get(), LOCK_EX | LOCK_NB) == 0;
    if (!has_it && errno != EWOULDBLOCK) {
      throw_errno("cannot lock " + path_.parent_path().string());
    }
    return has_it;
  };
  return succeeds_by(deadline, try_to_lock_folder) && succeeds_by(deadline, [this] { return try_to_lock_file(); });
}

std::optional<FolderLock> FolderLock::take(const fs::path& folder, Duration patience) {
  FolderLock lock(folder, kLockFile, false);
  return lock.lock_both_by(WallClock::now() + patience) ? std::optional(std::move(lock)) : std::nullopt;
}

std::optional<FolderLock> FolderLock::take_by(const fs::path& folder, std::string_view lasting_file,
                                              Duration patience) {
  FolderLock lock(folder, lasting_file, true);
  return lock.lock_both_by(WallClock::now() + patience) ? std::optional(std::move(lock)) : std::nullopt;
}

FolderLock FolderLock::take_turn(const fs::path& folder) {
  FolderLock turn(folder, kTurnFile, false);
  // The other may be copying or reading large files.
  if (!succeeds_by(WallClock::now() + 1h, [&] { return turn.try_to_lock_file(); })) {
    throw std::runtime_error("another command keeps " + turn.path_.string() + " locked");
  }
  return turn;
}

bool is_locked(const fs::path& folder) {
  const auto opened = FileDescriptor::open(folder, O_RDONLY);
  // Where flock fails otherwise, no command could have taken the lock.
  return (flock(opened.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) ||
         (S_ISDIR(status_of(opened).st_mode) && is_file_locked(opened, folder / kLockFile));
}

bool holds_nothing(const fs::path& folder) {
  return std::ranges::all_of(fs::directory_iterator(folder),
                             [](const fs::path& entry) { return entry.filename() == kLockFile; });
}

}  // namespace simclock
