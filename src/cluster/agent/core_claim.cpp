#include "cluster/agent/core_claim.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>

#include "cluster/agent/machine.h"
#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

// Always empty: a lock on byte N claims core N, and goes when its process does.
constexpr const char* kLockFile = "/dev/shm/simclock-cores";

FileDescriptor open_lock_file() {
  FileDescriptor made(open(kLockFile, O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (made) {
    fchmod(made.get(), 0666);
    return made;
  }
  return FileDescriptor(open(kLockFile, O_RDWR | O_NOFOLLOW | O_CLOEXEC));
}

struct flock lock_of(int cpu, short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = cpu, .l_len = 1};
}

bool set_lock(const FileDescriptor& file, int cpu, short type) {
  const struct flock lock = lock_of(cpu, type);
  return fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

bool is_first_thread_of_core(int cpu) {
  const std::string siblings =
      read_if_offered(fmt::format("/sys/devices/system/cpu/cpu{}/topology/core_cpus_list", cpu));
  return siblings.empty() || std::strtol(siblings.c_str(), nullptr, 10) == cpu;
}

}  // namespace

CoreClaim::CoreClaim() : locks_(open_lock_file()), candidates_(allowed_cpus()) {
  std::stable_partition(candidates_.begin(), candidates_.end(), is_first_thread_of_core);
}

bool CoreClaim::is_anothers(int cpu) const {
  struct flock lock = lock_of(cpu, F_WRLCK);
  return fcntl(locks_.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

bool CoreClaim::take(int cpu) const { return set_lock(locks_, cpu, F_WRLCK); }

void CoreClaim::give_up(int cpu) const { set_lock(locks_, cpu, F_UNLCK); }

std::vector<int> CoreClaim::take_up_to(size_t wanted) const {
  std::vector<int> cpus;
  for (const int cpu : candidates_) {
    if (cpus.size() < wanted && take(cpu)) {
      cpus.push_back(cpu);
    }
  }
  // Neighbouring workers talk most, and neighbouring cores share a cache.
  std::ranges::sort(cpus);
  return cpus;
}

}  // namespace simclock::cluster
