// Hands back a folder's files. It goes from folder to folder, since a guest chooses the length of their paths.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "base/content_id.h"
#include "guest/kernel/files/export.h"
#include "guest/vm/init/init.h"
#include "guest/vm/linux/board/wire.h"
#include "scenario/left_links.h"

namespace simclock::vm {
namespace {

namespace fs = std::filesystem;
using Kind = InitNotice::Kind;

// Holes are skipped.
void export_file(uint32_t depth, const std::string& name, const std::string& shown, const struct stat& status,
                 std::optional<uint64_t> identity) {
  const FileDescriptor file = FileDescriptor::open(name, O_RDONLY);
  // This reads all of it, so a file that cannot be read is never begun.
  const ContentId id = content_id_of(file, status.st_size);
  notify({Kind::kFileBegin, depth, status.st_mode}, as_view(shown));
  if (identity) {
    notify({.kind = Kind::kFileIdentity, .value = *identity});
  }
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
  constexpr size_t kNamesThatAlwaysFit = 10'000;
  std::deque<std::string> names;
  for (const fs::path& path : fs::directory_iterator(folder)) {
    names.push_back(path.filename());
    if (names.size() == kNamesThatAlwaysFit && !is_in_memory(folder)) {
      save_for_another_boot();  // If the rest fill the guest's memory, a boot with more of it takes over.
    }
  }
  return names;
}

// For a folder of the upper layer. All that it was given then lies somewhere else.
bool was_moved(const FileDescriptor& folder) {
  return fgetxattr(folder.get(), "trusted.overlay.redirect", nullptr, 0) > 0;
}

FileDescriptor open_folder(const FileDescriptor& parent, const std::string& name) {
  return FileDescriptor(openat(parent.get(), name.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
}

// Of a folder of the upper layer, where a device stands for a name that was removed.
std::deque<std::string> changed_names_in(const FileDescriptor& folder) {
  const fs::path path = "/proc/self/fd/" + std::to_string(folder.get());
  std::deque<std::string> names = names_in(path);
  std::erase_if(names, [&](const std::string& name) { return fs::is_character_file(fs::symlink_status(path / name)); });
  return names;
}

// The upper layer has only the names by which those were changed. This has all, and the way to each, by their folders.
using NamesByFolder = std::map<fs::path, std::set<std::string>>;
NamesByFolder find_changed_links(const fs::path& top) {
  NamesByFolder found;
  const std::set<ino_t> inodes = changed_linked_files();
  for (std::deque<fs::path> folders(inodes.empty() ? 0 : 1); !folders.empty(); folders.pop_front()) {
    std::error_code too_deep;
    for (fs::directory_iterator entry(top / folders.front(), too_deep); entry != end(entry);
         entry.increment(too_deep)) {
      fs::path path = folders.front() / entry->path().filename();
      if (struct stat status{}; lstat(entry->path().c_str(), &status) == 0 && S_ISDIR(status.st_mode)) {
        folders.push_back(path);
      } else if (inodes.contains(status.st_ino)) {
        for (; !path.empty(); path = path.parent_path()) {
          found[path.parent_path()].insert(path.filename());
        }
      }
    }
  }
  return found;
}

class TreeExport {
 public:
  // In a second boot, the first name of a file may be one that the first boot has cut short.
  TreeExport(const FileDescriptor& staging, const scenario::Guest& guest, bool is_first_boot)
      : staging_(staging), guest_(guest), is_first_boot_(is_first_boot) {}

  // A mount that is not the working folder's, though it may lie in that.
  void leave_out(const std::string& path) {
    paths_left_out_.push_back(path);
    if (struct stat status{}; lstat(path.c_str(), &status) == 0) {
      left_out_.emplace(status.st_dev, status.st_ino);
    }
  }

  void add_volume(const std::string& name, const std::string& path, const std::string& place) {
    struct stat status {};
    if (lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode)) {
      later_.push_back(
          {scenario::kVolumeFolderPrefix + name, status.st_mode, FileDescriptor::open(path, O_PATH), place});
    }
  }

  // The overlay lacks what it has, so all of that counts as changed.
  void add_whole(const std::string& source, const std::string& target) {
    std::error_code in_the_way;
    // The guest may have renamed a folder above it.
    if (fs::is_directory(source, in_the_way)) {
      fs::create_directories(target, in_the_way);
    }
    if (mount(source.c_str(), target.c_str(), nullptr, MS_BIND, nullptr) == 0) {
      disks_.push_back(target);
    }
  }

  // With `only_changes`, the names come from the overlay's upper layer, which lacks a folder in which nothing has
  // changed.
  void add_working_folder(const std::string& root, const fs::path& path, bool only_changes) {
    top_ = FileDescriptor::open(root + path.string(), O_PATH);
    top_path_ = root + path.string();
    place_ = guest_.working_folder;
    given_top_ = FileDescriptor(open((kLower + path.string()).c_str(), O_PATH));
    changes_ = FileDescriptor::open(kChanges, O_RDONLY);
    for (const fs::path& name : path.relative_path()) {
      changes_ = open_folder(changes_, name);
      only_changes &= !was_moved(changes_);
    }
    if (only_changes) {
      links_ = find_changed_links(root + path.string());
    }
    for (fs::path& disk : disks_) {
      const fs::path top = (fs::path(root + path.string()) / "").parent_path();
      const bool is_left_out = std::ranges::any_of(paths_left_out_, [&](const fs::path& each) {
        return scenario::is_within(disk, each) && !scenario::is_within(top, each);
      });
      disk = scenario::is_within(disk, top) && !is_left_out ? disk.lexically_relative(top) : "";
      for (fs::path way = disk; !way.empty(); way = way.parent_path()) {
        links_[way.parent_path()].insert(way.filename());
      }
    }
    check_call(fchdir(top_.get()), "enter the working folder");
    export_below(only_changes ? Level{changed_names(changes_, ""), 0, 0, true, static_cast<bool>(changes_)}
                              : Level{names_in(".")});
  }

  void finish() {
    for (; !later_.empty(); later_.pop_front()) {
      const Moved& moved = later_.front();
      place_ = moved.place;
      export_name(0, moved.name, moved.mode);
      check_call(fchdir(moved.folder.get()), "enter " + moved.name);
      export_below({names_in("."), 1, moved.name.size() + 1});
    }
  }

 private:
  struct Level {
    std::deque<std::string> names;
    uint32_t depth = 0;
    size_t prefix_size = 0;
    bool only_changes = false;
    bool is_in_upper_layer = false;
    fs::path path;                                            // From the top.
    std::optional<std::pair<std::string, mode_t>> held_back;  // Its name and mode, until something in it is exported.
  };
  using FileKey = std::tuple<dev_t, ino_t, off_t, time_t, long>;
  struct Moved {
    std::string name;
    mode_t mode = 0;
    FileDescriptor folder;
    fs::path place;
  };

  std::deque<std::string> changed_names(const FileDescriptor& upper, const fs::path& path) {
    std::deque<std::string> names = upper ? changed_names_in(upper) : std::deque<std::string>{};
    const std::set<std::string>& linked = links_[path];
    std::erase_if(names, [&](const std::string& name) { return linked.contains(name); });
    names.insert(names.end(), linked.begin(), linked.end());
    return names;
  }

  void export_below(Level first) {
    for (levels_ = {std::move(first)}; !levels_.empty();) {
      Level& level = levels_.back();
      if (level.names.empty()) {
        if (level.is_in_upper_layer) {
          changes_ = open_folder(changes_, "..");
        }
        levels_.pop_back();
        check_call(chdir(".."), "leave a folder");
        continue;
      }
      const std::string name = std::move(level.names.front());
      level.names.pop_front();
      try {
        export_entry(level, name);
      } catch (const std::system_error& error) {
        save_for_another_boot();
        export_held_back();
        notify({Kind::kFileLost, level.depth, static_cast<uint64_t>(error.code().value())}, as_view(name));
      }
    }
  }

  // The overlay has copied every folder above a changed file, even if that file is left out. For an entry of the
  // present folder.
  [[nodiscard]] bool may_only_lead_to_left_out(const fs::path& path, const struct stat& status) const {
    struct stat given {};
    return std::ranges::any_of(paths_left_out_,
                               [&](const fs::path& each) { return scenario::is_within(each, top_path_ / path); }) &&
           fstatat(given_top_.get(), path.c_str(), &given, AT_SYMLINK_NOFOLLOW) == 0 &&
           std::tie(given.st_ino, given.st_mode, given.st_uid, given.st_gid, given.st_mtime) ==
               std::tie(status.st_ino, status.st_mode, status.st_uid, status.st_gid, status.st_mtime) &&
           !has_attributes(path.filename());
  }

  // For a path as programs see it. Only the overlay has anything that the guest was given to change.
  [[nodiscard]] bool is_changed(const fs::path& path) const {
    std::error_code missing;
    const fs::path real = fs::canonical(path, missing);
    struct statfs holder {};
    if (!(fs::is_regular_file(real, missing) || fs::is_directory(real, missing)) ||
        statfs(real.c_str(), &holder) != 0) {
      return false;
    }
    // It passes for a tmpfs, but begins full.
    if (real == "/dev") {
      return std::ranges::any_of(fs::recursive_directory_iterator(real, missing), [](const fs::directory_entry& each) {
        return fs::is_regular_file(each.symlink_status());
      });
    }
    if (holder.f_type != OVERLAYFS_SUPER_MAGIC) {
      return holder.f_type == EXT4_SUPER_MAGIC || holder.f_type == TMPFS_MAGIC;
    }
    const std::string copy = kChanges + scenario::first_place_of(guest_, real);
    return faccessat(staging_.get(), copy.c_str(), F_OK, AT_SYMLINK_NOFOLLOW) == 0;
  }

  void export_held_back() {
    for (Level& level : levels_) {
      if (const auto folder = std::exchange(level.held_back, std::nullopt)) {
        export_name(level.depth - 1, folder->first, folder->second);
      }
    }
  }

  // A file's contents go only with its first name.
  void export_once(uint32_t depth, const std::string& name, const std::string& shown, const struct stat& status) {
    if (status.st_nlink < 2 || !is_first_boot_) {
      return export_file(depth, name, shown, status, std::nullopt);
    }
    const FileKey key{status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
    if (const auto known = identities_.find(key); known != identities_.end()) {
      notify({Kind::kFileBegin, depth, status.st_mode}, as_view(shown));
      return notify({.kind = Kind::kFileIdentity, .value = known->second});
    }
    export_file(depth, name, shown, status, ++last_identity_);
    identities_[key] = last_identity_;
  }

  void export_entry(const Level& level, const std::string& name) {
    struct stat status {};
    check_call(lstat(name.c_str(), &status), "stat");
    if (left_out_.contains({status.st_dev, status.st_ino})) {
      return;
    }
    const std::string shown = level.depth == 0 ? name_beside_volumes(name) : name;
    const size_t path_size = level.prefix_size + name.size();
    const fs::path path = level.path / name;
    const bool is_held_back = level.only_changes && S_ISDIR(status.st_mode) && std::ranges::count(disks_, path) == 0 &&
                              may_only_lead_to_left_out(path, status);
    if (!is_held_back) {
      export_held_back();
    }
    if (S_ISREG(status.st_mode)) {
      export_once(level.depth, name, shown, status);
    } else if (S_ISLNK(status.st_mode)) {
      const std::string target = fs::read_symlink(name);
      const bool is_marked = scenario::may_lead_out(target) && is_changed(place_ / level.path / target);
      export_name(level.depth, shown, status.st_mode | (is_marked ? scenario::kLeadsToAChange : 0), target);
    } else if (!S_ISDIR(status.st_mode)) {
      return;
    } else if (levels_.size() > kernel::kMostExportedLevels || path_size > kernel::kLongestExportedPath) {
      later_.push_back({unused_name(), status.st_mode, FileDescriptor::open(name, O_PATH), place_ / path});
      export_name(level.depth, name, S_IFLNK | ACCESSPERMS, later_.back().name);
    } else {
      if (!is_held_back) {
        export_name(level.depth, shown, status.st_mode);
      }
      FileDescriptor changes = level.is_in_upper_layer ? open_folder(changes_, name) : FileDescriptor();
      const bool has_only_changes =
          level.only_changes && (changes ? !was_moved(changes) : !level.is_in_upper_layer || errno == ENOENT);
      const bool only_changes = has_only_changes && std::ranges::count(disks_, path) == 0;
      Level below{only_changes ? changed_names(changes, path) : names_in(name),
                  level.depth + 1,
                  path_size + 1,
                  only_changes,
                  only_changes && changes,
                  path,
                  is_held_back ? std::optional(std::pair(shown, status.st_mode)) : std::nullopt};
      check_call(chdir(name.c_str()), "enter a folder");
      if (below.is_in_upper_layer) {
        changes_ = std::move(changes);
      }
      levels_.push_back(std::move(below));
    }
  }

  // A volume keeps its name, whatever the working folder has.
  std::string name_beside_volumes(const std::string& name) {
    const auto is_volumes = [&](const std::string& each) { return std::ranges::count(later_, each, &Moved::name) > 0; };
    std::string free = name;
    for (size_t number = 2;
         is_volumes(free) || (free != name && faccessat(top_.get(), free.c_str(), F_OK, AT_SYMLINK_NOFOLLOW) == 0);
         ++number) {
      free = name + "~" + std::to_string(number);
    }
    return free;
  }

  std::string unused_name() {
    std::string name;
    do {
      name = kernel::kDeepFolderPrefix + std::to_string(++moved_);
    } while (faccessat(top_.get(), name.c_str(), F_OK, AT_SYMLINK_NOFOLLOW) == 0);
    return name;
  }

  const FileDescriptor& staging_;
  const scenario::Guest& guest_;
  fs::path place_;  // Where programs see the top of the tree that is being exported.
  bool is_first_boot_;
  std::map<FileKey, uint64_t> identities_;  // Of the files with several names that have been exported whole.
  uint64_t last_identity_ = 0;
  FileDescriptor top_;
  fs::path top_path_;
  FileDescriptor given_top_;  // In the lower layer, if that has it.
  FileDescriptor changes_;    // In the upper layer, the last level that has only changes.
  std::set<std::pair<dev_t, ino_t>> left_out_;
  std::vector<fs::path> paths_left_out_;
  NamesByFolder links_;
  std::vector<fs::path> disks_;  // From the top, once that is known.
  std::deque<Level> levels_;
  std::deque<Moved> later_;
  size_t moved_ = 0;
};

}  // namespace

// The overlay's index has a copy of each changed file that was given with several names. The copy's name ends in the
// hexadecimal bytes of hostfs's handle, of which the first half is the inode.
std::set<ino_t> changed_linked_files() {
  constexpr size_t kDigits = 2 * sizeof(ino_t);
  std::set<ino_t> inodes;
  for (const fs::path& copy : fs::directory_iterator("disk/work/index")) {
    if (const std::string name = copy.filename(); name.size() > 2 * kDigits) {
      inodes.insert(be64toh(std::stoull(name.substr(name.size() - 2 * kDigits, kDigits), nullptr, 16)));
    }
  }
  return inodes;
}

void save_for_another_boot() {
  sync();
  notify({Kind::kSynced});
}

void export_files(const FileDescriptor& staging, const scenario::Guest& guest, bool is_first_boot) {
  using Saving = scenario::Area::Saving;
  check_call(fchdir(staging.get()), "leave the programs' root");
  const scenario::Layout layout(guest);
  // It goes by its path, through any links that the guest has put there.
  std::error_code missing;
  const std::string path = scenario::first_place_of(guest, fs::canonical(guest.working_folder, missing));
  const bool has_working_folder = fs::is_directory(path, missing);
  // Otherwise it lies in the overlay, or on a further disk that is about to be mounted on that.
  const bool is_only_in_root = has_working_folder && (guest.image.empty() || is_in_memory(path));
  TreeExport tree(staging, guest, is_first_boot);
  for (const scenario::Area& area : layout.areas()) {
    if (!area.mount) {
      continue;
    }
    const scenario::GuestMount& mount = guest.mounts[*area.mount];
    const bool is_second_place = area.kind == scenario::GuestMount::Kind::kSecondPlace;
    if (is_second_place ? area.saving == Saving::kWhole : area.is_on_further_disk()) {
      tree.add_whole(staged_path_of(guest, area.path), kTree + area.path);
    } else if (is_second_place) {
      umount2((kRoot + area.path).c_str(), MNT_DETACH);  // It is the very folder that its first place must export.
    }
    if (area.saving == Saving::kLeftOut) {
      tree.leave_out(kTree + area.path);
      tree.leave_out(kRoot + area.path);
    }
    if (!mount.volume.empty()) {
      // Only in the overlay does it have the further disks that lie inside it.
      const std::string staged = staged_path_of(guest, area.path);
      tree.add_volume(mount.volume, fs::equivalent(kTree + area.path, staged, missing) ? kTree + area.path : staged,
                      area.path);
    }
  }
  if (is_only_in_root) {
    tree.add_working_folder(kRoot, path, false);
  } else if (has_working_folder && fs::is_directory(kTree + path, missing)) {
    tree.add_working_folder(kTree, path, scenario::disk_holding(guest, path) == 0);
  }
  tree.finish();
  notify({Kind::kFilesDone});
}

}  // namespace simclock::vm
