#include "guest/machine/memory/own_pages.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <span>

#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {
namespace {

// From linux/fs.h, which on Debian 12 is too old to have them.
struct ScanRequest {
  uint64_t size, flags, start, end, walk_end, runs, run_capacity, max_pages;
  uint64_t inverted, all_of, any_of, reported;
};
struct ScannedRun {
  Range range;
  uint64_t categories;
};
constexpr auto kPagemapScan = _IOWR('f', 16, ScanRequest);
constexpr uint64_t kIsFile = 1 << 2, kIsPresent = 1 << 3, kIsSwapped = 1 << 4, kIsZeroPage = 1 << 5;

bool entry_is_own(uint64_t entry) {
  constexpr uint64_t kPresentOrSwapped = uint64_t{3} << 62, kFile = uint64_t{1} << 61;
  return (entry & kPresentOrSwapped) != 0 && (entry & kFile) == 0;
}

}  // namespace

OwnPages::OwnPages(Method method)
    : pagemap_(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC)), can_scan_(method == Method::kBest) {
  if (!pagemap_) {
    fail_on_host("open /proc/self/pagemap for a checkpoint");
  }
}

void OwnPages::for_each(Range range, const Visit& visit) {
  can_scan_ = can_scan_ && scan(range, visit);
  if (!can_scan_) {
    read_entries(range, visit);
  }
}

bool OwnPages::scan(Range range, const Visit& visit) {
  std::array<ScannedRun, 256> runs;
  ScanRequest request{.size = sizeof request,
                      .start = range.start,
                      .end = range.end,
                      .runs = reinterpret_cast<uint64_t>(runs.data()),
                      .run_capacity = runs.size(),
                      .inverted = kIsFile | kIsZeroPage,
                      .all_of = kIsFile | kIsZeroPage,
                      .any_of = kIsPresent | kIsSwapped};
  for (; request.start < range.end; request.start = request.walk_end) {
    const int count = ioctl(pagemap_.get(), kPagemapScan, &request);
    if (count < 0 && request.start == range.start) {
      return false;
    }
    if (count < 0) {
      fail_on_host("list a guest's pages");
    }
    for (const ScannedRun& run : std::span(runs.data(), count)) {
      visit(run.range);
    }
  }
  return true;
}

void OwnPages::read_entries(Range range, const Visit& visit) {
  std::array<uint64_t, 4096> buffer;
  for (uint64_t start = range.start; start < range.end; start += buffer.size() * kPageSize) {
    const std::span entries(buffer.data(), std::min(buffer.size(), (range.end - start) / kPageSize));
    const auto offset = static_cast<off_t>(start / kPageSize * sizeof(uint64_t));
    if (pread(pagemap_.get(), entries.data(), entries.size_bytes(), offset) != ssize_t(entries.size_bytes())) {
      fail_on_host("list a guest's pages");
    }
    const auto address_of = [&](auto entry) { return start + (entry - entries.begin()) * kPageSize; };
    for (auto first = std::ranges::find_if(entries, entry_is_own); first != entries.end();) {
      const auto last = std::find_if_not(first, entries.end(), entry_is_own);
      visit({address_of(first), address_of(last)});
      first = std::find_if(last, entries.end(), entry_is_own);
    }
  }
}

}  // namespace simclock::machine
