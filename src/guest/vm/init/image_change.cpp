// Puts another image under the VM's writes, in a boot that runs no program. The overlay's upper layer refers to the old
// image in many ways, and has copies of files that nobody has written. Afterwards it holds just what is the guest's
// own.
#include "guest/image_change.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/resource.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "guest/vm/init/init.h"

namespace simclock::vm {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kOverlaysPrefix = "trusted.overlay.";  // The overlay shows programs no attribute with it.
constexpr const char* kOriginMark = "trusted.overlay.origin";
// On a folder that the guest has made or moved, since it may come to be merged with an image's.
constexpr const char* kOwnMark = "trusted.overlay.own";

struct FolderEntry {
  std::string name;
  unsigned char type = 0;
};

FileDescriptor folder_in(const FileDescriptor& parent, const std::string& name) {
  return FileDescriptor(openat(parent.get(), name.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
}

// None if there is no such folder.
std::vector<FolderEntry> entries_of(const FileDescriptor& folder) {
  std::vector<FolderEntry> entries;
  if (folder) {
    DIR* const listing = fdopendir(check_call(openat(folder.get(), ".", O_RDONLY), "list a folder"));
    for (const dirent* entry = nullptr; (entry = readdir(listing)) != nullptr;) {
      if (const std::string name = entry->d_name; name != "." && name != "..") {
        entries.push_back({name, entry->d_type});
      }
    }
    closedir(listing);
  }
  return entries;
}

std::optional<struct stat> status_in(const FileDescriptor& folder, const std::string& name) {
  struct stat status {};
  return fstatat(folder.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 ? std::optional(status) : std::nullopt;
}

// It follows no link.
std::optional<struct stat> status_at(const char* top, const fs::path& path) {
  FileDescriptor folder = FileDescriptor::open(top, O_RDONLY);
  for (const fs::path& name : path.parent_path().relative_path()) {
    folder = folder_in(folder, name);
  }
  return status_in(folder, path.filename());
}

guest::ModeAndOwner mode_and_owner_of(const struct stat& status) {
  return {status.st_mode, status.st_uid, status.st_gid};
}

// Setting the times that it has makes the overlay copy it, or link it to the copy that it has under another name.
void bring_to_disk(const FileDescriptor& folder, const std::string& name, const struct stat& status) {
  write_back_now_and_then();
  check_call(
      utimensat(folder.get(), name.c_str(), std::array{status.st_atim, status.st_mtim}.data(), AT_SYMLINK_NOFOLLOW),
      "keep " + name);
}

void bring_names_to_disk(const FileDescriptor& folder, const std::set<ino_t>& inodes) {
  for (const auto& [name, type] : entries_of(folder)) {
    if (type == DT_DIR) {
      bring_names_to_disk(folder_in(folder, name), inodes);
    } else if (const auto status = status_in(folder, name); status && inodes.contains(status->st_ino)) {
      bring_to_disk(folder, name, *status);
    }
  }
}

bool have_equal_bytes(const fs::path& one, const fs::path& other,
                      std::span<const guest::CorruptionNotes::Place> flips) {
  constexpr size_t kPieceBytes = 64 << 10;
  const std::array files{FileDescriptor::open(one, O_RDONLY), FileDescriptor::open(other, O_RDONLY)};
  std::array pieces{Bytes(kPieceBytes), Bytes(kPieceBytes)};
  for (uint64_t offset = 0; !pieces[0].empty() && pieces[0] == pieces[1]; offset += pieces[0].size()) {
    pieces[0].resize(files[0].read_fully(pieces[0]));
    pieces[1].resize(files[1].read_fully(pieces[1]));
    guest::overlook_flips(flips, offset, pieces[0], pieces[1]);
  }
  return pieces[0] == pieces[1];
}

// As BootPlan::written_copies has it.
uint64_t handle_of(const std::string& path) {
  struct {
    unsigned size = sizeof(uint64_t);
    int type = 0;
    uint64_t id = 0;
  } handle;
  int mount = 0;
  check_call(name_to_handle_at(AT_FDCWD, path.c_str(), reinterpret_cast<file_handle*>(&handle), &mount, 0),
             "find " + path);
  return handle.id;
}

class ImageChange {
 public:
  explicit ImageChange(const BootPlan& plan)
      : written_copies_(plan.written_copies),
        flips_(plan.damage),
        laid_over_(guest::paths_laid_over_images(plan.guest)) {
    for (const scenario::GuestMount& mount : plan.guest.mounts) {
      if (!mount.follows_image()) {
        staying_.insert(mount.path);
      }
    }
  }

  // With the overlay on the old image.
  void sort_out() {
    const FileDescriptor tree = FileDescriptor::open(kTree, O_RDONLY);
    if (const std::set<ino_t> linked = changed_linked_files(); !linked.empty()) {
      bring_names_to_disk(tree, linked);
    }
    sort_entries({tree, FileDescriptor::open(kChanges, O_RDONLY), FileDescriptor::open(kLower, O_RDONLY), true, false});
  }

  // With no overlay.
  void part_from_old_image() {
    const FileDescriptor staging = FileDescriptor::open(".", O_PATH);
    fs::remove_all(kOverlaysWork);
    removexattr(kChanges, kOriginMark);
    fs::current_path(kChanges);
    clean_folder();
    check_call(fchdir(staging.get()), "leave the upper layer");
  }

  // With the overlay on the new image.
  void apply_access_changes() const {
    for (const auto& [path, change] : given_) {
      const auto fresh = S_ISDIR(change.given.mode) || !change.is_none() ? status_at(kLower, path) : std::nullopt;
      if (!fresh || !change.suits(fresh->st_mode)) {
        continue;
      }
      write_back_now_and_then();
      // Another name of a file may have brought a change already.
      const guest::ModeAndOwner present = mode_and_owner_of(status_at(kTree, path).value());
      const guest::ModeAndOwner wanted = change.applied_to(S_ISDIR(present.mode) ? mode_and_owner_of(*fresh) : present);
      if (const std::string target = kTree + path; wanted != present) {
        check_call(lchown(target.c_str(), wanted.uid, wanted.gid), "chown " + path);
        check_call(S_ISLNK(wanted.mode) ? 0 : chmod(target.c_str(), wanted.mode), "chmod " + path);
      }
    }
  }

 private:
  // The folder at `path_`, in the overlay and in its two layers.
  struct Folder {
    const FileDescriptor& seen;
    const FileDescriptor& upper;
    const FileDescriptor& old;
    bool shows_old = false;
    bool is_laid_over = false;
  };

  [[nodiscard]] std::span<const guest::CorruptionNotes::Place> flips_in(uint64_t copy) const {
    constexpr auto kFile = &guest::CorruptionNotes::Place::file;
    return {std::ranges::lower_bound(flips_, copy, {}, kFile), std::ranges::upper_bound(flips_, copy, {}, kFile)};
  }

  // A truncation or a hole is saved by the journal, with no bytes.
  [[nodiscard]] bool is_written(const struct stat& status) const {
    const std::string copy = kChanges + path_;
    return lgetxattr(copy.c_str(), kOwnMark, nullptr, 0) >= 0 || has_attributes(kTree + path_) ||
           (S_ISREG(status.st_mode) && (std::ranges::binary_search(written_copies_, handle_of(copy)) ||
                                        !have_equal_bytes(copy, kLower + path_, flips_in(handle_of(copy)))));
  }

  void sort_entries(const Folder& folder) {
    // What the guest has removed with a folder stays removed, though it has put another folder there.
    for (const auto& [name, type] : folder.shows_old ? std::vector<FolderEntry>{} : entries_of(folder.old)) {
      if (!status_in(folder.seen, name)) {
        removed_[path_].push_back(name);
      }
    }
    const size_t length = path_.size();
    for (const auto& [name, type] : entries_of(folder.shows_old ? folder.upper : folder.seen)) {
      path_.append("/").append(name);
      if (const auto status = status_in(folder.seen, name); status && !staying_.contains(path_)) {
        sort_entry(folder, name, *status);
      }
      path_.resize(length);
    }
  }

  void sort_entry(const Folder& folder, const std::string& name, const struct stat& status) {
    // Nothing may go on coming from where a moved folder was.
    if (!folder.shows_old && !status_in(folder.upper, name)) {
      bring_to_disk(folder.seen, name, status);
    }
    // A copy keeps the number of what it was copied from.
    const auto old = status_in(folder.old, name);
    const bool is_in_place = old && old->st_ino == status.st_ino && (folder.shows_old || S_ISDIR(status.st_mode));
    const bool is_laid_over = folder.is_laid_over || laid_over_.contains(path_);
    if (is_in_place && !is_laid_over && !is_written(status)) {
      given_[path_] = {mode_and_owner_of(*old), mode_and_owner_of(status)};
    }
    if (S_ISDIR(status.st_mode)) {
      sort_entries({folder_in(folder.seen, name), folder_in(folder.upper, name), folder_in(folder.old, name),
                    is_in_place, is_laid_over});
    }
  }

  static void strip_marks(const std::string& name) {
    for (const char* mark : {"origin", "nlink", "redirect", "opaque"}) {
      lremovexattr(name.c_str(), (std::string(kOverlaysPrefix) + mark).c_str());
    }
  }

  // The present folder, which is at `path_`.
  void clean_folder() {
    const size_t length = path_.size();
    for (const auto& [name, type] : entries_of(FileDescriptor::open(".", O_RDONLY))) {
      path_.append("/").append(name);
      write_back_now_and_then();
      if (!staying_.contains(path_)) {
        type == DT_DIR ? clean_subfolder(name) : clean_file(name);
      }
      path_.resize(length);
    }
    if (const auto found = removed_.find(path_); found != removed_.end()) {
      for (const std::string& name : found->second) {
        if (mknod(name.c_str(), S_IFCHR, 0) != 0 && errno != EEXIST) {
          throw_errno("remove " + name);
        }
      }
    }
  }

  void clean_file(const std::string& name) const {
    given_.contains(path_) ? void(check_call(unlink(name.c_str()), "give back " + path_)) : strip_marks(name);
  }

  void clean_subfolder(const std::string& name) {
    check_call(chdir(name.c_str()), "enter " + name);
    clean_folder();
    check_call(chdir(".."), "leave " + name);
    const bool is_given = given_.contains(path_);
    if (is_given && rmdir(name.c_str()) == 0) {
      return;
    }
    strip_marks(name);
    // Only in a folder with some origin does the overlay hide its marks for removed names.
    check_call(lsetxattr(name.c_str(), kOriginMark, "", 0, 0), "mark " + name);
    check_call(is_given ? 0 : lsetxattr(name.c_str(), kOwnMark, "", 0, 0), "mark " + name);
  }

  const std::vector<uint64_t>& written_copies_;
  const std::vector<guest::CorruptionNotes::Place>& flips_;
  std::set<std::string> laid_over_;
  std::set<std::string> staying_;
  std::string path_;                                  // Of what a walk has come to.
  std::map<std::string, guest::AccessChange> given_;  // What the upper layer has that is still the old image's.
  std::map<std::string, std::vector<std::string>> removed_;
};

}  // namespace

// Asked for the size alone, the overlay counts its own marks too.
bool has_attributes(const std::string& path) {
  static std::array<char, XATTR_LIST_MAX> names;
  return llistxattr(path.c_str(), names.data(), names.size()) > 0;
}

void change_image(const BootPlan& plan) try {
  // The walks recurse, and a guest chooses the depth.
  const rlimit stack{RLIM_INFINITY, RLIM_INFINITY};
  check_call(setrlimit(RLIMIT_STACK, &stack), "allow more stack");
  ImageChange change(plan);
  mount_own_disk();
  with_overlay_on(kFormerLowerTree, [&] { change.sort_out(); });
  change.part_from_old_image();
  with_overlay_on(kLowerTree, [&] { change.apply_access_changes(); });
  sync();
  notify({InitNotice::Kind::kSynced});
} catch (const std::system_error& error) {
  throw std::runtime_error(error.code() == std::errc::no_space_on_device
                               ? "its `disk.size` has no room for the files that it keeps under the new `image`"
                               : std::string("it could not take the new `image`: ") + error.what());
}

}  // namespace simclock::vm
