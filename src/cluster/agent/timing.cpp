#include "cluster/agent/timing.h"

#include <algorithm>
#include <array>
#include <ctime>
#include <mutex>
#include <numeric>
#include <vector>

#include "base/hash.h"
#include "base/parallel.h"
#include "cluster/agent/machine.h"

namespace simclock::cluster {
namespace {

constexpr size_t kMostCoresTimed = 4;
constexpr size_t kLines = 1 << 18;
constexpr int kVisits = 100'000;
constexpr Duration kGoodFor = 10s;

Duration time_one_core() {
  std::vector<std::array<uint64_t, 8>> lines(kLines);
  const WallTime began = WallClock::now();
  // Each visit decides the next, so none can be fetched ahead.
  volatile uint64_t trail = 1;
  for (int visit = 0; visit < kVisits; ++visit) {
    uint64_t mixed = trail;
    for (uint64_t& word : lines[mixed % kLines]) {
      mixed ^= word = mix64(word + mixed);
    }
    trail = mixed;
  }
  return WallClock::now() - began;
}

}  // namespace

Duration thread_cpu_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds{used.tv_sec} + Duration{used.tv_nsec};
}

double try_for_cores() {
  // A thread that has slept gets its first time slices early.
  constexpr Duration kTrial = 50ms;
  const size_t threads = std::min<size_t>(measure_capacity({}).cores, kMostCoresTimed);
  std::vector<double> shares(threads);
  in_parallel(threads, threads, [&](size_t core, size_t) {
    const WallTime began = WallClock::now();
    for (const Duration until = thread_cpu_time() + kTrial; thread_cpu_time() < until;) {
    }
    shares[core] = in_seconds(kTrial) / in_seconds(WallClock::now() - began);
  });
  return std::reduce(shares.begin(), shares.end()) / static_cast<double>(threads);
}

Duration time_cores() {
  static std::mutex mutex;
  static Duration mean;
  static WallTime good_until;
  const std::scoped_lock lock(mutex);
  if (WallClock::now() >= good_until) {
    std::vector<Duration> times(std::min(core_count(), kMostCoresTimed));
    in_parallel(times.size(), times.size(), [&](size_t core, size_t) { times[core] = time_one_core(); });
    mean = std::reduce(times.begin(), times.end()) / std::ssize(times);
    good_until = WallClock::now() + kGoodFor;
  }
  return mean;
}

// Only the kernels take part in opening a connection, so a busy agent does not add to the time.
std::optional<Duration> time_round_trip(const HostAddress& address) {
  constexpr int kTries = 3;
  Duration least = kForever;
  try {
    for (int attempt = 0; attempt < kTries; ++attempt) {
      least = std::min(least, least_round_trip(connect_to(address, {1s}).get()));
    }
  } catch (const NetworkError&) {
    return std::nullopt;
  }
  return least;
}

}  // namespace simclock::cluster
