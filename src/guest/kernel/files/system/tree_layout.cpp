#include "guest/kernel/files/system/tree_layout.h"

#include <filesystem>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/standard_files.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/storage/sent_files.h"
#include "guest/kernel/files/system/block_device.h"
#include "guest/kernel/files/system/devices.h"
#include "guest/kernel/files/system/etc.h"
#include "guest/kernel/files/system/image_swap.h"
#include "guest/kernel/files/system/proc.h"
#include "guest/kernel/files/system/tables.h"
#include "guest/kernel/files/tree/path_walk.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kSharedFolder = 01777;

// /run, with the folders that Debian makes there at boot for common servers.
class RunDirectory final : public StoredDirectory {
 public:
  using StoredDirectory::StoredDirectory;

 private:
  [[nodiscard]] bool has_lower_layer() const override { return true; }

  Result<std::shared_ptr<Node>> load(std::string_view name) override {
    if (std::ranges::count(kRunFolders, name) == 0) {
      return Errno{ENOENT};
    }
    NodeInfo info = info_for(name, S_IFDIR | 0755);
    info.open_to_all = true;
    return std::make_shared<StoredDirectory>(info);
  }

  Result<std::vector<NameAndType>> lower_names() override {
    std::vector<NameAndType> names;
    names.reserve(kRunFolders.size());
    for (const std::string_view name : kRunFolders) {
      names.push_back({std::string(name), S_IFDIR});
    }
    return names;
  }
};

struct FolderSpec {
  Mount mount = Mount::kDisk;
  uint32_t permissions = 0755;
  bool is_users = false;
};

NodeInfo folder_info(const StoredDirectory& parent, std::string_view name, FolderSpec spec) {
  NodeInfo info = parent.info_for(name, S_IFDIR | spec.permissions);
  info.mount = spec.mount;
  info.attributes.uid = spec.is_users ? info.volume.user() : 0;
  info.attributes.gid = spec.is_users ? info.volume.group() : 0;
  info.open_to_all = info.attributes.uid == 0 && spec.permissions == 0755 && !info.volume.has_image();
  return info;
}

template <class T = StoredDirectory, class... Arguments>
std::shared_ptr<T> put_folder(StoredDirectory& parent, std::string_view name, FolderSpec spec, Arguments... arguments) {
  auto folder = std::make_shared<T>(folder_info(parent, name, spec), std::move(arguments)...);
  parent.set_entry(name, folder);
  return folder;
}

// Walks to the folder that is to hold the last name of `path`, making what is missing, and leaves that name in `path`.
std::shared_ptr<StoredDirectory> make_way(std::shared_ptr<StoredDirectory> folder, std::string_view& path,
                                          FolderSpec spec = {}) {
  for (size_t slash = 0; (slash = path.find('/')) != std::string_view::npos; path.remove_prefix(slash + 1)) {
    const std::string_view name = path.substr(0, slash);
    if (!name.empty() && name != ".") {
      const auto found = folder->entry(name);
      const bool exists = found && (*found)->is_folder();
      spec.mount = folder->mount();
      folder = exists ? folder->volume().second_places.arrive_at(*found)->shared_as<StoredDirectory>()
                      : put_folder(*folder, name, spec);
    }
  }
  return folder;
}

template <class T = StoredDirectory, class... Arguments>
std::shared_ptr<T> put_folder_at(Volume& volume, std::string_view path, FolderSpec spec, Arguments... arguments) {
  const std::shared_ptr<StoredDirectory> parent = make_way(volume.root(), path);
  return put_folder<T>(*parent, path, spec, std::move(arguments)...);
}

// The one that is there, or else a new one.
std::shared_ptr<StoredDirectory> folder_at(const std::shared_ptr<StoredDirectory>& top, std::string_view path,
                                           FolderSpec spec) {
  const std::shared_ptr<StoredDirectory> parent = make_way(top, path);
  const std::string name = std::string(path) + "/";
  path = name;
  return make_way(parent, path, spec);
}

// For a guest that has run, and may have changed any part of the path. It follows links and makes what is missing, but
// replaces nothing: it gives null if something else is in the way.
std::shared_ptr<StoredDirectory> reach_folder(Volume& volume, const std::filesystem::path& path, bool is_users) {
  std::shared_ptr<StoredDirectory> folder = volume.root();
  std::filesystem::path reached = "/";
  for (const std::filesystem::path& name : path.relative_path()) {
    reached /= name;
    std::shared_ptr<Node> node = find_stored_node({volume.root(), folder}, name.native());
    if (!node && folder->entry(name.native()).is(ENOENT)) {
      NodeInfo info =
          folder_info(*folder, name.native(), {.mount = folder->mount(), .is_users = is_users && reached == path});
      info.inode = volume.next_inode_number();  // The one that had this name may still be somewhere.
      node = std::make_shared<StoredDirectory>(info);
      folder->set_entry(name.native(), node);
    }
    folder = std::dynamic_pointer_cast<StoredDirectory>(node);
    if (!folder) {
      volume.kernel().warn("the guest has put something that is not a folder at " + reached.native());
      break;
    }
  }
  return folder;
}

// The copy is made only if the guest changes the file.
std::shared_ptr<Node> load_bundled(const Directory& folder, std::string_view name, const std::string& bundled) {
  const auto node = load_host_node(folder, name, HostPath::bundle() / bundled);
  if (!node) {
    errno = node.error().code;
    host_failed("find the scenario's file", bundled);
  }
  return *node;
}

void put_seeds(const scenario::Area& area, const std::shared_ptr<StoredDirectory>& top) {
  for (const scenario::Seed& seed : single_seeds_of(area)) {
    std::string_view name = std::string_view(seed.path).substr(area.path.size());
    if (seed.kind == scenario::Seed::Kind::kWorkingFolder) {
      folder_at(top, name, {.is_users = true});
    } else {
      const auto parent = make_way(top, name, {.is_users = true});
      parent->set_entry(name, load_bundled(*parent, name, seed.bundled));
    }
  }
}

// `parent` is the folder that it goes into, if there is any.
std::shared_ptr<Node> node_to_mount(Volume& volume, const scenario::Area& area, size_t index, scenario::Version version,
                                    const std::shared_ptr<StoredDirectory>& parent) {
  using Kind = scenario::GuestMount::Kind;
  if (area.kind == Kind::kWhatIsThere && parent) {
    return folder_at(parent, area.path.substr(area.path.rfind('/')), {.is_users = area.is_users});
  }
  // It need not be on the file system of its folder, so it takes after a root of its own.
  const StoredDirectory root(
      {volume, area.disk ? mount_of_disk(*area.disk) : mount_of_scenario(index), volume.root()->inode(), {}});
  const std::string& source = volume.kernel().spec().mounts[index].source;
  if (area.kind == Kind::kBundled) {
    return load_bundled(root, area.path, source);
  }
  if (area.kind == Kind::kOfImage || area.kind == Kind::kWhatIsThere) {
    const auto folder =
        area.kind == Kind::kOfImage
            ? load_host_node(root, area.path,
                             HostPath::mounted_from_image(volume.kernel().id(), index, version).only_if_folder())
            : Errno{ENOENT};
    return folder ? *folder : std::make_shared<StoredDirectory>(folder_info(root, area.path, {root.mount()}));
  }
  NodeInfo info = folder_info(root, area.path, {root.mount(), area.permissions, true});
  if (area.kind != Kind::kText) {
    return std::make_shared<StoredDirectory>(info);
  }
  info.attributes.mode = S_IFREG | area.permissions;
  return std::make_shared<RegularFile>(info, as_view(source));
}

void put_etc(Volume& volume) {
  const HostPath etc = static_cast<const HostDirectory&>(*volume.root()).lower_layer() / "etc";
  const auto folder = put_folder_at<EtcDirectory>(volume, "/etc", {}, etc);
  if (const auto facts = etc.in_image() ? etc.facts() : Errno{ENOENT}; facts && S_ISDIR(facts->mode)) {
    folder->restore_attributes(info_from(*volume.root(), "etc", etc, *facts).attributes);
  }
}

}  // namespace

TreeLayout::TreeLayout(Volume& volume) : volume_(volume) {
  put_own_folders(volume);
  renew_memory_mounts();
}

void TreeLayout::put_own_folders(Volume& volume) {
  put_etc(volume);
  put_folder_at<ProcDirectory>(volume, "/proc", {Mount::kProc, 0555});
  put_folder_at<TableDirectory>(volume, "/sys", {Mount::kSys, 0555}, sys_table());
  put_folder_at<HostDirectory>(volume, scenario::kBundleMount, {}, HostPath::bundle());
  if (!volume.has_image()) {
    put_folder_at(volume, "/tmp", {.permissions = kSharedFolder});
    put_folder_at(volume, "/var/tmp", {.permissions = kSharedFolder});
    put_folder_at(volume, volume.kernel().spec().working_folder, {.is_users = true});
  } else if (!volume.root()->entry("tmp")) {
    put_folder_at(volume, "/tmp", {.permissions = kSharedFolder});
  }
}

void TreeLayout::change_image(scenario::Version version) {
  const scenario::Guest& guest = volume_.kernel().spec();
  if (guest.image_in(version_) == guest.image_in(version)) {
    return;
  }
  version_ = version;
  std::set<const Node*> staying;
  for (size_t index = 0; index < mounted_.size(); ++index) {
    if (!guest.mounts[index].follows_image()) {
      staying.insert(mounted_[index].get());
    }
  }
  swap_image(*volume_.root(), HostPath::root_of(volume_.kernel().id(), version), staying);
  join_second_places();
  if (!volume_.root()->entry("tmp")) {
    put_folder_at(volume_, "/tmp", {.permissions = kSharedFolder});
  }
}

void TreeLayout::empty_disk(size_t number) {
  take_out_mounts();
  for (std::shared_ptr<Node>& node : mounted_) {
    if (node->is_on_disk() && disk_number_of(node->mount()) == number) {
      if (auto* folder = dynamic_cast<StoredDirectory*>(node.get())) {
        folder->clear();
      }
      node = nullptr;
    }
  }
  if (number == 0) {
    volume_.clear_root();
    put_own_folders(volume_);
    is_root_blank_ = true;
  } else {
    for (const auto& [inode, node] : volume_.nodes_with_links()) {
      if (node && node->mount() == mount_of_disk(number)) {
        volume_.node_with_links(inode) = nullptr;
      }
    }
    raw_devices_[number - 1] = nullptr;
  }
  renew_memory_mounts();
}

// One on a disk may lie in one that is about to be cleared.
void TreeLayout::take_out_mounts() {
  volume_.second_places.ways = 0;
  for (size_t index = mounted_.size(); index-- > 0;) {
    const std::shared_ptr<Node>& node = mounted_[index];
    if (auto* parent = node ? static_cast<StoredDirectory*>(node->parent().get()) : nullptr;
        parent != nullptr && !node->deleted()) {
      const std::string path = node->path();
      parent->set_entry(path.substr(path.rfind('/') + 1), std::exchange(covered_[index], nullptr));
    }
  }
}

void TreeLayout::renew_memory_mounts() {
  take_out_mounts();
  for (const auto& folder : std::exchange(memory_mounts_, {})) {
    folder->clear();
  }
  const auto devices = put_folder_at<DeviceDirectory>(volume_, "/dev", {Mount::kDevices});
  null_device_ = *devices->entry("null");
  put_folder(*devices, "pts", {Mount::kDevices});
  put_folder(*devices, "mqueue", {Mount::kDevices, kSharedFolder});
  put_folder(*devices, "shm", {Mount::kSharedMemory, kSharedFolder});
  put_raw_devices(*devices);
  memory_mounts_.push_back(devices);
  // An image's own has folders that its servers need.
  if (!volume_.has_image()) {
    memory_mounts_.push_back(put_folder_at<RunDirectory>(volume_, "/run", {Mount::kRun}));
  }
  put_areas();
  join_second_places();
}

std::shared_ptr<StoredDirectory> TreeLayout::find_working_folder() const {
  const auto folder = std::dynamic_pointer_cast<StoredDirectory>(
      find_stored_node({volume_.root(), volume_.root()}, volume_.kernel().spec().working_folder));
  return folder ? folder : std::make_shared<StoredDirectory>(folder_info(*volume_.root(), "", {}));
}

std::shared_ptr<StoredDirectory> TreeLayout::folder_to_start_in() {
  const auto folder = reach_folder(volume_, volume_.kernel().spec().working_folder, true);
  return folder ? folder : volume_.root();
}

// They belong to the guest's user, as a rule of udev would have it.
void TreeLayout::put_raw_devices(StoredDirectory& folder) {
  constexpr uint32_t kDiskGroup = 6;
  const std::vector<scenario::NamedDisk>& disks = volume_.kernel().spec().disks;
  raw_devices_.resize(disks.size());
  for (size_t index = 0; index < disks.size(); ++index) {
    if (!disks[index].is_raw) {
      continue;
    }
    NodeInfo info = folder.info_for(disks[index].device, S_IFBLK | 0660);
    info.mount = mount_of_disk(index + 1);
    info.attributes.uid = volume_.user();
    info.attributes.gid = kDiskGroup;
    std::shared_ptr<Node>& device = raw_devices_[index];
    device = device ? device : std::make_shared<BlockDevice>(info);
    device->restore_attributes(info.attributes);
    folder.set_entry(disks[index].device, device);
  }
}

void TreeLayout::put_areas() {
  const scenario::Guest& guest = volume_.kernel().spec();
  mounted_.resize(guest.mounts.size());
  covered_.resize(guest.mounts.size());
  const scenario::Layout layout(guest);
  for (const scenario::Area& area : layout.areas()) {
    const std::shared_ptr<Node> fresh = area.mount                     ? put_mount(area, *area.mount)
                                        : is_root_blank_ || !area.disk ? folder_at(volume_.root(), area.path, {})
                                                                       : nullptr;
    if (const auto top = std::dynamic_pointer_cast<StoredDirectory>(fresh)) {
      put_seeds(area, top);
    }
  }
  is_root_blank_ = false;
}

std::shared_ptr<Node> TreeLayout::put_mount(const scenario::Area& area, size_t index) {
  const std::filesystem::path path = area.path;
  std::string_view rest = area.path;
  const auto parent =
      is_root_blank_ ? make_way(volume_.root(), rest) : reach_folder(volume_, path.parent_path(), false);
  std::shared_ptr<Node>& node = mounted_[index];
  const bool begins = !node || !area.disk;
  if (begins) {
    node = node_to_mount(volume_, area, index, version_, parent);
    node->make_mount_point(volume_.kernel().spec().mounts[index].read_only);
  }
  if (parent && area.path != "/") {
    const auto there = is_root_blank_ ? Errno{ENOENT} : parent->entry(path.filename().native());
    covered_[index] = there && *there != node ? *there : nullptr;
    parent->set_entry(path.filename().native(), node);
  }
  if (!area.disk) {
    memory_mounts_.push_back(node->shared_as<StoredDirectory>());
  }
  return begins ? node : nullptr;
}

void TreeLayout::join_second_places() {
  const std::vector<scenario::GuestMount>& mounts = volume_.kernel().spec().mounts;
  for (size_t index = 0, places = 0; index < mounts.size(); ++index) {
    if (mounts[index].kind != scenario::GuestMount::Kind::kSecondPlace) {
      continue;
    }
    const size_t number = places++;
    const auto found = find_stored_node({volume_.root(), volume_.root()}, mounts[index].source);
    if (found && !mounts[index].volume.empty() && !found->is_folder()) {
      volume_.kernel().warn("the guest has put something that is not a folder at " + mounts[index].source);
    } else if (const std::shared_ptr<Node> node = found ? found : reach_folder(volume_, mounts[index].source, true)) {
      mounted_[index]->restore_attributes({.mode = node->attributes().mode, .changed = host_file_time()});
      volume_.second_places.join(number, mounted_[index], node);
    }
  }
}

ExportedMounts TreeLayout::mounts_for_export() const {
  using Saving = scenario::Area::Saving;
  const scenario::Guest& guest = volume_.kernel().spec();
  const scenario::Layout layout(guest);
  ExportedMounts exported;
  for (const scenario::Area& area : layout.areas()) {
    if (!area.mount) {
      continue;
    }
    const std::shared_ptr<Node>& top = mounted_[*area.mount];
    Node* const shown = volume_.second_places.arrive_at(top).get();
    if (const std::string& name = guest.mounts[*area.mount].volume; !name.empty()) {
      exported.volumes[name] = static_cast<StoredDirectory*>(shown);
    }
    if (area.saving != Saving::kLikeItsSurroundings) {
      exported.in_place_of[top.get()] = area.saving == Saving::kWhole ? shown : nullptr;
    }
  }
  volume_.second_places.ways = 0;
  return exported;
}

}  // namespace simclock::kernel
