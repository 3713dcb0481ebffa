#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <span>

#include "base/time.h"

namespace simclock::cluster {

// What workers hold in memory. Linux counts a shared page once for each mapping of it, and every guest maps the same
// copies of its libraries. So shared memory is taken from the sizes of the workers' memory files, each counted once.
// A guest's own processes are left out: there may be thousands, and they share most of their pages.
class WorkerMemory {
 public:
  uint64_t measure(std::span<const pid_t> workers);

 private:
  struct Listing {
    uint64_t mapped_bytes = 0;  // As Linux counted them then.
    uint64_t file_bytes = 0;
    WallTime stale_at;
    std::map<ino_t, uint64_t> files;
  };

  static Listing list_memory_files(pid_t worker, uint64_t mapped_bytes, int64_t workers);

  std::map<pid_t, Listing> listings_;
};

}  // namespace simclock::cluster
