#include "cluster/agent/data_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"
#include "base/folders.h"
#include "base/secrets.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

struct stat check_owner(const fs::path& path) {
  struct stat status {};
  for (const auto look : {lstat, stat}) {
    check_call(look(path.c_str(), &status), "cannot look at " + path.string());
    if (status.st_uid != geteuid() && status.st_uid != 0) {
      throw InputError(fmt::format(
          "{} belongs to another user (uid {}), who could replace what is saved there; choose another --data",
          path.string(), status.st_uid));
    }
  }
  return status;
}

void check_control(const fs::path& folder) {
  const struct stat status = check_owner(folder);
  const mode_t writable_by_others = S_IWOTH | (status.st_gid == getegid() ? 0 : S_IWGRP);
  if ((status.st_mode & writable_by_others) != 0 && (status.st_mode & S_ISVTX) == 0) {
    throw InputError(fmt::format(
        "other users may write to {0}, and could replace what is saved there; run `chmod go-w {0}`", folder.string()));
  }
}

// Returns the folder of its runs. With that in it, no other command can remove it.
fs::path make_data_folder(const fs::path& path, FolderUse use) {
  const bool is_new = !fs::exists(path);
  make_folders(path, use == FolderUse::kOwn ? 0755 : 0777);
  if (use == FolderUse::kOwn) {
    if (is_new) {
      check_owner(path);
      fs::permissions(path, fs::perms::owner_all);
    }
    check_control(path);
  }
  sync_way_to(path);
  fs::path runs = path / kRunsFolder;
  fs::create_directory(runs);
  sync_path(path);
  return runs;
}

}  // namespace

void claim_data_folder(const fs::path& folder, FolderUse use) {
  // With a slash or a dot at its end, even lstat follows a link.
  fs::path path = folder;
  while (path.has_relative_path() && (!path.has_filename() || path.filename() == ".")) {
    path = path.parent_path();
  }
  fs::path runs;
  despite_removals([&] { runs = make_data_folder(path, use); });
  if (use == FolderUse::kOwn) {
    check_owner(runs);
    if (fs::is_symlink(runs)) {
      throw InputError(fmt::format(
          "{} is a symbolic link, so guests could read the runs where they really lie; put --data on that disk instead",
          runs.string()));
    }
  }
  // Results may lie on a file system without modes.
  if (chmod(runs.c_str(), S_IRWXU) != 0 && use == FolderUse::kOwn && errno != EROFS) {
    throw_errno("cannot close it");
  }
  // A full disk must not keep the agent from serving what it has. The next join tries again.
  if (const FileDescriptor mark(
          open((path / kRunsFolderMark).c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
      !mark && errno != ENOSPC && errno != EDQUOT && errno != EROFS) {
    throw_errno("cannot mark it");
  }
}

}  // namespace simclock::cluster
