// Builds the tree that programs see: the host's files under an overlay, whose writes go to the VM's own disk.
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>

#include "base/file_descriptor.h"
#include "guest/kernel/files/standard_files.h"
#include "guest/vm/init/init.h"

namespace simclock::vm {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDisk = "/dev/sda";
constexpr const char* kOwnFolders = "disk/own";
constexpr uintmax_t kNearlyFullBytes = 1 << 20;

void mount_on(const fs::path& target, const char* type, const char* source, const std::string& options = "",
              unsigned long flags = 0) {
  fs::create_directories(target);
  check_call(mount(source, target.c_str(), type, flags, options.c_str()), "mount " + target.string());
}

void mount_host(const fs::path& target, const std::string& folder) {
  mount_on(target, "hostfs", "host", folder + "/.", MS_RDONLY | MS_NODEV | MS_NOSUID);
}

void format_disk() {
  mount_on("host/dev", "devtmpfs", "dev");
  const pid_t child = check_call(fork(), "fork");
  if (child == 0) {
    const std::array<const char*, 3> environment = {"MKE2FS_CONFIG=/dev/none", "EXT2FS_NO_MTAB_OK=1", nullptr};
    if (chroot("host") == 0) {
      execle("/sbin/mke2fs", "mke2fs", "-q", "-F", "-t", "ext4", "-m0", "-J", "size=32", "-O",
             "sparse_super2,^resize_inode", "-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard,num_backup_sb=0",
             kDisk, nullptr, environment.data());
    }
    _exit(1);
  }
  int status = 0;
  if (waitpid(child, &status, 0) != child || status != 0) {
    throw std::runtime_error("/sbin/mke2fs could not format its disk; it is in the package e2fsprogs");
  }
}

void enter_staging_folder() {
  mount_on(kStagingFolder, "tmpfs", "staging");
  fs::current_path(kStagingFolder);
}

void mount_disk() { mount_on("disk", "ext4", kDisk, "noinit_itable,no_prefetch_block_bitmaps"); }

// An overlay needs some blocks and inodes to mount, and turns read-only without them. So that a full disk has them, it
// may use the blocks that ext4 holds back, and the inodes of some files that are kept only for this.
void mount_overlay() {
  constexpr int kSpareInodes = 8;
  const fs::path held_back = "sys/fs/ext4/sda/reserved_clusters";
  const auto hold_back = [&](const std::string& blocks) {
    FileDescriptor::open(held_back, O_WRONLY).write_all(as_view(blocks));
  };
  mount_on("sys", "sysfs", "sys");
  const std::string usual = read_file(held_back);
  hold_back("0");
  fs::remove_all("disk/spare");
  sync();  // What was freed can be used once that is in the journal.
  fs::create_directories("disk/upper");
  fs::create_directories("disk/work");
  mount_on("root", "overlay", "root", "lowerdir=host,upperdir=disk/upper,workdir=disk/work", MS_NOSUID);
  mkdir("disk/spare", S_IRWXU);
  for (int number = 0; number < kSpareInodes; ++number) {
    mknod(("disk/spare/" + std::to_string(number)).c_str(), S_IFREG, 0);
  }
  sync();
  hold_back(usual);
}

// A folder that starts empty, whatever the host has there.
void mount_own(const std::string& path, mode_t mode, unsigned owner) {
  const fs::path on_disk = kOwnFolders + path;
  fs::create_directories(on_disk);
  check_call(chmod(on_disk.c_str(), mode), "chmod " + path);
  check_call(chown(on_disk.c_str(), owner, owner), "chown " + path);
  mount_on("root" + path, nullptr, on_disk.c_str(), "", MS_BIND);
}

void mount_kernel_folders() {
  mount_on("root/proc", "proc", "proc");
  mount_on("root/sys", "sysfs", "sys");
  mount_on("root/run", "tmpfs", "run");
  for (const std::string_view name : kernel::kRunFolders) {
    fs::create_directory("root/run" / fs::path(name));
    fs::permissions("root/run" / fs::path(name), fs::perms::all);
  }
  mount_on("root/dev", "devtmpfs", "dev");
  mount_on("root/dev/shm", "tmpfs", "shm");
  mount_on("root/dev/pts", "devpts", "pts");
  fs::create_symlink("/proc/self/fd", "root/dev/fd");
  fs::create_symlink("fd/0", "root/dev/stdin");
  fs::create_symlink("fd/1", "root/dev/stdout");
  fs::create_symlink("fd/2", "root/dev/stderr");
}

void copy_scenario_files(const scenario::Guest& guest, unsigned owner) {
  for (const scenario::GuestFile& file : guest.files) {
    const fs::path target = fs::path(scenario::kWorkingFolder) / file.name;
    fs::create_directories(target.parent_path());
    fs::remove_all(target);  // An earlier folder may have had something by this name.
    std::error_code error;
    fs::copy(fs::path(scenario::kBundleMount) / file.bundled, target,
             fs::copy_options::recursive | fs::copy_options::copy_symlinks, error);
    // The library calls a write that was cut short an input/output error.
    if (error && fs::space(".").available < kNearlyFullBytes) {
      throw std::runtime_error("its `files` do not fit in its `disk.size`");
    }
    if (error) {
      throw std::system_error(error, "copy " + file.name);
    }
  }
  for (const fs::path& path : fs::recursive_directory_iterator(scenario::kWorkingFolder)) {
    check_call(lchown(path.c_str(), owner, owner), "chown " + path.string());
  }
}

void write_etc_files(const BootPlan& plan) {
  for (const auto& [name, text] : plan.etc_files) {
    fs::remove("/etc/" + name);
    FileDescriptor::open("/etc/" + name, O_WRONLY | O_CREAT).write_all(as_view(text));
  }
}

}  // namespace

std::string mount_only_the_disk() {
  enter_staging_folder();
  mount_disk();
  return std::string(kOwnFolders) + scenario::kWorkingFolder;
}

void set_up_files(const BootPlan& plan) {
  const unsigned owner = plan.guest.user.uid;
  umask(022);
  enter_staging_folder();
  mount_host("host", "/");
  if (plan.is_disk_blank) {
    format_disk();
  }
  mount_disk();
  mount_overlay();
  mount_own(scenario::kWorkingFolder, 0755, owner);
  mount_own("/tmp", 01777, 0);
  mount_own("/var/tmp", 01777, 0);
  mount_host(std::string("root") + scenario::kBundleMount, kHostBundleFolder);
  mount_kernel_folders();
  check_call(chroot("root"), "chroot");
  fs::current_path(scenario::kWorkingFolder);
  if (plan.is_disk_blank) {
    write_etc_files(plan);
    copy_scenario_files(plan.guest, owner);
    sync();
  }
}

}  // namespace simclock::vm
