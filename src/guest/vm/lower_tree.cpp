#include "guest/vm/lower_tree.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "guest/kernel/files/standard_files.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/world.h"
#include "scenario/guest_paths.h"

namespace simclock::vm {

namespace fs = std::filesystem;
using kernel::HostPath;
using Kind = scenario::GuestMount::Kind;

Result<Place> Place::of(HostPath path, const scenario::User& user) {
  HostPath::Facts facts = TRY(path.facts());
  if (path.bundled()) {
    facts.uid = user.uid;
    facts.gid = user.gid;
  }
  return Place{facts, std::move(path)};
}

Place Place::folder(uint32_t permissions, const scenario::User& owner) {
  return {{S_IFDIR | permissions, 0, owner.uid, owner.gid}};
}

Place Place::holding(std::string_view text, uint32_t mode, const scenario::User& owner) {
  return {{mode, text.size(), owner.uid, owner.gid}, std::nullopt, text};
}

void Place::read(uint64_t offset, MutableByteView bytes) const {
  if (source) {
    source->read(offset, bytes);
  } else {
    copy_bytes(as_view(text).subspan(offset, bytes.size()), bytes.data());
  }
}

LowerTree::LowerTree(GuestId id, Versions versions, std::map<std::string, std::string> etc_files)
    : root_(HostPath::root_of(id, versions.present)),
      user_(guest::world().scenario().guests[id].user),
      etc_files_(std::move(etc_files)) {
  const scenario::Guest& spec = guest::world().scenario().guests[id];
  const bool has_image = !spec.image.empty();
  const Place users_folder = Place::folder(0755, user_);
  for (const char* own : {"/dev", "/proc", "/sys", scenario::kBundleMount}) {
    put(own, Place::folder());
  }
  for (const auto& [name, text] : etc_files_) {
    if (!has_image || std::ranges::count(kernel::kOwnFilesOverImage, name) > 0) {
      put("/etc/" + name, Place::holding(text, S_IFREG | 0644));
    }
  }
  put("/etc/mtab", Place::holding("/proc/self/mounts", S_IFLNK | 0777));
  if (!has_image) {
    put("/run", Place::folder());
    // Init covers these, but would bring what the host has there back with a mount inside them.
    for (const char* own : {"/tmp", "/var/tmp", scenario::kWorkingFolder}) {
      if (std::ranges::any_of(spec.mounts, [&](const auto& mount) { return scenario::is_within(mount.path, own); })) {
        put(own, own == std::string_view(scenario::kWorkingFolder) ? users_folder : Place::folder(01777));
      }
    }
    if (const auto cache = Place::of(HostPath::bundle() / scenario::kBundledLoaderCache, scenario::User::root())) {
      put("/etc/ld.so.cache", *cache);
    }
  } else if (!find("/tmp")) {
    put("/tmp", Place::folder(01777));
  }
  for (const scenario::GuestMount& mount : spec.mounts) {
    if (mount.kind == Kind::kWhatIsThere) {
      if (!mount.follows_image() && versions.of_volumes != versions.present) {
        const HostPath present = std::exchange(root_, HostPath::root_of(id, versions.of_volumes));
        const Result<Place> first = find(mount.path);
        root_ = present;
        put_unless_a_folder_is_there(fs::path(mount.path).parent_path(), Place::folder());
        laid_over_[mount.path] = first ? *first : Place::folder();
      }
      put_unless_a_folder_is_there(mount.path, has_image ? Place::folder() : users_folder);
    } else if (mount.kind == Kind::kOfImage) {
      const Result<Place> folder = Place::of(HostPath::mounted_from_image(id, &mount - spec.mounts.data()), user_);
      put(mount.path, folder ? *folder : Place::folder());
    } else if (mount.kind != Kind::kSecondPlace) {
      put(mount.path, mount.kind == Kind::kBundled ? bundled(mount.source)
                      : mount.kind == Kind::kText  ? Place::holding(mounted_texts_.emplace_back(mount.source),
                                                                    S_IFREG | mount.permissions, user_)
                                                   : Place::folder(mount.permissions, user_));
    }
  }
  // Init binds the first place over the second.
  for (const scenario::GuestMount& mount : spec.mounts) {
    if (mount.kind == Kind::kSecondPlace) {
      if (!find(mount.source)) {
        put(mount.source, users_folder);
      }
      put(mount.path, S_ISDIR(find(mount.source)->facts.mode) ? Place::folder() : Place::holding("", S_IFREG | 0644));
    }
  }
  put_unless_a_folder_is_there(scenario::first_place_of(spec, spec.working_folder), users_folder);
  // Without an image, the working folder is init's to fill.
  if (has_image) {
    for (const scenario::GuestFile& file : spec.files) {
      put(scenario::first_place_of(spec, fs::path(spec.working_folder) / file.name), bundled(file.bundled),
          users_folder);
    }
  }
}

Place LowerTree::bundled(const std::string& name) const {
  Result<Place> place = Place::of(HostPath::bundle() / name, user_);
  if (!place) {
    errno = place.error().code;
    kernel::host_failed("find the scenario's file", name);
  }
  return std::move(*place);
}

void LowerTree::put(const std::string& path, Place place, const Place& on_the_way) {
  put_unless_a_folder_is_there(fs::path(path).parent_path(), on_the_way, on_the_way);
  // The digit 0 sorts next after a slash.
  laid_over_.erase(laid_over_.lower_bound(path + '/'), laid_over_.lower_bound(path + '0'));
  laid_over_[path] = std::move(place);
}

void LowerTree::put_unless_a_folder_is_there(const std::string& path, const Place& folder, const Place& on_the_way) {
  if (const Result<Place> there = find(path); !there || !S_ISDIR(there->facts.mode)) {
    put(path, folder, on_the_way);
  }
}

Result<Place> LowerTree::find(std::string_view path) const {
  if (const auto found = laid_over_.find(path); found != laid_over_.end()) {
    return found->second;
  }
  std::optional<HostPath> source = root_;
  for (size_t end = 0; end + 1 < path.size();) {
    const size_t start = end + 1;
    end = std::min(path.find('/', start), path.size());
    if (const auto found = laid_over_.find(path.substr(0, end)); found != laid_over_.end()) {
      source = found->second.source;
    } else if (source) {
      source = *source / path.substr(start, end - start);
    }
  }
  return source ? Place::of(std::move(*source), user_) : Errno{ENOENT};
}

Result<std::vector<kernel::NameAndType>> LowerTree::list(const std::string& path) const {
  const Place folder = TRY(find(path));
  std::vector<kernel::NameAndType> names =
      folder.source ? TRY(folder.source->list()) : std::vector<kernel::NameAndType>{};
  const std::string prefix = fs::path(path) / "";
  for (auto each = laid_over_.lower_bound(prefix); each != laid_over_.end() && each->first.starts_with(prefix);
       ++each) {
    if (const std::string name = each->first.substr(prefix.size()); name.find('/') == std::string::npos) {
      std::erase_if(names, [&](const kernel::NameAndType& lower) { return lower.name == name; });
      names.insert(std::ranges::upper_bound(names, name, {}, &kernel::NameAndType::name),
                   {name, each->second.facts.mode & S_IFMT});
    }
  }
  return names;
}

}  // namespace simclock::vm
