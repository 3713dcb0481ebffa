// What the coordinator has seen of large guests, and the plans that follow from it.

#include "cluster/coordinator/plan_source.h"

#include <gtest/gtest.h>

#include "network/sketch.h"

namespace simclock::cluster {
namespace {

constexpr HostId kHosts = 10;
constexpr uint32_t kGuestsInASite = 30;
constexpr uint64_t kMegabyte = 1'000'000;

// A site for each host, and each host has 15 GB of memory and 24 GB of disk.
class LargeGuests : public ::testing::Test {
 protected:
  LargeGuests() {
    source.start_planner();
    for (HostId host = 0; host < kHosts; ++host) {
      source.note_host(host, {.capacity = {host, 4, 15'000 * kMegabyte, 24'000 * kMegabyte}, .round_trip = 2ms});
      members.insert(host);
    }
    plan = source.plan(members);
    source.bulk().begin_epoch(plan);
  }

  static scenario::Scenario sites() {
    simclock::testing::Sketch sketch;
    const scenario::RouterId hub = sketch.router();
    for (HostId site = 0; site < kHosts; ++site) {
      const scenario::RouterId border = sketch.router();
      sketch.link(hub, border, {.latency = 500us});
      const auto edges = sketch.fat_tree(6, border);
      for (uint32_t guest = 0; guest < kGuestsInASite; ++guest) {
        sketch.guest(edges[guest % edges.size()]);
      }
    }
    return sketch.scenario;
  }

  // Two thirds of each guest are in memory, and none of it can be compressed.
  void grow_to(uint64_t bytes, const Hosts& also_on_host_8 = {}) {
    BulkByGuest stored;
    for (const engine::WorkerSummary& worker : plan.workers) {
      const HostId partner = (worker.host + kHosts / 2) % kHosts;
      source.bulk().note_memory(worker.host, bytes * kGuestsInASite * 2 / 3);
      for (const GuestId guest : worker.guests) {
        stored[guest] = {
            .image_bytes = bytes, .stored_bytes = bytes, .stored_on = {{worker.host, bytes}, {partner, bytes}}};
        if (also_on_host_8.contains(worker.host)) {
          stored[guest].stored_on[8] = bytes;
        }
      }
    }
    source.bulk().note_checkpoint(stored);
  }

  [[nodiscard]] std::vector<size_t> guests_by_host() const {
    std::vector<size_t> counts(kHosts);
    std::ranges::for_each(plan.workers, [&](const auto& worker) { counts[worker.host] += worker.guests.size(); });
    return counts;
  }

  const scenario::Scenario scenario = sites();
  PlanSource source{scenario, {.placement = engine::Placement::kSpread}};
  Hosts members;
  engine::Plan plan;
};

TEST_F(LargeGuests, ALostSiteGoesWholeToTheHostWithItsSecondCopy) {
  for (const uint64_t megabytes : {40, 120}) {
    for (const double load : {0.5, 4.0}) {
      members.insert(3);
      grow_to(megabytes * kMegabyte);
      for (int second = 0; second < 10; ++second) {
        source.note_loads(std::vector(scenario.guests.size(), load));
      }
      members.erase(3);
      const engine::Plan first = std::exchange(plan, source.plan(members));
      EXPECT_EQ(guests_by_host(), (std::vector<size_t>{30, 30, 30, 0, 30, 30, 30, 30, 60, 30}))
          << megabytes << " " << load;
      plan = first;
    }
  }
}

TEST_F(LargeGuests, AreNotRestoredOnAHostThatIsFullOfThirdCopies) {
  grow_to(120 * kMegabyte, {0, 1, 2, 4});
  source.note_loads(std::vector(scenario.guests.size(), 0.5));
  plan = source.plan(members);
  EXPECT_EQ(guests_by_host()[8], 0);
}

TEST_F(LargeGuests, FillTheirHostsByTheirFilesPacksAndOthersCopies) {
  EXPECT_EQ(source.fullest(members, plan.workers), 0);
  grow_to(100 * kMegabyte);
  EXPECT_NEAR(source.fullest(members, plan.workers), (1 + 1.25 * 3) / (24 - 3), 0.01);
}

}  // namespace
}  // namespace simclock::cluster
