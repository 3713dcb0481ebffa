#include "cluster/agent/data_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <sstream>

#include "base/error.h"
#include "base/folders.h"
#include "base/secrets.h"
#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

bool is_trusted(uid_t owner) { return owner == geteuid() || owner == 0; }
bool is_trusted_group(gid_t group) { return group == getegid() || group == 0; }

// In a user namespace, all whom it does not map show as one user, and root may be among them.
bool is_unmapped(uid_t owner) {
  std::istringstream ranges(read_if_offered("/proc/self/uid_map"));
  for (uint64_t first = 0, outside = 0, count = 0; ranges >> first >> outside >> count;) {
    if (first <= owner && owner < first + count) {
      return false;
    }
  }
  return true;
}

[[noreturn]] void refuse_owner(const fs::path& path, uid_t owner) {
  throw InputError(
      fmt::format("{} belongs to another user (uid {}), who could replace what is saved there; choose another --data",
                  path.string(), owner));
}

void check_owner(const fs::path& path) {
  struct stat status {};
  for (const auto look : {lstat, stat}) {
    check_call(look(path.c_str(), &status), "cannot look at " + path.string());
    if (!is_trusted(status.st_uid)) {
      refuse_owner(path, status.st_uid);
    }
  }
}

// The mode's group bits are then only a limit on those whom the list names.
bool lets_others_write_by_acl(const fs::path& folder) {
  std::string list(XATTR_SIZE_MAX, '\0');
  const ssize_t size = getxattr(folder.c_str(), "system.posix_acl_access", list.data(), list.size());
  for (ssize_t at = sizeof(posix_acl_xattr_header); at < size; at += sizeof(posix_acl_xattr_entry)) {
    const auto entry = load<posix_acl_xattr_entry>(as_view(list).data() + at);
    if ((entry.e_perm & ACL_WRITE) != 0 && ((entry.e_tag == ACL_USER && !is_trusted(entry.e_id)) ||
                                            (entry.e_tag == ACL_GROUP && !is_trusted_group(entry.e_id)))) {
      return true;
    }
  }
  return false;
}

void check_writers(const fs::path& folder, const struct stat& status) {
  const mode_t writable_by_others =
      S_IWOTH | (is_trusted_group(status.st_gid) && !lets_others_write_by_acl(folder) ? 0 : S_IWGRP);
  if ((status.st_mode & writable_by_others) != 0 && (status.st_mode & S_ISVTX) == 0) {
    throw InputError(fmt::format(
        "other users may write to {0}, and could replace what is saved there; run `chmod go-w {0}` or `chmod +t {0}`",
        folder.string()));
  }
}

// Whoever controls a folder or a link on the way can put other data in its place.
void check_way_to(const fs::path& folder) {
  for (const fs::path& step : steps_to(folder)) {
    struct stat status {};
    check_call(lstat(step.c_str(), &status), "cannot look at " + step.string());
    if (!is_trusted(status.st_uid) && !is_unmapped(status.st_uid)) {
      refuse_owner(step, status.st_uid);
    }
    if (S_ISDIR(status.st_mode)) {
      check_writers(step, status);
    }
  }
}

// Returns the folder of its runs. With that in it, no other command can remove it.
fs::path make_data_folder(const fs::path& path, FolderUse use) {
  const bool is_new = !fs::exists(path);
  if (use == FolderUse::kInResults) {
    // The results folder itself is the coordinator's to make. If it has been moved, nothing may take its place.
    fs::create_directory(path.parent_path());
    fs::create_directory(path);
  } else {
    make_folders(path, 0755);
    if (is_new) {
      check_owner(path);
      fs::permissions(path, fs::perms::owner_all);
    }
    check_owner(path);
    check_way_to(path);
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
  if (chmod(runs.c_str(), kRunsFolderMode) != 0 && use == FolderUse::kOwn && errno != EROFS) {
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
