#include <gmock/gmock.h>
#include <unistd.h>

#include <thread>

#include "unit/engine/test_cluster.h"
#include "unit/network/sketch.h"

namespace simclock::engine {
namespace {

// The others would wait for ever for its part of the checkpoint.
TEST(AHeldWorker, DoesNotFinishThoughItHasNothingLeftToDo) {
  testing::Sketch sketch{{.duration = 200ms}};
  const uint32_t router = sketch.router();
  for (int guest = 0; guest < 4; ++guest) {
    chatter(sketch.guest(router), 1ms, 150ms);
  }
  const Plan plan = plan_for(sketch.scenario, 1, 1);
  const Outcome expected = TestCluster(sketch.scenario, plan).finish();

  const auto folder = std::filesystem::path(::testing::TempDir()) / ("last-hold-" + std::to_string(getpid()));
  std::filesystem::create_directories(folder);
  const Instant end = kStart + sketch.scenario.duration;
  TestCluster held(sketch.scenario, plan, {}, end);
  while (held.host(0).progress().workers.front().clock < end - 60ms) {
    std::this_thread::sleep_for(1ms);
  }
  std::this_thread::sleep_for(100ms);
  const auto point = held.checkpoint(end, folder);
  ASSERT_TRUE(point);
  EXPECT_EQ(held.finish(), expected);
  EXPECT_EQ(TestCluster(sketch.scenario, plan_for(sketch.scenario, 2, 1), point).finish(), expected);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace simclock::engine
