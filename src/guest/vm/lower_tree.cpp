#include "guest/vm/lower_tree.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "guest/kernel/files/standard_files.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/storage/sent_files.h"
#include "guest/world.h"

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
    // Init covers these, but a mount in or around them would bring back what the host has there.
    for (const char* own : {"/tmp", "/var/tmp"}) {
      if (std::ranges::any_of(spec.mounts, [&](const scenario::GuestMount& mount) {
            return scenario::is_within(mount.path, own) || scenario::is_within(own, mount.path);
          })) {
        put(own, Place::folder(01777));
      }
    }
    put(scenario::kWorkingFolder, users_folder);
    if (const auto cache = Place::of(HostPath::bundle() / scenario::kBundledLoaderCache, scenario::User::root())) {
      put("/etc/ld.so.cache", *cache);
    }
  } else if (!find("/tmp")) {
    put("/tmp", Place::folder(01777));
  }
  const scenario::Layout layout(spec);
  for (const scenario::Area& area : layout.areas()) {
    if (area.mount) {
      // Init takes what a further disk has from here only while that is blank.
      put_mount(id, area, *area.mount, area.is_on_further_disk() ? versions.present : versions.of_volumes);
    }
    for (const scenario::Seed& seed : kernel::single_seeds_of(area)) {
      seed.kind == scenario::Seed::Kind::kWorkingFolder ? put_unless_a_folder_is_there(seed.path, users_folder)
                                                        : put(seed.path, bundled(seed.bundled), users_folder);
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
}

void LowerTree::put_mount(GuestId id, const scenario::Area& area, size_t index, scenario::Version version) {
  const scenario::GuestMount& mount = guest::world().scenario().guests[id].mounts[index];
  if (area.kind == Kind::kWhatIsThere) {
    const Place made = Place::folder(0755, area.is_users ? user_ : scenario::User::root());
    if (!mount.follows_image()) {
      const HostPath present = std::exchange(root_, HostPath::root_of(id, version));
      const Result<Place> first = find(area.path);
      root_ = present;
      put_unless_a_folder_is_there(fs::path(area.path).parent_path(), Place::folder());
      laid_over_[area.path] = first ? *first : made;
    }
    put_unless_a_folder_is_there(area.path, made);
  } else if (area.kind == Kind::kOfImage) {
    const Result<Place> folder = Place::of(HostPath::mounted_from_image(id, index, version).only_if_folder(), user_);
    put(area.path, folder ? *folder : Place::folder());
  } else if (area.kind == Kind::kBundled) {
    put(area.path, bundled(mount.source));
  } else if (area.kind == Kind::kText) {
    put(area.path, Place::holding(mounted_texts_.emplace_back(mount.source), S_IFREG | area.permissions, user_));
  } else if (area.kind != Kind::kSecondPlace) {
    put(area.path, Place::folder(area.permissions, user_));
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
