#pragma once

#include <sys/types.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "base/time.h"

namespace simclock::cluster {

// What workers and all their descendants hold in memory: guests' own processes, and VMs.
//
// Linux counts a shared page once for each mapping of it, and every guest maps the same copies of its libraries. So
// shared memory is taken from the sizes of the processes' memory files, each counted once. Private pages that a fork
// has left in several processes are divided among them. Only a walk over their page tables shows those, so walks are
// rare, and Linux's counters of resident pages give the changes between them.
class MemoryCensus {
 public:
  uint64_t take(std::span<const pid_t> workers);
  // Walks the page tables, if the last census may have been off by much and walks have cost little so far.
  void settle_doubts();

 private:
  struct Listing {
    uint64_t mapped_bytes = 0;  // As Linux counted them then.
    WallTime stale_at;
    std::map<ino_t, uint64_t> files;
  };
  struct Process {
    bool has_own_memory = true;  // Or it is a thread of its parent in all but name.
    bool has_own_descriptors = true;
    uint64_t resident_bytes = 0;  // Private ones.
    uint64_t share_bytes = 0;     // Of those.
    uint64_t faults = 0;
    Listing listing;

    [[nodiscard]] uint64_t shared_bytes() const { return resident_bytes - std::min(resident_bytes, share_bytes); }
  };

  void find_processes(std::span<const pid_t> workers);
  void divide_shared_pages();
  void follow_counters(pid_t pid, Process& process, uint64_t resident_bytes);
  static Listing list_memory_files(pid_t process, uint64_t mapped_bytes);

  std::map<pid_t, Process> processes_;
  uint64_t last_bytes_ = 0;
  uint64_t doubtful_bytes_ = 0;  // By which the counters may have been wrong since the last walk.
  uint64_t doubts_noted_ = 0;    // The same, at doubted_at_.
  WallTime doubted_at_;
  WallTime divisions_paid_at_;
};

// Takes that census on a thread of its own, since thousands of processes take long. It does so every few milliseconds
// while the memory reaches new heights, and otherwise ten times a second, or as seldom as keeps its cost small.
class WorkerMemory {
 public:
  void watch(std::vector<pid_t> workers);

  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] uint64_t peak_bytes() const { return peak_bytes_; }

 private:
  void keep_counting(const std::stop_token& stop);

  std::mutex mutex_;
  std::vector<pid_t> workers_;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> peak_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace simclock::cluster
