// Builds the tree that programs see: the host's files or the image under an overlay, whose writes go to the VM's own
// disk.
#include <fcntl.h>
#include <fmt/format.h>
#include <ftw.h>
#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/file_descriptor.h"
#include "guest/kernel/files/standard_files.h"
#include "guest/vm/init/init.h"

namespace simclock::vm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDisk = "/dev/sda";
constexpr const char* kOwnFolders = "disk/own";

void mount_on(const fs::path& target, const char* type, const char* source, const std::string& options = "",
              unsigned long flags = 0) {
  fs::create_directories(target);
  check_call(mount(source, target.c_str(), type, flags, options.c_str()), "mount " + target.string());
}

void mount_host(const fs::path& target, const std::string& folder) {
  mount_on(target, "hostfs", "host", folder + "/.", MS_RDONLY | MS_NODEV | MS_NOSUID);
}

FileDescriptor enter_staging_folder() {
  mount_on(kStagingFolder, "tmpfs", "staging");
  fs::current_path(kStagingFolder);
  return FileDescriptor::open(".", O_PATH);
}

void mount_disk(const std::string& target = "disk", const std::string& device = kDisk) {
  mount_on(target, "ext4", device.c_str(), "noinit_itable,no_prefetch_block_bitmaps");
}

std::string mount_of_disk(size_t number) { return fmt::format("disks/{}", number); }

// Each area of a further disk is a folder of its own there, which no rename of the guest's can reach. So the guest sees
// neither lost+found nor any way to unmount the disk.
std::string storage_of(const scenario::Guest& guest, const scenario::GuestMount& mount) {
  return fmt::format("{}/{}", mount_of_disk(scenario::disk_holding(guest, mount.path)), &mount - guest.mounts.data());
}

void set_up_further_disks(const BootPlan& plan, const scenario::Layout& layout) {
  constexpr gid_t kDiskGroup = 6;
  const scenario::Guest& guest = plan.guest;
  for (size_t number = 1; number < guest.disk_count(); ++number) {
    if (const std::string device = "/dev/" + guest.disks[number - 1].device; guest.disks[number - 1].is_raw) {
      check_call(chown(device.c_str(), guest.user.uid, kDiskGroup), "chown " + device);
      check_call(chmod(device.c_str(), 0660), "chmod " + device);
    } else {
      if (plan.is_disk_blank(number)) {
        format_disk(device.c_str());
      }
      mount_disk(mount_of_disk(number), device);
    }
  }
  for (const scenario::Area& area : layout.areas()) {
    if (area.is_on_further_disk() && plan.is_disk_blank(area.disk.value_or(0)) &&
        area.kind != scenario::GuestMount::Kind::kSecondPlace) {
      copy_first_contents(layout, area.path, staged_path_of(guest, area.path));
    }
  }
}

constexpr const char* kHeldBackBlocks = "sys/fs/ext4/sda/reserved_clusters";

void hold_back(const std::string& blocks) {
  FileDescriptor::open(kHeldBackBlocks, O_WRONLY).write_all(as_view(blocks));
}

// An overlay needs some blocks and inodes to mount, and turns read-only without them. So that a full disk has them, it
// may use the blocks that ext4 holds back, and the inodes of some files that are kept only for this.
void mount_overlay(bool is_of_image) {
  constexpr int kSpareInodes = 8;
  mount_on("sys", "sysfs", "sys");
  const std::string usual = read_file(kHeldBackBlocks);
  hold_back("0");
  fs::remove_all("disk/spare");
  sync();  // What was freed can be used once that is in the journal.
  fs::create_directories(kChanges);
  fs::create_directories(kOverlaysWork);
  FileDescriptor::open("sys/module/overlay/parameters/share_host", O_WRONLY)
      .write_all(as_view(is_of_image ? "0" : "1"));
  // Without redirects, no folder of a mount could be renamed. Without the index, a write would part hard links.
  mount_on(kTree, "overlay", "root",
           std::string("redirect_dir=on,index=on,lowerdir=host,workdir=disk/work,upperdir=") + kChanges,
           is_of_image ? 0 : MS_NOSUID);
  mkdir("disk/spare", S_IRWXU);
  for (int number = 0; number < kSpareInodes; ++number) {
    mknod(("disk/spare/" + std::to_string(number)).c_str(), S_IFREG, 0);
  }
  sync();
  hold_back(usual);
}

// A folder that is plain ext4, unless one of the guest's mounts covers it.
void mount_own(const BootPlan& plan, const scenario::Layout& layout, const std::string& path) {
  if (layout.area_at(path).mount) {
    return;
  }
  const fs::path on_disk = kOwnFolders + path;
  // Only then, since empty results must not stand in for files that are lost.
  if (plan.is_disk_blank()) {
    fs::create_directories(on_disk.parent_path());
    if (path == scenario::kWorkingFolder) {
      copy_first_contents(layout, path, on_disk);
    } else {
      fs::create_directory(on_disk);
      fs::permissions(on_disk, fs::perms::all | fs::perms::sticky_bit);
    }
  }
  mount_on("root" + path, nullptr, on_disk.c_str(), "", MS_BIND);
}

void mount_run() {
  mount_on("root/run", "tmpfs", "run");
  for (const std::string_view name : kernel::kRunFolders) {
    fs::create_directory("root/run" / fs::path(name));
    fs::permissions("root/run" / fs::path(name), fs::perms::all);
  }
}

void mount_kernel_folders() {
  mount_on("root/proc", "proc", "proc");
  mount_on("root/sys", "sysfs", "sys");
  mount_on("root/dev", "devtmpfs", "dev");
  mount_on("root/dev/shm", "tmpfs", "shm");
  mount_on("root/dev/pts", "devpts", "pts");
  fs::create_symlink("/proc/self/fd", "root/dev/fd");
  fs::create_symlink("fd/0", "root/dev/stdin");
  fs::create_symlink("fd/1", "root/dev/stdout");
  fs::create_symlink("fd/2", "root/dev/stderr");
}

// The overlay has it already. It is mounted again so that it shows through whatever init has put on top, can be
// read-only, and cannot be removed.
unsigned long flags_of(const scenario::GuestMount& which) { return which.forbids_code ? MS_NOEXEC : 0; }

void mount_one_of_scenario(const scenario::GuestMount& which, const scenario::Guest& guest) {
  const scenario::User& user = guest.user;
  const fs::path source = staged_path_of(guest, which.path);
  const fs::path target = kRoot + which.path;
  if (which.in_memory()) {
    mount_on(target, "tmpfs", "tmpfs",
             fmt::format("mode={:o},uid={},gid={}{}", which.permissions, user.uid, user.gid,
                         which.size > 0 ? fmt::format(",size={}", which.size) : ""),
             flags_of(which));
  } else if (which.path != "/") {
    // The guest may have renamed a folder above it before this boot.
    const bool is_file = fs::is_regular_file(source);
    if (fs::create_directories(is_file ? source.parent_path() : source) &&
        scenario::disk_holding(guest, scenario::first_place_of(guest, which.path)) != 0) {
      check_call(chown(source.c_str(), user.uid, user.gid), "chown " + which.path);
    }
    fs::create_directories(is_file ? target.parent_path() : target);
    if (!fs::exists(target)) {
      check_call(mknod(target.c_str(), S_IFREG, 0), "make " + which.path);
    }
    check_call(mount(source.c_str(), target.c_str(), nullptr, MS_BIND, nullptr), "mount " + which.path);
  }
}

void protect_if_read_only(const scenario::GuestMount& which) {
  if (which.read_only) {
    check_call(mount(nullptr, which.path.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY | flags_of(which), nullptr),
               "protect " + which.path);
  }
}

// In the staging folder, with the programs' root at `root`.
void seed_if_in_memory(const scenario::Layout& layout, const scenario::Area& area, const std::string& root) {
  if (!area.disk && !area.seeds.empty() && is_in_memory(root + area.path)) {
    copy_first_contents(layout, area.path, root + area.path);
  }
}

void enter_working_folder(const scenario::Guest& guest) {
  if (fs::create_directories(guest.working_folder)) {
    check_call(chown(guest.working_folder.c_str(), guest.user.uid, guest.user.gid), "chown the working folder");
  }
  fs::current_path(guest.working_folder);
}

// The guest may have removed a file there, or replaced it by a folder, or the other way round.
bool fits_its_first_place(const fs::path& target, const scenario::GuestMount& second, const scenario::Guest& guest) {
  std::error_code missing;
  const fs::file_status first = fs::status(staged_path_of(guest, second.path), missing);
  const bool can_be_folder = fs::is_directory(first) || missing == std::errc::no_such_file_or_directory;
  return fs::is_regular_file(target, missing) ? fs::is_regular_file(first) : can_be_folder;
}

// As in Docker, a second place shows what is at the first as the container starts, which may be another file by now.
void bind_second_places_again(const scenario::Guest& guest) {
  for (const scenario::GuestMount& each : guest.mounts) {
    if (each.kind == scenario::GuestMount::Kind::kSecondPlace && fits_its_first_place(each.path, each, guest) &&
        umount2(each.path.c_str(), MNT_DETACH) == 0) {
      mount_one_of_scenario(each, guest);
      protect_if_read_only(each);
    }
  }
}

}  // namespace

void write_back_now_and_then() {
  constexpr int kFilesAtOnce = 2048;
  if (static int files = 0; ++files % kFilesAtOnce == 0) {
    sync();
  }
}

bool is_in_memory(const std::string& path) {
  struct statfs status {};
  return statfs(path.c_str(), &status) == 0 && status.f_type == TMPFS_MAGIC;
}

std::string staged_path_of(const scenario::Guest& guest, const std::string& path) {
  const std::string first = scenario::first_place_of(guest, path);
  if (scenario::disk_holding(guest, first) == 0) {
    return kTree + first;
  }
  const auto holder = std::find_if(guest.mounts.rbegin(), guest.mounts.rend(), [&](const scenario::GuestMount& mount) {
    return scenario::is_within(first, mount.path);
  });
  return storage_of(guest, *holder) + first.substr(holder->path.size());
}

std::vector<FileDescriptor> mount_bare_disks(const scenario::Guest& guest) {
  enter_staging_folder();
  std::vector<FileDescriptor> disks(guest.disk_count());
  for (size_t number = 0; number < disks.size(); ++number) {
    if (number == 0 || !guest.disks[number - 1].is_raw) {
      mount_disk(mount_of_disk(number), number == 0 ? kDisk : "/dev/" + guest.disks[number - 1].device);
      disks[number] = FileDescriptor::open(mount_of_disk(number), O_RDONLY);
    }
  }
  return disks;
}

void mount_own_disk() {
  enter_staging_folder();
  mount_disk();
}

void with_overlay_on(const char* lower_tree, const std::function<void()>& use) {
  mount_host(kLower, lower_tree);
  mount_overlay(true);
  hold_back("0");
  use();
  for (const char* each : {kTree, kLower, "sys"}) {
    check_call(umount(each), std::string("unmount ") + each);
  }
}

void renew_mounts(const FileDescriptor& staging, const scenario::Guest& guest) {
  // What is mounted inside stays, and so do the folders that lead there.
  const auto empty = [](const std::string& folder) {
    constexpr int kOpenFolders = 16;
    const auto remove_below_top = [](const char* path, const struct stat*, int, FTW* place) {
      std::ignore = place->level > 0 && remove(path) == 0;
      return 0;
    };
    nftw(folder.c_str(), remove_below_top, kOpenFolders, FTW_DEPTH | FTW_MOUNT | FTW_PHYS);
  };
  empty("/dev/shm");
  const std::string queues = fmt::format("/proc/self/fd/{}/queues", staging.get());
  mount_on(queues, "mqueue", "queues");
  empty(queues);
  check_call(umount(queues.c_str()), "unmount the message queues");
  const FileDescriptor here = FileDescriptor::open(".", O_PATH);
  check_call(fchdir(staging.get()), "leave the programs' root");
  const scenario::Layout layout(guest);
  for (const scenario::Area& area : layout.areas()) {
    // One that is read-only has not changed.
    if (area.mount && guest.mounts[*area.mount].read_only) {
      continue;
    }
    if (area.mount && !area.disk && is_in_memory(area.path)) {
      empty(area.path);
      std::ignore = chown(area.path.c_str(), guest.user.uid, guest.user.gid);
      chmod(area.path.c_str(), area.permissions);
    }
    seed_if_in_memory(layout, area, "");
  }
  bind_second_places_again(guest);
  if (chdir(guest.working_folder.c_str()) != 0) {
    check_call(fchdir(here.get()), "enter the working folder");
  }
}

void renew_etc(const FileDescriptor& staging, const scenario::Guest& guest) {
  for (const std::string& name : scenario::renewed_in_etc(guest)) {
    // One that has not changed stays off the disk. If the disk fails, the container starts with what it has.
    const std::string path = "/etc/" + name;
    if (std::error_code unwritten;
        faccessat(staging.get(), (kChanges + path).c_str(), F_OK, AT_SYMLINK_NOFOLLOW) == 0) {
      const std::string fresh = path + ".simclock";
      if (fs::copy_file(fmt::format("/proc/self/fd/{}/host{}", staging.get(), path), fresh,
                        fs::copy_options::overwrite_existing, unwritten)) {
        fs::rename(fresh, path, unwritten);
      }
      fs::remove(fresh, unwritten);
    }
  }
}

FileDescriptor build_root(const BootPlan& plan) {
  const scenario::Guest& guest = plan.guest;
  const bool has_image = !guest.image.empty();
  umask(022);
  FileDescriptor staging = enter_staging_folder();
  mount_host(kLower, kLowerTree);
  if (plan.is_disk_blank()) {
    format_disk(kDisk);
  }
  mount_disk();
  mount_overlay(has_image);
  const scenario::Layout layout(guest);
  set_up_further_disks(plan, layout);
  mount_on(kRoot, nullptr, kTree, "", MS_BIND);
  if (!has_image) {
    for (const char* own : {scenario::kWorkingFolder, "/tmp", "/var/tmp"}) {
      mount_own(plan, layout, own);
    }
    mount_run();
  }
  mount_host(std::string("root") + scenario::kBundleMount, kHostBundleFolder);
  mount_kernel_folders();
  const bool is_for_export = plan.purpose == BootPurpose::kExport;
  for (const scenario::Area& area : layout.areas()) {
    if (const scenario::GuestMount* each = area.mount ? &guest.mounts[*area.mount] : nullptr;
        each != nullptr && (!is_for_export || each->kind != scenario::GuestMount::Kind::kSecondPlace ||
                            fits_its_first_place(kRoot + each->path, *each, guest))) {
      mount_one_of_scenario(*each, guest);
    }
    seed_if_in_memory(layout, area, kRoot);
  }
  if (std::ranges::count(plan.are_disks_blank, 1) > 0) {
    sync();
  }
  check_call(chroot(kRoot), "chroot");
  return staging;
}

void set_up_files(const scenario::Guest& guest) {
  enter_working_folder(guest);
  std::ranges::for_each(guest.mounts, protect_if_read_only);
}

}  // namespace simclock::vm
