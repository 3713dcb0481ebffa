#include "guest/machine/memory/own_pages.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <optional>
#include <span>

#include "guest/machine/memory/host_memory.h"
#include "guest/machine/processes/spawning.h"

namespace simclock::machine {
namespace {

// From linux/fs.h and linux/userfaultfd.h, which on Debian 12 are too old to have them.
struct ScanRequest {
  uint64_t size, flags, start, end, walk_end, runs, run_capacity, max_pages;
  uint64_t inverted, all_of, any_of, reported;
};
struct ScannedRun {
  Range range;
  uint64_t categories;
};
constexpr auto kPagemapScan = _IOWR('f', 16, ScanRequest);
constexpr uint64_t kProtectMatches = 1, kAsynchronousProtection = 1 << 15;
constexpr uint64_t kIsWatched = 1 << 0, kIsWritten = 1 << 1;
constexpr uint64_t kIsFile = 1 << 2, kIsPresent = 1 << 3, kIsSwapped = 1 << 4, kIsZeroPage = 1 << 5;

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

// Nothing is ever read from it. The host lifts a page's protection itself, and that is the note of its being written.
FileDescriptor open_write_protection() {
  FileDescriptor protection(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  uffdio_api request{.api = UFFD_API, .features = kAsynchronousProtection};
  return protection && ioctl(protection.get(), UFFDIO_API, &request) == 0 ? std::move(protection) : FileDescriptor{};
}

// Once the worker has watched anything. Its children's mappings are never watched.
std::optional<FileDescriptor> write_protection;

}  // namespace

// Opening takes longer than most questions. Only the worker keeps its own open, as it would inherit its children's.
int OwnPages::pagemap() {
  if (pagemap_ >= 0) {
    return pagemap_;
  }
  if (pid_ == 0 && getpid() == spawning::worker_pid()) {
    static const FileDescriptor workers = open_pagemap(0);
    pagemap_ = workers.get();
  } else {
    opened_ = open_pagemap(pid_);
    pagemap_ = opened_.get();
  }
  return pagemap_;
}

void OwnPages::for_each(Range range, const Visit& visit, Backing backing) { for_each(range, visit, nullptr, backing); }

void OwnPages::for_each(Range range, const Visit& visit, const Visit& visit_unchanged, Backing backing) {
  can_scan_ = can_scan_ && scan(range, visit, visit_unchanged, backing);
  if (!can_scan_) {
    read_entries(range, entry_is_own, visit);
  }
}

void OwnPages::for_each_unshared(Range range, const Visit& visit, Backing backing) {
  can_scan_ = can_scan_ && scan(range, visit, nullptr, backing);
  if (!can_scan_) {
    read_entries(range, entry_is_unshared, visit);
  }
}

// A mapping that is replaced or moved stops being watched, so none of its pages can pass for the old one's.
void OwnPages::watch_writes(Range range) {
  if (pid_ != 0 || getpid() != spawning::worker_pid() || !can_scan_) {
    return;
  }
  const FileDescriptor& protection =
      write_protection ? *write_protection : write_protection.emplace(open_write_protection());
  // With its ends unwatched, the host can still join what is mapped next to it into one mapping.
  const Range inside{range.start + kPageSize, range.end - kPageSize};
  uffdio_register request{.range = {inside.start, inside.size()}, .mode = UFFDIO_REGISTER_MODE_WP};
  if (protection && ioctl(protection.get(), UFFDIO_REGISTER, &request) == 0) {
    scan(
        inside, [](Range) {}, nullptr, Backing::kAnonymous, kProtectMatches);
  }
}

void OwnPages::stop_watching(Range range) {
  if (write_protection && *write_protection && getpid() == spawning::worker_pid()) {
    uffdio_range request{range.start, range.size()};
    // It refuses only a kind of mapping that it would not have watched.
    if (ioctl(write_protection->get(), UFFDIO_UNREGISTER, &request) != 0 && errno != EINVAL) {
      fail_on_host("stop watching a guest's memory");
    }
  }
}

bool OwnPages::scan(Range range, const Visit& visit, const Visit& visit_unchanged, Backing backing, uint64_t flags) {
  std::array<ScannedRun, 256> runs;
  const uint64_t unwanted = backing == Backing::kAnonymous ? kIsZeroPage : kIsFile | kIsZeroPage;
  ScanRequest request{.size = sizeof request,
                      .flags = flags,
                      .start = range.start,
                      .end = range.end,
                      .runs = reinterpret_cast<uint64_t>(runs.data()),
                      .run_capacity = runs.size(),
                      .inverted = unwanted,
                      .all_of = unwanted,
                      .any_of = kIsPresent | kIsSwapped,
                      .reported = visit_unchanged ? kIsWatched | kIsWritten : 0};
  for (; request.start < range.end; request.start = request.walk_end) {
    const int count = ioctl(pagemap(), kPagemapScan, &request);
    if (count < 0 && request.start == range.start) {
      return false;
    }
    if (count < 0) {
      fail_on_host("list a guest's pages");
    }
    for (const ScannedRun& run : std::span(runs.data(), count)) {
      (run.categories == kIsWatched ? visit_unchanged : visit)(run.range);
    }
  }
  return true;
}

void OwnPages::read_entries(Range range, bool (*wanted)(uint64_t), const Visit& visit) {
  std::array<uint64_t, 4096> buffer;
  for (uint64_t start = range.start; start < range.end; start += buffer.size() * kPageSize) {
    const std::span entries(buffer.data(), std::min(buffer.size(), (range.end - start) / kPageSize));
    const auto offset = static_cast<off_t>(start / kPageSize * sizeof(uint64_t));
    if (pread(pagemap(), entries.data(), entries.size_bytes(), offset) != ssize_t(entries.size_bytes())) {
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
