#include "cluster/agent/control_groups.h"

#include <algorithm>
#include <sstream>

#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;
using Names = std::initializer_list<const char*>;

// `held` names the lines of memory.stat that Linux cannot drop to make room.
void limit_memory(Capacity& capacity, const fs::path& group, Names limits, Names held) {
  // Version 1 writes a huge number for none.
  constexpr uint64_t kNoLimit = uint64_t{1} << 62;
  for (const char* file : limits) {
    if (const auto limit = number_in(group / file); limit && *limit < kNoLimit) {
      uint64_t used = 0;
      for (const char* kind : held) {
        used += number_in(group / "memory.stat", kind).value_or(0);
      }
      capacity.memory_bytes = std::min(capacity.memory_bytes, *limit - std::min(*limit, used));
    }
  }
}

// No limit is written as "max" or -1.
void limit_cores(Capacity& capacity, const std::string& quota_and_period) {
  int64_t quota = 0;
  int64_t period = 0;
  if (std::istringstream(quota_and_period) >> quota >> period && quota > 0 && period > 0) {
    capacity.cores = std::clamp<int64_t>(quota / period, 1, capacity.cores);
  }
}

// Much of guests' memory is in shared files, which do not count as anonymous. Past memory.high nothing is killed, but
// with nothing to reclaim the group is throttled to a standstill.
void apply_unified(Capacity& capacity, const fs::path& group) {
  limit_memory(capacity, group, {"memory.max", "memory.high"}, {"anon ", "shmem ", "pagetables "});
  limit_cores(capacity, read_if_offered(group / "cpu.max"));
}

void apply_memory_controller(Capacity& capacity, const fs::path& group) {
  limit_memory(capacity, group, {"memory.limit_in_bytes"}, {"total_rss ", "total_shmem "});
}

void apply_cpu_controller(Capacity& capacity, const fs::path& group) {
  limit_cores(capacity,
              read_if_offered(group / "cpu.cfs_quota_us") + " " + read_if_offered(group / "cpu.cfs_period_us"));
}

}  // namespace

void apply_control_groups(Capacity& capacity, const std::string& membership, const fs::path& root) {
  std::istringstream lines(membership);
  std::string number;
  std::string controllers;
  std::string path;
  while (std::getline(lines, number, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path)) {
    // A container may have its own group mounted at the top, where the way up ends.
    const auto apply_upwards = [&](const fs::path& mount, void (*apply)(Capacity&, const fs::path&)) {
      for (fs::path group = fs::path(path).relative_path(); !group.empty(); group = group.parent_path()) {
        apply(capacity, mount / group);
      }
      apply(capacity, mount);
    };
    const std::string listed = "," + controllers + ",";
    if (controllers.empty()) {
      apply_upwards(root, apply_unified);
    }
    if (listed.find(",memory,") != std::string::npos) {
      apply_upwards(root / "memory", apply_memory_controller);
    }
    if (listed.find(",cpu,") != std::string::npos) {
      apply_upwards(root / "cpu", apply_cpu_controller);
    }
  }
}

}  // namespace simclock::cluster
