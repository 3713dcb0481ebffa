#include "guest/vm/vm_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/error.h"
#include "base/serialize.h"
#include "guest/guest.h"
#include "guest/kernel/files/standard_files.h"
#include "guest/vm/init/protocol.h"
#include "guest/vm/vm_guest.h"
#include "guest/world.h"

extern "C" const uint8_t simclock_vm_init[], simclock_vm_init_end[];

namespace simclock::vm {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kDiskBytes = uint64_t{16} << 30;

void write_file(const fs::path& path, ByteView contents, unsigned mode = 0644) {
  FileDescriptor::open(path, O_WRONLY | O_CREAT | O_TRUNC, mode).write_all(contents);
}

// One copy serves all of a worker's VMs.
fs::path init_program(const fs::path& scratch) {
  fs::path path = scratch / fmt::format("vm-init-{}", getpid());
  if (!fs::exists(path)) {
    write_file(path, {simclock_vm_init, simclock_vm_init_end}, 0755);
  }
  return path;
}

std::map<std::string, std::string> etc_files(const scenario::Guest& own) {
  std::string hosts = "127.0.0.1 localhost\n::1 ip6-localhost ip6-loopback\n";
  for (const scenario::Guest& guest : guest::world().scenario().guests) {
    hosts += guest.address.text() + " " + guest.name + "\n";
  }
  return {{"hosts", hosts},
          {"hostname", own.name + "\n"},
          {"passwd", kernel::passwd_text()},
          {"group", kernel::group_text()},
          {"shadow", kernel::shadow_text()},
          {"gshadow", ""},
          {"machine-id", fmt::format("{:032x}\n", own.address.value)},
          {"localtime", kernel::localtime_text()},
          {"timezone", "Etc/UTC\n"},
          {"resolv.conf", ""},
          {"nsswitch.conf", "passwd: files\ngroup: files\nhosts: files\n"}};
}

// Guests can read the command line, and its length moves their memory, so it names nothing of this host's.
std::vector<std::string> command_line(const scenario::Guest& guest, uint64_t seed) {
  const Duration real_time_at_boot =
      std::chrono::seconds(guest::world().scenario().epoch_seconds) + guest.clock.offset - guest::kUptimeAtStart;
  return {"linux",
          fmt::format("mem={}K", guest.vm_memory_bytes / 1024),
          fmt::format("seed={}", seed),
          "time-travel=inf-cpu",
          fmt::format("time-travel-start={}", std::max(real_time_at_boot, Duration::zero()).count()),
          fmt::format("disk_bytes={}", kDiskBytes),
          fmt::format("disk_flush_ns={}", guest.disk.fsync.count()),
          fmt::format("disk_bits_per_second={}", guest.disk.bandwidth.bits_per_second),
          "root=/dev/root",
          "rootfstype=hostfs",
          fmt::format("rootflags={}", kHostBootFolder),
          fmt::format("init=/{}", kInitFile),
          "uml_dir=.",
          "umid=running",
          "con=none",
          "stderr=1",
          "console=stderr",
          "quiet"};
}

}  // namespace

VmFolder::VmFolder(GuestId id) {
  const fs::path scratch = fs::absolute(guest::world().folders().scratch);
  path_ = scratch / fmt::format("vm-{}", id);
  fs::remove_all(path_);
  fs::create_directories(path_ / "boot" / "dev");
  fs::create_directory(path_ / "boot" / kStagingFolder);
  fs::create_hard_link(init_program(scratch), path_ / "boot" / kInitFile);
  fs::create_directory_symlink(fs::absolute(guest::world().folders().bundle), path_ / "bundle");
  disk_ = FileDescriptor::open(path_ / "disk", O_RDWR | O_CREAT);
  fs::resize_file(path_ / "disk", kDiskBytes);
}

VmFolder::~VmFolder() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

std::unique_ptr<KernelProcess> VmFolder::boot(const scenario::Guest& guest, uint64_t seed) {
  const BootPlan plan{guest, etc_files(guest), std::exchange(is_disk_blank_, false)};
  write_file(path_ / "boot" / kPlanFile, as_view(encode(plan)));
  fs::remove_all(path_ / "running");
  return std::make_unique<KernelProcess>(path_ / "bundle" / guest::kBundledVmKernel, command_line(guest, seed), path_,
                                         disk_);
}

}  // namespace simclock::vm
