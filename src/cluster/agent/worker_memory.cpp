#include "cluster/agent/worker_memory.h"

#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <functional>
#include <iterator>
#include <sstream>
#include <utility>

#include "cluster/agent/timing.h"
#include "cluster/store/disk.h"
#include "cluster/transport/mailbox.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// A worker may have thousands of descriptors, so they are listed again only after a change by this share of the whole.
constexpr uint64_t kShareThatIsNews = 32;
// Or as soon as listing takes no more than this share of the time, since a file also grows by writes that map nothing.
// All censuses together get the same, and so do walks over page tables.
constexpr int kShareOfTime = 200;
// Work of this much may be paid for later, so that a short run is measured too.
constexpr Duration kAdvance = 100ms;
// A peak may last for no wall time at all, so it is caught only on its way up. Memory that has just grown is likely to
// be growing still, so a rest is this share of the time since it did.
constexpr int kRestsSinceGrowth = 30;
constexpr Duration kShortestRest = 2ms;
constexpr Duration kFirstRest = 15ms;
constexpr Duration kUsualRest = 100ms;
constexpr uint64_t kShareThatIsGrowth = 50;
constexpr uint64_t kLeastGrowth = 16 << 20;
constexpr uint64_t kLeastSharing = 1 << 20;
constexpr uint64_t kBytesOfAFault = 4096;

// When work that was begun at that CPU time will have been paid for, after all that is until `paid_at`.
// By the wall's clock, work that had to wait for a core would put the next off for seconds.
WallTime pay_for(Duration began, WallTime paid_at) {
  return std::max(paid_at, WallClock::now()) + (thread_cpu_time() - began) * kShareOfTime;
}

Duration time_owed(WallTime paid_at) {
  return std::max(paid_at, WallClock::now()) - WallClock::now() - kAdvance * kShareOfTime;
}

uint64_t excess(uint64_t one, uint64_t other) { return one - std::min(one, other); }

// Empty once the process has gone, also if it goes in the midst of the read.
std::string read_about(pid_t process, std::string_view file) try {
  return read_if_offered(fmt::format("/proc/{}/{}", process, file));
} catch (const std::system_error&) {
  return "";
}

std::vector<pid_t> children_of(pid_t process) {
  std::istringstream list(read_about(process, fmt::format("task/{}/children", process)));
  return {std::istream_iterator<pid_t>(list), {}};
}

uint64_t faults_of(pid_t process) {
  constexpr int kFieldsAfterName = 7;
  const std::string line = read_about(process, "stat");
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < kFieldsAfterName; ++field) {
    fields >> skipped;
  }
  uint64_t faults = 0;
  fields >> faults;
  return faults;
}

bool have_the_same(kcmp_type what, pid_t one, pid_t other) { return syscall(SYS_kcmp, one, other, what, 0, 0) == 0; }

uint64_t bytes_after(std::string_view label, const std::string& text) {
  const size_t found = text.find(label);
  return found == std::string::npos ? 0 : std::strtoull(&text[found + label.size()], nullptr, 10) * 1024;
}

}  // namespace

void MemoryCensus::find_processes(std::span<const pid_t> workers) {
  std::map<pid_t, Process> known = std::exchange(processes_, {});
  std::vector<pid_t> parents(workers.begin(), workers.end());
  for (const pid_t worker : workers) {
    processes_.insert(known.extract(worker));
    processes_.try_emplace(worker);
  }
  while (!parents.empty()) {
    const pid_t parent = parents.back();
    parents.pop_back();
    for (const pid_t child : children_of(parent)) {
      const bool is_new = !processes_.insert(known.extract(child)).inserted;
      Process& process = processes_[child];
      // One that is about to start another program has its parent's memory only for that moment.
      process.has_own_memory = (!is_new && process.has_own_memory) || !have_the_same(KCMP_VM, parent, child);
      if (is_new) {
        process.has_own_descriptors = !have_the_same(KCMP_FILES, parent, child);
        // Until a walk shows otherwise, all that it has is its parent's.
        process.resident_bytes = process.has_own_memory ? bytes_after("RssAnon:", read_about(child, "status")) : 0;
        doubtful_bytes_ += process.resident_bytes;
      }
      // A guest's processes are all children of their worker, whose descriptors they have.
      if (process.has_own_descriptors) {
        parents.push_back(child);
      }
    }
  }
  // Others may still have the pages of one that has gone.
  for (const auto& [pid, process] : known) {
    doubtful_bytes_ += std::min(process.share_bytes, process.shared_bytes());
  }
}

void MemoryCensus::divide_shared_pages() {
  const Duration began = thread_cpu_time();
  for (auto& [pid, process] : processes_) {
    if (process.has_own_memory) {
      process.faults = faults_of(pid);
      const std::string sums = read_about(pid, "smaps_rollup");
      process.resident_bytes = bytes_after("Anonymous:", sums);
      process.share_bytes = bytes_after("Pss_Anon:", sums);
    }
  }
  doubtful_bytes_ = doubts_noted_ = 0;
  divisions_paid_at_ = pay_for(began, divisions_paid_at_);
}

void MemoryCensus::follow_counters(pid_t pid, Process& process, uint64_t resident_bytes) {
  const uint64_t gained = excess(resident_bytes, process.resident_bytes);
  const uint64_t lost = excess(process.resident_bytes, resident_bytes);
  // A write to a page that a fork has shared shows only as a fault, and what is given up may stay with others.
  if (process.shared_bytes() > kLeastSharing) {
    const uint64_t before = std::exchange(process.faults, faults_of(pid));
    const uint64_t copied = excess(excess(process.faults, before) * kBytesOfAFault, gained);
    doubtful_bytes_ += std::min(process.shared_bytes(), copied + lost);
  }
  process.resident_bytes = resident_bytes;
  process.share_bytes = excess(process.share_bytes + gained, lost);
}

MemoryCensus::Listing MemoryCensus::list_memory_files(pid_t process, uint64_t mapped_bytes) {
  const Duration began = thread_cpu_time();
  Listing listing{.mapped_bytes = mapped_bytes};
  std::error_code gone;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", process), gone); entry != fs::directory_iterator();
       entry.increment(gone)) {
    struct stat status {};
    if (fs::read_symlink(*entry, gone).native().starts_with("/memfd:") && stat(entry->path().c_str(), &status) == 0) {
      listing.files[status.st_ino] = status.st_blocks * S_BLKSIZE;
    }
  }
  listing.stale_at = std::max(pay_for(began, {}), WallClock::now() + kUsualRest);
  return listing;
}

void MemoryCensus::settle_doubts() {
  const WallTime now = WallClock::now();
  const uint64_t news = std::max(last_bytes_ / kShareThatIsNews, kLeastGrowth);
  if (doubtful_bytes_ > doubts_noted_ + news / kShareThatIsNews) {
    doubts_noted_ = doubtful_bytes_;
    doubted_at_ = now;
  }
  // The advance is kept for when the doubts have stopped growing, since a walk before that would soon be out of date.
  const bool is_affordable =
      now >= doubted_at_ + kUsualRest ? time_owed(divisions_paid_at_) <= 0s : now >= divisions_paid_at_;
  if (doubtful_bytes_ > news && is_affordable) {
    divide_shared_pages();
  }
}

uint64_t MemoryCensus::take(std::span<const pid_t> workers) {
  find_processes(workers);
  uint64_t bytes = 0;
  std::map<ino_t, uint64_t> files;
  for (auto& [pid, process] : processes_) {
    const std::string status = read_about(pid, "status");
    follow_counters(pid, process, process.has_own_memory ? bytes_after("RssAnon:", status) : 0);
    bytes += process.share_bytes;
    Listing& listing = process.listing;
    const uint64_t mapped = bytes_after("RssShmem:", status);
    const uint64_t change = excess(mapped, listing.mapped_bytes) + excess(listing.mapped_bytes, mapped);
    if (process.has_own_descriptors &&
        (change > last_bytes_ / kShareThatIsNews || WallClock::now() >= listing.stale_at)) {
      listing = list_memory_files(pid, mapped);
    }
    for (const auto& [file, size] : listing.files) {
      files[file] = std::max(files[file], size);
    }
  }
  for (const auto& [file, size] : files) {
    bytes += size;
  }
  return last_bytes_ = bytes;
}

void WorkerMemory::watch(std::vector<pid_t> workers) {
  const std::scoped_lock lock(mutex_);
  workers_ = std::move(workers);
  if (!workers_.empty() && !thread_.joinable()) {
    thread_ = std::jthread(std::bind_front(&WorkerMemory::keep_counting, this));
  }
}

void WorkerMemory::keep_counting(const std::stop_token& stop) {
  MemoryCensus census;
  WallTime paid_at;
  uint64_t grown_to = 0;
  WallTime grown_at = WallClock::now() - kFirstRest * kRestsSinceGrowth;
  Duration rest{};
  do {
    census.settle_doubts();
    const Duration began = thread_cpu_time();
    std::unique_lock lock(mutex_);
    const std::vector<pid_t> workers = workers_;
    lock.unlock();
    bytes_ = census.take(workers);
    peak_bytes_ = std::max<uint64_t>(peak_bytes_, bytes_);
    const WallTime now = WallClock::now();
    if (bytes_ > grown_to + std::max(grown_to / kShareThatIsGrowth, kLeastGrowth)) {
      grown_to = bytes_;
      grown_at = now;
    }
    paid_at = pay_for(began, paid_at);
    rest = std::max<Duration>(std::clamp<Duration>((now - grown_at) / kRestsSinceGrowth, kShortestRest, kUsualRest),
                              time_owed(paid_at));
  } while (sleep_for(rest, stop));
}

}  // namespace simclock::cluster
