#include <gtest/gtest.h>

#include "engine/planner.h"
#include "unit/network/sketch.h"

namespace simclock::engine {
namespace {

constexpr uint32_t kHosts = 10;
constexpr size_t kGuests = 240;

// Ten hosts of four cores have been given guests that are all equally far apart.
class Reseating : public ::testing::Test {
 protected:
  Reseating() {
    for (uint32_t host = 0; host < kHosts; ++host) {
      request_.hosts.push_back({.cores = 4, .machine = host});
    }
    replan();
  }

  static scenario::Scenario star() {
    testing::Sketch sketch;
    const auto hub = sketch.router();
    for (size_t guest = 0; guest < kGuests; ++guest) {
      sketch.guest(hub).access.latency = 5ms;
    }
    return sketch.scenario;
  }

  // Returns how many guests have left the most of their worker's others, or their host.
  size_t replan() {
    plan_ = planner_.plan(request_);
    size_t kept = 0;
    for (const SeatedWorker& before : request_.present) {
      size_t most = 0;
      for (const WorkerSummary& worker : plan_.workers) {
        const auto was_there = [&](GuestId guest) { return std::ranges::count(before.guests, guest) > 0; };
        most = std::max<size_t>(most, worker.host == before.host ? std::ranges::count_if(worker.guests, was_there) : 0);
      }
      kept += most;
    }
    request_.present.clear();
    for (const WorkerSummary& worker : plan_.workers) {
      request_.present.push_back({worker.host, worker.guests});
    }
    return kGuests - kept;
  }

  [[nodiscard]] size_t guests_on(uint32_t host) const {
    size_t count = 0;
    std::ranges::for_each(plan_.workers,
                          [&](const auto& each) { count += each.host == host ? each.guests.size() : 0; });
    return count;
  }

  const scenario::Scenario scenario_ = star();
  const Planner planner_{scenario_};
  PlanRequest request_{.guest_load = std::vector<double>(kGuests, 0.1)};
  Plan plan_;
};

TEST_F(Reseating, MovesNobodyIfNothingHasChanged) { EXPECT_EQ(replan(), 0U); }

TEST_F(Reseating, MovesOnlyTheGuestsOfAHostThatGoesAndAboutAsManyWhenItReturns) {
  const size_t share = guests_on(3);
  request_.hosts[3].cores = 0;
  EXPECT_EQ(replan(), share);
  request_.hosts[3].cores = 4;
  EXPECT_LE(replan(), share + share / 4);
  EXPECT_GE(guests_on(3), share * 3 / 4);
}

TEST_F(Reseating, GivesAnEmptiedStragglerNoGuestsUntilItHasRecovered) {
  request_.hosts.resize(4);
  request_.present.clear();
  request_.hosts[3].cores = 0;
  replan();
  request_.hosts[3] = {.cores = 4, .machine = 3, .speed = 0.45};
  EXPECT_EQ(replan(), 0U);
  request_.hosts[3].speed = 1;
  replan();
  EXPECT_GT(guests_on(3), 0U);
}

TEST_F(Reseating, TakesFromASlowHostWhatItCannotDo) {
  const size_t share = guests_on(3);
  request_.hosts[3].speed = 0.5;
  EXPECT_LE(replan(), share);
  EXPECT_NEAR(guests_on(3), share / 2.0, 2);
}

}  // namespace
}  // namespace simclock::engine
