// Two ways to find which pages of a heap have changed since the last checkpoint: hashing them all, and having the
// host protect them (Linux 6.7). It prints CPU seconds for each GiB, with the program's own faults included.

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <ctime>
#include <vector>

#include "base/error.h"
#include "base/hash.h"

namespace {

using namespace simclock;

constexpr size_t kPage = 4096;
constexpr size_t kPages = (size_t{1} << 30) / kPage;
constexpr int kRounds = 5;

// From linux/fs.h and linux/userfaultfd.h, which on Debian 12 are too old to have them.
struct ScanRequest {
  uint64_t size, flags, start, end, walk_end, runs, run_capacity, max_pages;
  uint64_t inverted, all_of, any_of, reported;
};
struct Run {
  uint64_t start, end, categories;
};
constexpr auto kPagemapScan = _IOWR('f', 16, ScanRequest);
constexpr uint64_t kProtectMatches = 1, kIsWritten = 1 << 1, kAsynchronousProtection = 1 << 15;

template <class Find>
double seconds_a_round(uint8_t* heap, unsigned percent, Find find_changes) {
  find_changes();
  const std::clock_t began = std::clock();
  for (int round = 0; round < kRounds; ++round) {
    for (size_t page = 0; page < kPages; ++page) {
      if (mix64(page) % 100 < percent) {
        ++heap[page * kPage];
      }
    }
    find_changes();
  }
  return static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC / kRounds;
}

void compare() {
  auto* heap = static_cast<uint8_t*>(
      mmap(nullptr, kPages * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0));
  ensure(heap != MAP_FAILED, "no memory");
  const auto start = reinterpret_cast<uint64_t>(heap);
  std::vector<XXH128_hash_t> hashes(kPages);
  const auto hash = [&](uint64_t from, uint64_t to) {
    for (size_t page = (from - start) / kPage; page < (to - start) / kPage; ++page) {
      hashes[page] = XXH3_128bits(&heap[page * kPage], kPage);
    }
  };
  constexpr std::array kPercents{0U, 1U, 10U, 35U, 100U};
  for (const unsigned percent : kPercents) {
    fmt::print("{:3}% changed, by hashing: {:.3f}\n", percent,
               seconds_a_round(heap, percent, [&] { hash(start, start + kPages * kPage); }));
  }

  const int faults = static_cast<int>(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY));
  uffdio_api api{.api = UFFD_API, .features = kAsynchronousProtection};
  uffdio_register range{.range = {start, kPages * kPage}, .mode = UFFDIO_REGISTER_MODE_WP};
  ensure(ioctl(faults, UFFDIO_API, &api) == 0 && ioctl(faults, UFFDIO_REGISTER, &range) == 0, "the host is too old");
  const int pagemap = open("/proc/self/pagemap", O_RDONLY);
  std::vector<Run> runs(kPages);
  const auto scan = [&] {
    ScanRequest request{.size = sizeof request,
                        .flags = kProtectMatches,
                        .start = start,
                        .end = start + kPages * kPage,
                        .runs = reinterpret_cast<uint64_t>(runs.data()),
                        .run_capacity = runs.size(),
                        .all_of = kIsWritten,
                        .reported = kIsWritten};
    const int count = ioctl(pagemap, kPagemapScan, &request);
    ensure(count >= 0, "cannot scan");
    for (const Run& run : std::span(runs).first(count)) {
      hash(run.start, run.end);
    }
  };
  for (const unsigned percent : kPercents) {
    fmt::print("{:3}% changed, by protection: {:.3f}\n", percent, seconds_a_round(heap, percent, scan));
  }
}

}  // namespace

int main() { compare(); }
