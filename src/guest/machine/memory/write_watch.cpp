#include "guest/machine/memory/write_watch.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace simclock::machine {
namespace {

// Each watched region takes two more of the host's mappings, and small ones change too much to gain.
constexpr uint64_t kLeastWatchedBytes = 2 * kMiB;
// A write to a protected page costs as much as hashing this many. So of a busy block only a sample is protected.
constexpr uint64_t kHashesInAFault = 4;
constexpr uint64_t kBlockBytes = 2 * kMiB;
constexpr uint64_t kSampleBytes = 16 * kPageSize;
constexpr uint64_t kAsynchronousProtection = 1 << 15;  // UFFD_FEATURE_WP_ASYNC

// A process's userfaultfd, from which nothing is ever read. The worker and its children share their descriptors, so
// one must be closed when its process ends. They share this list too, and run in turn. Its free places come last.
struct Watcher {
  int pid;
  int descriptor;
};
constexpr size_t kMostWatchers = 128;
std::span<Watcher> watchers;

std::span<Watcher> live_watchers() { return {watchers.begin(), std::ranges::find(watchers, 0, &Watcher::pid)}; }

Watcher* watcher_of(int pid) {
  const std::span<Watcher> live = live_watchers();
  const auto found = std::ranges::find(live, pid, &Watcher::pid);
  return found == live.end() ? nullptr : &*found;
}

const Watcher* become_watcher() {
  if (const Watcher* own = watcher_of(getpid())) {
    return own;
  }
  const auto place = std::ranges::find(watchers, 0, &Watcher::pid);
  if (place == watchers.end()) {
    return nullptr;
  }
  // If the host refuses either call, it refuses to watch with the result too.
  *place = {getpid(), static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY))};
  uffdio_api request{.api = UFFD_API, .features = kAsynchronousProtection};
  ioctl(place->descriptor, UFFDIO_API, &request);
  return &*place;
}

// Gives the part that can be protected from now on, which is empty if the host refuses.
Range begin_watching(Range region) {
  const Watcher* own = become_watcher();
  // With its ends unwatched, the host can still join what is mapped next to it into one mapping.
  const Range inside{region.start + kPageSize, region.end - kPageSize};
  uffdio_register request{.range = {inside.start, inside.size()}, .mode = UFFDIO_REGISTER_MODE_WP};
  return own != nullptr && ioctl(own->descriptor, UFFDIO_REGISTER, &request) == 0 ? inside : Range{};
}

void protect(Range pages, int pagemap) {
  PagemapScan{.flags = PagemapScan::kProtect}.run(pagemap, pages, [](const PagemapScan::Run&) {});
}

}  // namespace

void WriteWatch::prepare() {
  watchers = {static_cast<Watcher*>(host_memory::allocate(kMostWatchers * sizeof(Watcher), MAP_SHARED)), kMostWatchers};
}

void WriteWatch::forget(int pid) {
  if (Watcher* ended = watcher_of(pid)) {
    close(ended->descriptor);
    Watcher& last = live_watchers().back();
    *ended = last;
    last = {};
  }
}

bool WriteWatch::suits(const Region& region) {
  return region.is_anonymous() && region.range.size() >= kLeastWatchedBytes &&
         kGuestsHighAddresses.contains(region.range.start);
}

void WriteWatch::stop(Range range) {
  if (const Watcher* own = live_watchers().empty() ? nullptr : watcher_of(getpid())) {
    uffdio_range request{range.start, range.size()};
    if (ioctl(own->descriptor, UFFDIO_UNREGISTER, &request) != 0 && errno == ENOMEM) {
      fail_on_host("stop watching a guest's memory");
    }
  }
}

void WriteWatch::watch_all(Range region, int pagemap) { protect(begin_watching(region), pagemap); }

// A mapping that is replaced, moved or inherited is not watched, so none of its pages can pass for the old one's.
WriteWatch::WriteWatch(Range region, int pagemap, ByteSink& image, bool is_since_fork)
    : region_(region), pagemap_(pagemap), process_(getpid()), image_(image), is_since_fork_(is_since_fork) {
  PagemapScan{.reported = PagemapScan::kIsWatched | PagemapScan::kIsWritten}.run(
      pagemap, region, [this](const PagemapScan::Run& run) { runs_.push_back(run); });
}

PagemapScan::Run WriteWatch::run_holding(uint64_t page, size_t& next) const {
  while (next < runs_.size() && runs_[next].range.end <= page) {
    ++next;
  }
  if (next == runs_.size()) {
    return {{page, region_.end}};
  }
  return runs_[next].range.contains(page) ? runs_[next] : PagemapScan::Run{{page, runs_[next].range.start}};
}

void WriteWatch::write_pages(Origin origin, ByteView pages) {
  origin.process = process_;
  while (!pages.empty()) {
    const PagemapScan::Run run = run_holding(origin.address, next_written_);
    const size_t size = std::min({pages.size(), run.range.end - origin.address, kBlockBytes});
    if (!is_unchanged(run) || is_since_fork_ || !image_.repeat_pages(origin, size)) {
      image_.write_pages(origin, pages.first(size));
    }
    origin.address += size;
    pages = pages.subspan(size);
  }
}

Range WriteWatch::part_worth_watching(Range block) const {
  uint64_t sampled = 0;
  uint64_t written = 0;
  Range sample{block.start, block.start};
  bool has_changed = false;
  for (auto run = std::ranges::upper_bound(runs_, block.start, {}, [](const auto& each) { return each.range.end; });
       run != runs_.end() && run->range.start < block.end; ++run) {
    has_changed |= !is_unchanged(*run);
    const Range pages = run->range.within(block);
    if (const uint64_t size = std::min(pages.size(), kSampleBytes - sampled); size > 0) {
      sample.end = pages.start + size;
      sampled += size;
      written += run->categories == (PagemapScan::kIsWatched | PagemapScan::kIsWritten) ? size : 0;
    }
  }
  if (!has_changed) {
    return {};
  }
  return written * kHashesInAFault > sampled ? sample : block;
}

bool WriteWatch::watch_from_now() {
  uint64_t bytes_read = 0;
  for (const PagemapScan::Run& run : runs_) {
    bytes_read += is_unchanged(run) ? 0 : run.range.size();
  }
  // A few written pages are left open, since a server writes to much the same ones again. All workers read theirs at
  // once, but each may have to wait for any other's faults.
  if (bytes_read < kLeastWatchedBytes) {
    return std::ranges::any_of(runs_, [](const PagemapScan::Run& run) { return is_unchanged(run); });
  }
  const Range inside = begin_watching(region_);
  if (inside.empty()) {
    return false;
  }
  for (uint64_t start = 0; const PagemapScan::Run& run : runs_) {
    for (start = std::max(start, run.range.start / kBlockBytes * kBlockBytes); start < run.range.end;
         start += kBlockBytes) {
      protect(part_worth_watching(inside.within({start, start + kBlockBytes})), pagemap_);
    }
  }
  return true;
}

}  // namespace simclock::machine
