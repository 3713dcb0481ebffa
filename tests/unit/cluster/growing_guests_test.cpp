// Drawn clusters whose guests grow, while their plans are changed for speed and for room as a coordinator's are.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.h"
#include "cluster/coordinator/planning/room_watch.h"
#include "scenario/load.h"

namespace simclock::cluster {
namespace {

constexpr uint64_t kDiskBytes = 20'000'000'000;
constexpr int kSteps = 40;

class GrowingCluster {
 public:
  explicit GrowingCluster(uint64_t seed) : random_(seed, "growth") {
    source_.start_planner(false);
    for (HostId host = 0; host < hosts_; ++host) {
      Facts facts;
      facts.capacity.cores = cores_;
      facts.capacity.machine = host;
      facts.capacity.memory_bytes = kDiskBytes;
      source_.note_host(host, facts);
      members_.insert(host);
    }
    plan_ = source_.sketch(situation());
  }

  // Until the guests' files and a checkpoint of them take 55% of all the disks. Returns the most that they took of one.
  double grow() {
    double fullest = 0;
    for (int step = 1; step <= kSteps; ++step) {
      file_bytes_ = kDiskBytes * hosts_ / guests_ / 2 * step / kSteps * 55 / 100;
      fullest = std::max(fullest, take_stock());
      if (watch_.look(situation(), plan_, RoomWatch::Checkpoint::kOld, WallTime{} + step * 1s)) {
        move();
      } else if (step == 1 || random_.chance(0.1)) {
        // As after a recovery, or a move that the balancer regrets.
        source_.note_measurements(draw_loads());
        move();
      }
    }
    return fullest;
  }

 private:
  [[nodiscard]] PlanSource::Situation situation() const { return {members_, stocks_, start_, {}}; }

  // A short reading finds a few neighbours busy.
  Measurements draw_loads() {
    Measurements measured;
    measured.guest_load.assign(guests_, 0.0001);
    const uint64_t first = random_.below(guests_);
    const uint64_t width = 1 + random_.below(guests_);
    for (uint64_t left = 1 + random_.below(2 * hosts_ * cores_); left > 0; --left) {
      measured.guest_load[(first + random_.below(width)) % guests_] = 1;
    }
    return measured;
  }

  void move() {
    plan_ = source_.sketch(situation());
    take_stock();
  }

  double take_stock() {
    std::map<HostId, Stock> stocks;
    for (const engine::WorkerSummary& worker : plan_.workers) {
      for (const GuestId guest : worker.guests) {
        stocks[worker.host].guests[guest] = {1'000'000, file_bytes_};
        stocks[worker.host].passing_bytes += file_bytes_;
      }
    }
    clock_ += 1s;
    uint64_t most = 0;
    for (const HostId host : members_) {
      Stock& stock = stocks[host];
      stock.disk = host;
      stock.clock = clock_;
      stock.memory_free_bytes = stock.disk_size_bytes = kDiskBytes;
      stock.disk_free_bytes = kDiskBytes - std::min(kDiskBytes, stock.passing_bytes);
      stocks_.note(host, stock);
      most = std::max(most, stock.passing_bytes);
    }
    return 2.0 * static_cast<double>(most) / kDiskBytes;
  }

  Random random_;
  uint64_t hosts_ = 3 + random_.below(14);
  uint32_t cores_ = 1 + random_.below(2);
  uint64_t guests_ = hosts_ * (4 + random_.below(12));
  scenario::Scenario scenario_ = scenario::parse_scenario(
      fmt::format("{{duration: 1s, guests: {{g: {{count: {}, run: /bin/true, access: {{latency: {}}}}}}}}}", guests_,
                  random_.chance(0.5) ? "20ms" : "10us"));
  RunSettings settings_{.placement = random_.chance(0.5) ? engine::Placement::kSpread : engine::Placement::kAuto};
  PlanSource source_{scenario_, settings_};
  RoomWatch watch_{source_};
  Hosts members_;
  StockBook stocks_;
  CheckpointManifest start_;
  engine::Plan plan_;
  uint64_t file_bytes_ = 0;
  Instant clock_;
};

TEST(GrowingGuests, FillNoDiskWhileTheClusterHasRoom) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    EXPECT_LT(GrowingCluster(seed).grow(), 1) << "seed " << seed;
  }
}

}  // namespace
}  // namespace simclock::cluster
