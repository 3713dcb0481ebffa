#pragma once

// Linux's PAGEMAP_SCAN, from 6.7 on. Debian 12's linux/fs.h is too old to have it.

#include <sys/ioctl.h>

#include <array>
#include <span>

#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {

struct PagemapScan {
  static constexpr uint64_t kProtect = 1;
  static constexpr uint64_t kIsWatched = 1 << 0, kIsWritten = 1 << 1, kIsFile = 1 << 2, kIsPresent = 1 << 3,
                            kIsSwapped = 1 << 4, kIsZeroPage = 1 << 5;
  struct Run {
    Range range;
    uint64_t categories;  // Of the reported ones.
  };

  // Visits runs of the pages that exist, at the host's addresses. Returns false if the host cannot.
  template <class Visit>
  bool run(int pagemap, Range range, Visit visit) const {
    std::array<Run, 256> runs;
    struct {
      uint64_t size, flags, start, end, walk_end, runs, run_capacity, max_pages;
      uint64_t inverted, all_of, any_of, reported;
    } request{.size = sizeof request,
              .flags = flags,
              .start = range.start,
              .end = range.end,
              .runs = reinterpret_cast<uint64_t>(runs.data()),
              .run_capacity = runs.size(),
              .inverted = unwanted,
              .all_of = unwanted,
              .any_of = kIsPresent | kIsSwapped,
              .reported = reported};
    for (; request.start < range.end; request.start = request.walk_end) {
      const int count = ioctl(pagemap, _IOWR('f', 16, decltype(request)), &request);
      if (count < 0 && request.start == range.start) {
        return false;
      }
      if (count < 0) {
        fail_on_host("list a guest's pages");
      }
      std::ranges::for_each(std::span(runs.data(), count), visit);
    }
    return true;
  }

  uint64_t flags = 0;
  uint64_t unwanted = kIsZeroPage;
  uint64_t reported = 0;
};

}  // namespace simclock::machine
