#include "guest/machine/memory/own_pages.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <new>
#include <span>

#include "base/file_descriptor.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/memory/pagemap_scan.h"
#include "guest/machine/processes/spawning.h"

namespace simclock::machine {
namespace {

bool entry_is_own(uint64_t entry) {
  constexpr uint64_t kPresentOrSwapped = uint64_t{3} << 62, kFile = uint64_t{1} << 61;
  return (entry & kPresentOrSwapped) != 0 && (entry & kFile) == 0;
}

// The host's page of zeros is never exclusive.
bool entry_is_unshared(uint64_t entry) {
  constexpr uint64_t kSwappedOrExclusive = uint64_t{1} << 62 | uint64_t{1} << 56;
  return entry_is_own(entry) && (entry & kSwappedOrExclusive) != 0;
}

FileDescriptor open_pagemap(int pid) {
  std::array<char, 32> path{};
  std::snprintf(path.data(), path.size(), pid == 0 ? "/proc/self/pagemap" : "/proc/%d/pagemap", pid);
  FileDescriptor pagemap(open(path.data(), O_RDONLY | O_CLOEXEC));
  if (!pagemap) {
    fail_on_host("open a pagemap in /proc to list a guest's pages");
  }
  return pagemap;
}

// Opening takes longer than most questions. Like the descriptors, these are shared by all of a worker's processes.
struct KeptPagemap {
  int pid = 0;
  FileDescriptor file;
};
using KeptPagemaps = std::array<KeptPagemap, 16>;
KeptPagemaps* kept_pagemaps = nullptr;

KeptPagemap& place_for(int pid) {
  return (*kept_pagemaps)[pid == spawning::worker_pid() ? 0 : 1 + pid % (kept_pagemaps->size() - 1)];
}

}  // namespace

void OwnPages::prepare() { kept_pagemaps = new (host_memory::allocate(sizeof(KeptPagemaps), MAP_SHARED)) KeptPagemaps; }

void OwnPages::forget(int pid) {
  if (KeptPagemap& kept = place_for(pid); kept.pid == pid) {
    kept = {};
  }
}

OwnPages::OwnPages(int pid, Method method) : can_scan_(method == Method::kBest), pid_(pid) {
  const int named = pid != 0 ? pid : spawning::own_pid();
  KeptPagemap& kept = place_for(named);
  if (kept.pid != named) {
    kept = {named, open_pagemap(pid)};
  }
  pagemap_ = kept.file.get();
}

void OwnPages::for_each(Range range, const Visit& visit, Backing backing) { list(range, entry_is_own, visit, backing); }

void OwnPages::for_each_unshared(Range range, const Visit& visit, Backing backing) {
  list(range, entry_is_unshared, visit, backing);
}

void OwnPages::list(Range range, bool (*wanted)(uint64_t), const Visit& visit, Backing backing) {
  // The worker never passes the turn with its low memory in place.
  const uint64_t distance = pid_ == 0                        ? low_memory.displacement()
                            : pid_ == spawning::worker_pid() ? low_memory.annex
                                                             : 0;
  if (distance != 0 && kDisplaced.contains(range.start)) {
    const auto visit_back = [&](Range run) { visit({run.start - distance, run.end - distance}); };
    return list({range.start + distance, range.end + distance}, wanted, visit_back, backing);
  }
  can_scan_ = can_scan_ && scan(range, visit, backing);
  if (!can_scan_) {
    read_entries(range, wanted, visit);
  }
}

bool OwnPages::scan(Range range, const Visit& visit, Backing backing) {
  const PagemapScan scan{.unwanted = PagemapScan::kIsZeroPage | (backing == Backing::kAny ? PagemapScan::kIsFile : 0)};
  return scan.run(pagemap_, range, [&](const PagemapScan::Run& run) { visit(run.range); });
}

void OwnPages::read_entries(Range range, bool (*wanted)(uint64_t), const Visit& visit) {
  std::array<uint64_t, 4096> buffer;
  for (uint64_t start = range.start; start < range.end; start += buffer.size() * kPageSize) {
    const std::span entries(buffer.data(), std::min(buffer.size(), (range.end - start) / kPageSize));
    const auto offset = static_cast<off_t>(start / kPageSize * sizeof(uint64_t));
    if (pread(pagemap_, entries.data(), entries.size_bytes(), offset) != ssize_t(entries.size_bytes())) {
      fail_on_host("list a guest's pages");
    }
    const auto address_of = [&](auto entry) { return start + (entry - entries.begin()) * kPageSize; };
    for (auto first = std::ranges::find_if(entries, wanted); first != entries.end();) {
      const auto last = std::find_if_not(first, entries.end(), wanted);
      visit({address_of(first), address_of(last)});
      first = std::find_if(last, entries.end(), wanted);
    }
  }
}

}  // namespace simclock::machine
