#include "base/sparse_memory.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"

namespace simclock {
namespace {

rlim_t limit_of(__rlimit_resource resource) {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

}  // namespace

FileDescriptor make_sparse_memory_file(const char* name, uint64_t size) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC));
  if (!file) {
    throw_errno(std::string("making the shared memory ") + name);
  }
  resize_sparse_memory_file(file, size);
  return file;
}

void resize_sparse_memory_file(const FileDescriptor& file, uint64_t size) {
  if (limit_of(RLIMIT_FSIZE) < size) {
    throw InputError("guests need an unlimited file size (ulimit -f)");
  }
  if (ftruncate(file.get(), static_cast<off_t>(size)) != 0) {
    throw_errno("making room in shared memory");
  }
}

std::string cause_of_refused_memory() {
  constexpr int kNeverOvercommit = 2;
  if (limit_of(RLIMIT_AS) != RLIM_INFINITY) {
    return "guests need unlimited virtual memory (ulimit -v)";
  }
  if (limit_of(RLIMIT_DATA) != RLIM_INFINITY) {
    return "all that a worker's guests map for writing counts against ulimit -d";
  }
  int policy = 0;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> policy;
  return policy == kNeverOvercommit
             ? "with vm.overcommit_memory at 2, all that guests map for writing counts against the host's CommitLimit"
             : "the host is short of memory, or this worker has reached vm.max_map_count; use more cores or hosts";
}

}  // namespace simclock
