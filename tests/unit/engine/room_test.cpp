// Plans against the hosts' memory and disks.

#include "engine/plan/room.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "unit/network/sketch.h"

namespace simclock::engine {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

testing::Sketch row_of_guests(uint32_t guests, Duration latency) {
  testing::Sketch sketch;
  auto last = sketch.router();
  for (uint32_t guest = 0; guest < guests; ++guest) {
    const auto router = sketch.router();
    sketch.link(last, router, {.latency = latency});
    sketch.guest(last = router);
  }
  return sketch;
}

PlanRequest cluster(uint32_t hosts, uint64_t memory_bytes, uint64_t disk_bytes) {
  PlanRequest request;
  for (uint32_t host = 0; host < hosts; ++host) {
    request.hosts.push_back({.memory_bytes = memory_bytes, .machine = host, .disk = host, .disk_bytes = disk_bytes});
  }
  return request;
}

// Worked out apart from the planner's own sums.
void expect_to_fit(const PlanRequest& request, const Plan& plan) {
  std::map<uint32_t, GuestSize> sizes;
  std::map<uint32_t, std::set<uint32_t>> packs;
  for (const WorkerSummary& worker : plan.workers) {
    for (const GuestId guest : worker.guests) {
      sizes[worker.host] += request.guest_sizes[guest];
      if (!request.guest_packs.empty()) {
        packs[worker.host].insert(request.guest_packs[guest].begin(), request.guest_packs[guest].end());
      }
    }
  }
  for (auto [host, size] : sizes) {
    for (const uint32_t pack : packs[host]) {
      size.file_bytes += request.packs[pack].holders.contains(host) ? 0 : request.packs[pack].bytes;
    }
    EXPECT_LE(size.memory_bytes, request.hosts[host].memory_bytes) << host;
    EXPECT_LE(size.file_bytes, request.hosts[host].disk_bytes) << host;
  }
  EXPECT_LE(plan.fill, kFullHost);
}

TEST(Room, IdleGuestsAreNotHeapedToEvenOutTheLoad) {
  const auto sketch = row_of_guests(36, 5ms);
  PlanRequest request = cluster(6, 500 * kMegabyte, 1000 * kMegabyte);
  for (GuestId guest = 0; guest < 36; ++guest) {
    request.guest_load.push_back(guest < 6 ? 1 : 0.001);
    request.guest_sizes.push_back({guest < 6 ? kMegabyte : 30 * kMegabyte});
  }
  expect_to_fit(request, Planner(sketch.scenario).sketch(request));
}

TEST(Room, FilesPartGuestsThatWouldBeQuickerTogether) {
  const auto sketch = row_of_guests(20, 10us);
  PlanRequest request = cluster(6, 1000 * kMegabyte, 500 * kMegabyte);
  request.placement = Placement::kAuto;
  request.guest_sizes.assign(20, {kMegabyte, 60 * kMegabyte});
  expect_to_fit(request, Planner(sketch.scenario).plan(request));
}

TEST(Room, APinGivesWayToALackOfRoom) {
  auto sketch = row_of_guests(4, 1ms);
  for (scenario::Guest& guest : sketch.scenario.guests) {
    guest.host = 0;
  }
  PlanRequest request = cluster(2, 1000 * kMegabyte, 1000 * kMegabyte);
  request.guest_sizes.assign(4, {400 * kMegabyte});
  expect_to_fit(request, Planner(sketch.scenario).plan(request));
  request.guest_sizes.assign(4, {200 * kMegabyte});
  for (const WorkerSummary& worker : Planner(sketch.scenario).plan(request).workers) {
    EXPECT_EQ(worker.host, 0);
  }
}

TEST(Room, HostsOfOneMachineOrDiskShareIt) {
  const auto sketch = row_of_guests(4, 1ms);
  for (const auto shared : {&HostOffer::machine, &HostOffer::disk}) {
    PlanRequest request = cluster(2, 1000 * kMegabyte, 1000 * kMegabyte);
    request.guest_sizes.assign(4, {400 * kMegabyte, 400 * kMegabyte});
    request.hosts[1].*shared = 0;
    EXPECT_GT(Planner(sketch.scenario).plan(request).fill, 1);
  }
}

// Each host had a stretch of guests, whose packs it and a partner hold, and one host is gone. There is room for the
// guests where their packs are, but for hardly any fetch.
TEST(Room, GuestsGoToTheirPacksWhenNothingElseFits) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed, "room");
    const uint32_t hosts = 3 + random.below(8);
    const uint32_t each = 1 + random.below(6);
    const auto sketch = row_of_guests(hosts * each, random.chance(0.5) ? 2ms : 20us);
    PlanRequest request = cluster(hosts, 10'000 * kMegabyte, (20 + each * 25) * kMegabyte);
    request.placement = random.chance(0.5) ? Placement::kAuto : Placement::kSpread;
    const uint32_t lost = random.below(hosts);
    request.hosts[lost].cores = 0;
    for (GuestId guest = 0; guest < hosts * each; ++guest) {
      request.guest_sizes.push_back({200 * kMegabyte, random.below(10 * kMegabyte)});
      request.guest_packs.push_back({guest});
      request.packs.push_back({200 * kMegabyte, {guest / each, (guest / each + hosts / 2) % hosts}});
    }
    expect_to_fit(request, Planner(sketch.scenario).plan(request));
  }
}

}  // namespace
}  // namespace simclock::engine
