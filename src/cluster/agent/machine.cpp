#include "cluster/agent/machine.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "base/disk_reserve.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "cluster/agent/control_groups.h"
#include "cluster/store/disk.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kThisProgram = "/proc/self/exe";

// The first page holds the linker's hash of the whole program, and reading all 60 MB would double a small run's time.
uint64_t build_of(const fs::path& program) {
  uint64_t id = stamp_of(program).value_or(FileStamp{}).size;
  read_range(program, 0, 4096, [&](ByteView page) { id = hash64(page, id); });
  return id;
}

}  // namespace

std::vector<int> allowed_cpus() {
  cpu_set_t allowed{};
  sched_getaffinity(getpid(), sizeof allowed, &allowed);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

size_t cores_for_copying() {
  constexpr size_t kMost = 16;  // Each takes two descriptors.
  return std::min(allowed_cpus().size() / 2, kMost);
}

Capacity measure_capacity(const fs::path& data_folder) {
  // Machines that were cloned while running share a boot id.
  const std::string identity =
      read_if_offered("/proc/sys/kernel/random/boot_id") + read_if_offered("/proc/sys/kernel/hostname");
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  Capacity capacity{.machine = hash64(as_view(identity)),
                    .cores = std::max<uint32_t>(allowed_cpus().size(), 1),
                    .memory_bytes = number_in("/proc/meminfo", "MemAvailable:").value_or(0) * 1024,
                    .disk_bytes = disk_space(data_folder).free_bytes,
                    .descriptors = descriptors.rlim_cur};
  apply_control_groups(capacity, read_if_offered("/proc/self/cgroup"), "/sys/fs/cgroup");
  return capacity;
}

bool has_room_for_twice(uint64_t held_bytes, uint64_t stored_bytes, const std::filesystem::path& data_folder) {
  // It takes on a lost host's guests too, and so may other agents on the machine.
  constexpr uint64_t kMargin = 3;
  const Capacity free = measure_capacity(data_folder);
  return free.memory_bytes > kMargin * held_bytes && free.disk_bytes > kMargin * stored_bytes + 2 * kDiskReserve;
}

fs::path worker_program() { return fs::read_symlink(kThisProgram).parent_path() / "simclock-worker"; }

fs::path kept_worker_program() {
  static const FileDescriptor kWorker(open(worker_program().c_str(), O_PATH | O_CLOEXEC));
  return fmt::format("/proc/self/fd/{}", kWorker.get());
}

uint64_t build_id() { return mix64(build_of(kThisProgram)) ^ build_of(kept_worker_program()); }

}  // namespace simclock::cluster
