#include "guest/kernel/files/system/tree_layout.h"

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/standard_files.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/system/devices.h"
#include "guest/kernel/files/system/etc.h"
#include "guest/kernel/files/system/proc.h"
#include "guest/kernel/files/system/tables.h"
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
  uint32_t owner = 0;
};

template <class T = StoredDirectory, class... Arguments>
std::shared_ptr<T> put_folder(StoredDirectory& parent, std::string_view name, FolderSpec spec, Arguments... arguments) {
  NodeInfo info = parent.info_for(name, S_IFDIR | spec.permissions);
  info.mount = spec.mount;
  info.attributes.uid = info.attributes.gid = spec.owner;
  info.open_to_all = spec.owner == 0 && spec.permissions == 0755;
  auto folder = std::make_shared<T>(info, std::move(arguments)...);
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
      folder = exists ? (*found)->shared_as<StoredDirectory>() : put_folder(*folder, name, spec);
    }
  }
  return folder;
}

template <class T = StoredDirectory, class... Arguments>
std::shared_ptr<T> put_folder_at(Volume& volume, std::string_view path, FolderSpec spec, Arguments... arguments) {
  const std::shared_ptr<StoredDirectory> parent = make_way(volume.root(), path);
  return put_folder<T>(*parent, path, spec, std::move(arguments)...);
}

// The copy is made only if the guest changes the file.
void put_bundled_file(const std::shared_ptr<StoredDirectory>& working_folder, const scenario::GuestFile& file) {
  std::string_view name = file.name;
  Volume& volume = working_folder->volume();
  const auto parent = make_way(name.starts_with('/') ? volume.root() : working_folder, name, {.owner = volume.user()});
  const auto node = load_host_node(*parent, name, HostPath::bundle() / file.bundled);
  if (!node) {
    errno = node.error().code;
    host_failed("find the scenario's file", file.bundled);
  }
  parent->set_entry(name, *node);
}

}  // namespace

TreeLayout::TreeLayout(Volume& volume) : volume_(volume) {
  put_folder_at<EtcDirectory>(volume, "/etc", {});
  put_folder_at<ProcDirectory>(volume, "/proc", {Mount::kProc, 0555});
  put_folder_at<TableDirectory>(volume, "/sys", {Mount::kSys, 0555}, sys_table());
  renew_memory_mounts();
  put_folder_at(volume, "/tmp", {.permissions = kSharedFolder});
  put_folder_at(volume, "/var/tmp", {.permissions = kSharedFolder});
  put_folder_at<HostDirectory>(volume, scenario::kBundleMount, {}, HostPath::bundle());
  working_folder_ = put_folder_at(volume, volume.kernel().spec().working_folder, {.owner = volume.user()});
  for (const scenario::GuestFile& file : volume.kernel().spec().files) {
    put_bundled_file(working_folder_, file);
  }
}

void TreeLayout::renew_memory_mounts() {
  for (const auto& folder : memory_mounts_) {
    if (folder) {
      folder->clear();
    }
  }
  const auto devices = put_folder_at<DeviceDirectory>(volume_, "/dev", {Mount::kDevices});
  null_device_ = *devices->entry("null");
  put_folder(*devices, "pts", {Mount::kDevices});
  put_folder(*devices, "mqueue", {Mount::kDevices, kSharedFolder});
  put_folder(*devices, "shm", {Mount::kSharedMemory, kSharedFolder});
  memory_mounts_ = {devices, put_folder_at<RunDirectory>(volume_, "/run", {Mount::kRun})};
}

}  // namespace simclock::kernel
