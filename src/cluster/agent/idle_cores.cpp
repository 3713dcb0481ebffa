#include "cluster/agent/idle_cores.h"

#include <re2/re2.h>

#include <algorithm>
#include <ctime>
#include <thread>
#include <utility>

#include "cluster/agent/core_claim.h"
#include "cluster/agent/machine.h"
#include "cluster/store/disk.h"

namespace simclock::cluster {
namespace {

constexpr Duration kTick = 10ms;

}  // namespace

void IdleCores::note(const std::string& stat, WallTime now) {
  static const RE2 kLine(R"(\ncpu(\d+) \d+ \d+ \d+ (\d+) (\d+))");
  const uint64_t half = std::max<uint64_t>((now - std::exchange(noted_at_, now) + kTick) / 2 / kTick, 1);
  idle_.clear();
  re2::StringPiece rest(stat);
  int cpu = 0;
  uint64_t idle = 0;
  uint64_t awaiting_disk = 0;
  while (RE2::FindAndConsume(&rest, kLine, &cpu, &idle, &awaiting_disk)) {
    const uint64_t ticks = idle + awaiting_disk;
    if (ticks >= std::exchange(ticks_.try_emplace(cpu, ticks).first->second, ticks) + half) {
      idle_.insert(cpu);
    }
  }
}

uint32_t count_busy_cores() {
  constexpr int kMostLooks = 2;
  IdleCores idle;
  idle.note(read_if_offered("/proc/stat"), WallClock::now());
  const CoreClaim claim;
  std::vector<int> busy = claim.candidates();
  for (int look = 0; look < kMostLooks && !busy.empty(); ++look) {
    std::this_thread::sleep_until(idle.noted_at() + IdleCores::kShortestSpan);
    idle.note(read_if_offered("/proc/stat"), WallClock::now());
    std::erase_if(busy, [&](int cpu) { return idle.contains(cpu) && !claim.is_anothers(cpu); });
  }
  return busy.size();
}

MachineTime measure_machine_time() {
  static const RE2 kLine(R"(\ncpu(\d+) (\d+) (\d+) (\d+) (\d+) (\d+) (\d+) (\d+) (\d+))");
  const std::vector<int> allowed = allowed_cpus();
  const std::string stat = read_if_offered("/proc/stat");
  MachineTime time{.agent = std::clock() * (Duration(1s) / CLOCKS_PER_SEC)};
  re2::StringPiece rest(stat);
  int cpu = 0;
  std::array<int64_t, 8> ticks{};
  auto& [user, nice, system, idle, disk, interrupts, soft_interrupts, stolen] = ticks;
  while (RE2::FindAndConsume(&rest, kLine, &cpu, &user, &nice, &system, &idle, &disk, &interrupts, &soft_interrupts,
                             &stolen)) {
    if (std::ranges::binary_search(allowed, cpu)) {
      time.busy += (user + nice + system + interrupts + soft_interrupts) * kTick;
      time.idle += idle * kTick;
      time.awaiting_disk += disk * kTick;
      time.stolen += stolen * kTick;
    }
  }
  return time;
}

}  // namespace simclock::cluster
