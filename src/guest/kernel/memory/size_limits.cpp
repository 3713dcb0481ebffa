#include "guest/kernel/memory/size_limits.h"

#include <algorithm>
#include <vector>

namespace simclock::kernel {
namespace {

using machine::Range;
using machine::Region;
using machine::RegionKind;

bool may_be_data(const Region& region) {
  return !region.shared && (region.kind == RegionKind::kPlain || region.kind == RegionKind::kHeap);
}

bool is_data(const Region& region) { return may_be_data(region) && (region.protection & PROT_WRITE) != 0; }

bool is_anything(const Region& /*region*/) { return true; }

uint64_t bytes_in(const machine::AddressSpace& memory, Range range, bool (*counts)(const Region&)) {
  uint64_t bytes = 0;
  for (const Region& region : memory.regions().overlapping(range.empty() ? Range{} : range)) {
    if (const Range part = counts(region) ? part_that_linux_maps(memory, region).within(range) : Range{};
        !part.empty()) {
      bytes += part.size();
    }
  }
  return bytes;
}

bool fits(const Process& process, rlim_t limit, uint64_t bytes, Range replaced, bool (*counts)(const Region&)) {
  const machine::AddressSpace& memory = *process.memory;
  return limit >= machine::kUserAddressLimit ||
         (bytes <= limit && machine::page_ceil(bytes) + bytes_in(memory, machine::kAllAddresses, counts) -
                                    bytes_in(memory, replaced, counts) <=
                                limit);
}

// For Valgrind's sake, Linux takes a soft limit of 0 for none, except in `brk`.
rlim_t limit_on_data(const Process& process) {
  const rlimit& limit = process.limits[RLIMIT_DATA];
  return limit.rlim_cur != 0 ? limit.rlim_cur : limit.rlim_max;
}

}  // namespace

Range part_that_linux_maps(const machine::AddressSpace& memory, const Region& region) {
  constexpr uint64_t kFirstStackBytes = 132 * machine::kKiB;
  if (region.kind != RegionKind::kStack) {
    return region.range;
  }
  std::vector<Range> touched;
  memory.touched.append_runs_in(region.range, touched);
  const uint64_t reached = touched.empty() ? region.range.end : touched.front().start;
  return region.range.within({std::min(reached, region.range.end - kFirstStackBytes), region.range.end});
}

uint64_t data_bytes(const Process& process, Range range) {
  return process.memory ? bytes_in(*process.memory, range, is_data) : 0;
}

bool may_grow(const Process& process, uint64_t bytes, const Region& like, Range replaced) {
  const rlim_t addresses = process.limits[RLIMIT_AS].rlim_cur;
  const rlim_t data = like.kind == RegionKind::kHeap ? process.limits[RLIMIT_DATA].rlim_cur : limit_on_data(process);
  return fits(process, addresses, bytes, replaced, is_anything) &&
         (!is_data(like) || fits(process, data, bytes, replaced, is_data));
}

bool may_make_writable(const Process& process, Range range) {
  const rlim_t limit = limit_on_data(process);
  if (limit == RLIM_INFINITY) {
    return true;
  }
  const uint64_t bytes = bytes_in(*process.memory, range, may_be_data);
  return bytes == data_bytes(process, range) || fits(process, limit, bytes, range, is_data);
}

}  // namespace simclock::kernel
