#include "cluster/agent/stall_watch.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <utility>

#include "base/disk_wait.h"
#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// A longer gap between looks means that the whole host stood still, which the coordinator sees for itself.
constexpr Duration kLongestGap = 3 * StallWatch::kLookEvery;
constexpr Duration kWorthReporting = 200ms;
// A thread that only polls for another uses less than this part of a core.
constexpr int kPollingShare = 20;
// Whatever the disk is doing may be for others, so time spent waiting for it still counts, this many times slower.
constexpr int kBusyDiskDiscount = 24;

struct ThreadState {
  char letter = 0;  // As ps shows it.
  Duration cpu_time{};
};

ThreadState state_of(pid_t thread) {
  const std::string folder = fmt::format("/proc/{0}/task/{0}/", thread);
  const std::string stat = read_if_offered(folder + "stat");
  const size_t name_end = stat.rfind(") ");
  int64_t cpu_time = 0;
  std::istringstream(read_if_offered(folder + "schedstat")) >> cpu_time;
  return {name_end == std::string::npos ? '\0' : stat[name_end + 2], Duration(cpu_time)};
}

std::vector<pid_t> threads_of_family(pid_t head) {
  std::vector<pid_t> threads;
  for (std::vector processes{head}; !processes.empty();) {
    std::error_code ended;
    fs::directory_iterator task(fmt::format("/proc/{}/task", processes.back()), ended);
    for (processes.pop_back(); !ended && task != end(task); task.increment(ended)) {
      threads.push_back(std::stoi(task->path().filename()));
      std::istringstream children(read_if_offered(task->path() / "children"));
      for (pid_t child = 0; children >> child;) {
        processes.push_back(child);
      }
    }
  }
  return threads;
}

// 0 if the folder is on no single block device.
uint64_t completed_requests(const fs::path& folder) {
  struct stat status {};
  stat(folder.c_str(), &status);
  std::istringstream counters(
      read_if_offered(fmt::format("/sys/dev/block/{}:{}/stat", major(status.st_dev), minor(status.st_dev))));
  std::array<uint64_t, 5> first{};
  for (uint64_t& counter : first) {
    counters >> counter;
  }
  return first.front() + first.back();  // Reads and writes.
}

}  // namespace

std::optional<Stall> StallWatch::look_at(const std::vector<engine::Pulse>& pulses, WallTime now) {
  std::vector<Subject> subjects;
  subjects.reserve(pulses.size());
  for (const engine::Pulse& pulse : pulses) {
    subjects.push_back({pulse.worker ? Stall{Stall::Part::kWorker, fmt::format("worker {}", *pulse.worker)}
                                     : Stall{Stall::Part::kAgent, "its relay"},
                        pulse.thread, pulse.count});
  }
  return look(std::move(subjects), now);
}

std::optional<Stall> StallWatch::look_at_disk_waits(WallTime now) {
  std::vector<Subject> subjects;
  for (const DiskWait::Entry& wait : DiskWait::all()) {
    if (wait.file.native().starts_with(folder_.native()) || wait.file == folder_.parent_path()) {
      subjects.push_back({{Stall::Part::kAgent, "its disk"}, wait.thread, wait.number});
    }
  }
  return look(std::move(subjects), now);
}

std::optional<Stall> StallWatch::look(std::vector<Subject> subjects, WallTime now) {
  const Duration gap = std::min<Duration>(now - std::exchange(looked_at_, now), kLongestGap);
  disk_has_worked_.reset();
  std::map<pid_t, Subject> before = std::exchange(subjects_, {});
  std::optional<Stall> longest;
  for (Subject& seen : subjects) {
    const auto known = before.extract(seen.thread);
    if (!known || known.mapped().pulse != seen.pulse) {
      subjects_.emplace(seen.thread, std::move(seen));
      continue;
    }
    Subject& subject = subjects_[seen.thread] = std::move(known.mapped());
    Duration& lasting = subject.stall.lasting;
    if (const Finding finding = examine(subject, gap); finding == Finding::kWorking) {
      lasting = 0s;
    } else if (finding != Finding::kWaitsForCore) {
      lasting += finding == Finding::kStill ? gap : gap / kBusyDiskDiscount;
    }
    if (lasting > (longest ? longest->lasting : kWorthReporting)) {
      longest = subject.stall;
      if (subject.stopped != 0 && subject.stopped != subject.thread) {
        longest->what = fmt::format("process {} of {}", subject.stopped, longest->what);
      }
    }
  }
  return longest;
}

StallWatch::Finding StallWatch::examine(Subject& subject, Duration gap) try {
  const auto examine_one = [&](pid_t thread) {
    const ThreadState state = state_of(thread);
    Duration& known = subject.cpu_times.try_emplace(thread, state.cpu_time).first->second;
    const Duration used = state.cpu_time - std::exchange(known, state.cpu_time);
    subject.stopped = state.letter == 'T' ? thread : subject.stopped;
    if (used > gap / kPollingShare || (state.letter == 'D' && used > 0s)) {
      return Finding::kWorking;
    }
    if (state.letter == 'R') {
      return Finding::kWaitsForCore;
    }
    return state.letter == 'D' && disk_has_worked() ? Finding::kWaitsForBusyDisk : Finding::kStill;
  };
  // A worker may have thousands of processes, of which one runs at a time.
  subject.stopped = 0;
  Finding best = examine_one(subject.last_busy != 0 ? subject.last_busy : subject.thread);
  if (best == Finding::kWorking || subject.stall.part != Stall::Part::kWorker) {
    return best;
  }
  for (const pid_t thread : threads_of_family(subject.thread)) {
    if (const Finding finding = examine_one(thread); finding < best) {
      best = finding;
      subject.last_busy = thread;
    }
  }
  return best;
} catch (const std::system_error&) {
  // Without a descriptor nothing is learnt, so the time counts neither way.
  return Finding::kWaitsForCore;
}

bool StallWatch::disk_has_worked() {
  if (!disk_has_worked_) {
    const uint64_t requests = completed_requests(folder_);
    disk_has_worked_ = std::exchange(disk_requests_, requests) != requests;
  }
  return *disk_has_worked_;
}

}  // namespace simclock::cluster
