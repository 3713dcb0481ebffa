#include "cluster/agent/worker_memory.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <filesystem>

#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// A worker may have thousands of descriptors, so they are listed again only after a change by this share of its size.
constexpr uint64_t kShareThatIsNews = 32;
// Or as soon as listing takes no more than this share of the time, since a file also grows by writes that map nothing.
constexpr int kShareOfTime = 500;
// Listings that cost less than this for all workers together are never put off.
constexpr Duration kCostOfNoAccount = 1ms;

// By the wall's clock, a listing that had to wait for a core would put the next one off for seconds.
Duration thread_cpu_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds{used.tv_sec} + Duration{used.tv_nsec};
}

uint64_t resident_bytes(const std::string& status, std::string_view kind) {
  const size_t found = status.find(kind);
  return found == std::string::npos ? 0 : std::strtoull(&status[found + kind.size()], nullptr, 10) * 1024;
}

}  // namespace

WorkerMemory::Listing WorkerMemory::list_memory_files(pid_t worker, uint64_t mapped_bytes, int64_t workers) {
  const Duration used_before = thread_cpu_time();
  Listing listing{.mapped_bytes = mapped_bytes};
  std::error_code gone;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", worker), gone); entry != fs::directory_iterator();
       entry.increment(gone)) {
    struct stat status {};
    if (fs::read_symlink(*entry, gone).native().starts_with("/memfd:") && stat(entry->path().c_str(), &status) == 0) {
      listing.files[status.st_ino] = status.st_blocks * S_BLKSIZE;
      listing.file_bytes += status.st_blocks * S_BLKSIZE;
    }
  }
  const Duration cost = (thread_cpu_time() - used_before) * workers;
  listing.stale_at = WallClock::now() + (cost - kCostOfNoAccount) * kShareOfTime;
  return listing;
}

uint64_t WorkerMemory::measure(std::span<const pid_t> workers) {
  uint64_t bytes = 0;
  std::map<ino_t, uint64_t> files;
  for (const pid_t worker : workers) {
    const std::string status = read_if_offered(fmt::format("/proc/{}/status", worker));
    const uint64_t own = resident_bytes(status, "RssAnon:");
    const uint64_t mapped = resident_bytes(status, "RssShmem:");
    Listing& listing = listings_[worker];
    const uint64_t change = std::max(mapped, listing.mapped_bytes) - std::min(mapped, listing.mapped_bytes);
    if (change > (own + listing.file_bytes) / kShareThatIsNews || WallClock::now() >= listing.stale_at) {
      listing = list_memory_files(worker, mapped, std::ssize(workers));
    }
    bytes += own;
    files.insert(listing.files.begin(), listing.files.end());
  }
  for (const auto& [file, size] : files) {
    bytes += size;
  }
  return bytes;
}

}  // namespace simclock::cluster
