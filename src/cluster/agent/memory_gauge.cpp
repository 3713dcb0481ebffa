#include "cluster/agent/memory_gauge.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>

#include "cluster/agent/machine.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

// A run has no workers for a while in each recovery, and keeps its booking through that.
constexpr Duration kTimeToKeepBooking = 1min;

struct Tenant {
  int64_t booked_bytes = 0;
  int64_t held_bytes = 0;
  bool has_limit = false;
  size_t gauges = 0;
  WallTime left_at;
};

struct Tenants {
  std::mutex mutex;
  std::map<std::string, Tenant> by_run;
};

Tenants& tenants() {
  static Tenants all;
  return all;
}

}  // namespace

MemoryGauge::MemoryGauge(std::string run, uint64_t limit_bytes) : run_(std::move(run)), limit_bytes_(limit_bytes) {
  const std::scoped_lock lock(tenants().mutex);
  std::map<std::string, Tenant>& by_run = tenants().by_run;
  std::erase_if(by_run, [](const auto& each) {
    return each.second.gauges == 0 && WallClock::now() > each.second.left_at + kTimeToKeepBooking;
  });
  if (!by_run.contains(run_)) {
    for (auto& [other, tenant] : by_run) {
      tenant.booked_bytes = tenant.has_limit ? tenant.booked_bytes : std::max(tenant.booked_bytes, tenant.held_bytes);
    }
  }
  Tenant& own = by_run[run_];
  ++own.gauges;
  own.has_limit = limit_bytes > 0;
  own.booked_bytes = own.has_limit ? static_cast<int64_t>(limit_bytes) : own.booked_bytes;
}

MemoryGauge::~MemoryGauge() {
  const std::scoped_lock lock(tenants().mutex);
  Tenant& own = tenants().by_run.at(run_);
  own.held_bytes -= static_cast<int64_t>(held_bytes_);
  --own.gauges;
  own.left_at = WallClock::now();
}

std::optional<std::string> MemoryGauge::find_shortage(uint64_t held_bytes) {
  // No core fills fresh memory faster.
  constexpr uint64_t kBytesAMillisecond = 2'000'000;
  constexpr uint64_t kLongestRestInMilliseconds = 1000;
  std::unique_lock lock(tenants().mutex);
  Tenant& tenant = tenants().by_run.at(run_);
  tenant.held_bytes += static_cast<int64_t>(held_bytes - std::exchange(held_bytes_, held_bytes));
  const auto own_bytes = static_cast<uint64_t>(tenant.held_bytes);
  uint64_t all_bytes = 0;
  bool is_furthest_over = true;
  for (const auto& [run, other] : tenants().by_run) {
    all_bytes += other.held_bytes;
    is_furthest_over &=
        other.held_bytes == 0 || other.held_bytes - other.booked_bytes <= tenant.held_bytes - tenant.booked_bytes;
  }
  lock.unlock();
  if (limit_bytes_ > 0 && own_bytes > limit_bytes_) {
    return fmt::format("its guests hold {}, which is more than the run's --memory of {}",
                       scenario::format_bytes(own_bytes), scenario::format_bytes(limit_bytes_));
  }
  if (WallClock::now() < safe_until_) {
    return std::nullopt;
  }
  // Enough to last until the next look.
  const uint64_t reserve = std::min<uint64_t>(all_bytes / 20, 2'000'000'000);
  const Capacity capacity = measure_capacity({});
  const uint64_t free = capacity.memory_bytes;
  if (free >= reserve) {
    const uint64_t rest = std::min((free - reserve) / kBytesAMillisecond / capacity.cores, kLongestRestInMilliseconds);
    safe_until_ = WallClock::now() + std::chrono::milliseconds(rest);
    return std::nullopt;
  }
  if (!is_furthest_over) {
    return std::nullopt;
  }
  const std::string others = all_bytes == own_bytes
                                 ? ""
                                 : fmt::format(" beside other runs' {}", scenario::format_bytes(all_bytes - own_bytes));
  return fmt::format(
      "its guests do not fit in its memory: they hold {}{}, and {} is left; use more hosts or fewer guests",
      scenario::format_bytes(own_bytes), others, scenario::format_bytes(free));
}

}  // namespace simclock::cluster
