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

bool set_lock(const FileDescriptor& file, int cpu, short type) {
  const struct flock lock { .l_type = type, .l_whence = SEEK_SET, .l_start = cpu, .l_len = 1 };
  return fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

bool is_first_thread_of_core(int cpu) {
  const std::string siblings =
      read_if_offered(fmt::format("/sys/devices/system/cpu/cpu{}/topology/core_cpus_list", cpu));
  return siblings.empty() || std::strtol(siblings.c_str(), nullptr, 10) == cpu;
}

}  // namespace

void CoreClaim::lend(bool lent) const {
  for (const int cpu : cpus_) {
    set_lock(locks_, cpu, lent ? F_UNLCK : F_WRLCK);
  }
}

CoreClaim::CoreClaim(size_t wanted) : locks_(open_lock_file()) {
  std::vector<int> candidates = allowed_cpus();
  std::stable_partition(candidates.begin(), candidates.end(), is_first_thread_of_core);
  for (const int cpu : candidates) {
    if (cpus_.size() < wanted && set_lock(locks_, cpu, F_WRLCK)) {
      cpus_.push_back(cpu);
    }
  }
  if (cpus_.size() < wanted) {
    cpus_.clear();
    locks_ = {};
  }
  // Neighbouring workers talk most, and neighbouring cores share a cache.
  std::ranges::sort(cpus_);
}

}  // namespace simclock::cluster
