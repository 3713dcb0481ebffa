#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "engine/sync/exchange.h"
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

// So a move begins if the workers have not left the last checkpoint. A worker may wake only after both orders.
TEST(AHeldWorker, KeepsToAPermitThatWasCutBackBeforeItsRelease) {
  constexpr Instant kHold = kStart + 100ms;
  testing::Sketch sketch{{.duration = 300ms}};
  const uint32_t router = sketch.router();
  for (int guest = 0; guest < 4; ++guest) {
    chatter(sketch.guest(router), 1ms, 250ms);
  }
  const Plan plan = plan_for(sketch.scenario, 1, 1);
  TestCluster cluster(sketch.scenario, plan, {}, kHold);
  HostEngine& host = cluster.host(0);
  const auto is_waiting = [&] { return host.progress().workers.at(0).task == Task::kCoordinator; };
  ASSERT_TRUE(comes_true(is_waiting));
  const pid_t worker = host.take_pulses().at(0).thread;
  kill(worker, SIGSTOP);
  host.permit(kHold, true);
  host.release();
  const uint64_t pulse = host.progress().workers.at(0).pulse;
  kill(worker, SIGCONT);
  ASSERT_TRUE(comes_true([&] { return host.progress().workers.at(0).pulse > pulse + 1 && is_waiting(); }));
  // Its reported clock never passes the permit.
  const Exchange::Descriptors memory = Exchange::open(host.memory_address());
  ASSERT_EQ(Exchange(plan, 0, memory).board(0).clock.load(), kHold);

  const auto folder = std::filesystem::path(::testing::TempDir()) / ("cut-permit-" + std::to_string(getpid()));
  const RestorePoint point = cluster.checkpoint(kHold, folder).value();
  cluster.take_plan(plan_for(sketch.scenario, 1, 2), point);
  EXPECT_EQ(cluster.finish(), TestCluster(sketch.scenario, plan).finish());
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace simclock::engine
