#include "cluster/coordinator/planning/balancer.h"

#include <gtest/gtest.h>

#include <utility>

#include "cluster/coordinator/reporting/account.h"

namespace simclock::cluster {
namespace {

// Four hosts of one worker, with three guests each.
class BalancerTest : public testing::Test {
 protected:
  BalancerTest() {
    for (HostId host = 0; host < 4; ++host) {
      plan.workers.push_back({host, {3 * host, 3 * host + 1, 3 * host + 2}});
    }
    balancer.begin_epoch(plan);
  }

  // Each guest needs a third of a core, and host 0 gets `share` of its own. Returns whether guests were moved.
  bool run(Duration span, double share) {
    for (const WallTime end = now + span; now < end && !measured;) {
      now += kStep;
      const auto simulated = std::chrono::duration_cast<Duration>(kStep * share);
      for (HostId host = 0; host < 4; ++host) {
        Heartbeat& heartbeat = heartbeats[host];
        heartbeat.progress.workers.resize(1, {.worker = host});
        heartbeat.progress.workers[0].clock += simulated;
        heartbeat.usage.running += simulated;
        Duration& rest_of_first = has_more_work ? heartbeat.usage.running : heartbeat.usage.queued;
        (host == 0 && !stands_still ? rest_of_first : heartbeat.progress.workers[0].waited) += kStep - simulated;
        heartbeat.usage.absent += host == 0 && stands_still ? kStep - simulated : 0s;
        balancer.update(host, heartbeat, now);
      }
      measured = balancer.review(
          now, [this](const Measurements&) { return alternative; }, left);
    }
    return measured.has_value();
  }

  static constexpr Duration kStep = 100ms;
  engine::Plan plan;
  engine::Plan alternative{.workers = {{1, {0, 1, 2, 3}}, {2, {4, 5, 6, 7}}, {3, {8, 9, 10, 11}}},
                           .predicted_slowdown = 1.4};
  Duration left = kForever;
  bool stands_still = false;   // Then host 0 loses its time while it seems to be waiting for the others.
  bool has_more_work = false;  // Then host 0 has all of its core, and its guests need that.
  Balancer balancer;
  WallTime now;
  std::map<HostId, Heartbeat> heartbeats;
  std::optional<Measurements> measured;
};

TEST_F(BalancerTest, BlamesASlowHostAndNotItsGuests) {
  EXPECT_FALSE(run(60s, 1));
  EXPECT_TRUE(run(10s, 0.2));
  const Measurements found = measured.value_or(Measurements{});
  EXPECT_NEAR(found.speed.at(0), 0.2, 0.01);
  EXPECT_EQ(found.speed.at(1), 1);
  EXPECT_NEAR(found.guest_load.at(0), found.guest_load.at(11), 0.01);
}

TEST_F(BalancerTest, BlamesAHostThatStandsStillMostOfTheTime) {
  stands_still = true;
  EXPECT_TRUE(run(10s, 0.2));
  const Measurements found = measured.value_or(Measurements{});
  EXPECT_NEAR(found.speed.at(0), 0.2, 0.01);
  EXPECT_NEAR(found.guest_load.at(0), found.guest_load.at(11), 0.01);
}

TEST_F(BalancerTest, DoesNotTakeAnIdleHostThatWakesLateForASlowOne) {
  while (!measured && now < WallTime(60s)) {
    run(kStep, 0.02);
    heartbeats[1].usage.queued += kStep / 10;
  }
  EXPECT_EQ(measured.value_or(Measurements{}).speed.at(1), 1);
}

TEST_F(BalancerTest, SitsOutSlowSpellsThatTooFewReadingsShow) {
  for (int spell = 0; spell < 10; ++spell) {
    EXPECT_FALSE(run(1s, 0.2));
    EXPECT_FALSE(run(6s, 1));
  }
}

TEST_F(BalancerTest, TakesNoAccountOfTheTimeThatCheckpointsHoldTheClock) {
  EXPECT_FALSE(run(5s, 1));
  heartbeats[0].hindrances = {{Task::kCheckpoints}};
  EXPECT_FALSE(run(30s, 0.2));
  heartbeats[0].hindrances.clear();
  EXPECT_FALSE(run(5s, 1));
}

TEST_F(BalancerTest, WaitsLongerWhenThereIsMoreToMove) {
  heartbeats[1].usage.memory_bytes = 6'000'000'000;
  EXPECT_FALSE(run(15s, 0.2));
  EXPECT_TRUE(run(30s, 0.2));
}

TEST_F(BalancerTest, MakesADearMoveAlthoughSomeReadingsShowNoGain) {
  heartbeats[1].usage.memory_bytes = 6'000'000'000;
  for (int spell = 0; spell < 12 && !run(4s, 0.2); ++spell) {
    run(1s, 0.8);
  }
  EXPECT_TRUE(measured);
}

TEST_F(BalancerTest, DoesNotLeaveAHostThatHasRecoveredBeforeTheMovePaid) {
  heartbeats[1].usage.memory_bytes = 18'000'000'000;
  alternative.workers = {{1, {0, 3, 4, 5}}, {2, {1, 6, 7, 8}}, {3, {2, 9, 10, 11}}};
  ASSERT_FALSE(run(10s, 0.2));
  has_more_work = true;
  alternative = plan;
  EXPECT_FALSE(run(60s, 0.2));
}

TEST_F(BalancerTest, MakesNoMoveThatWouldNeedAnEmptyHostThatIsStillSlow) {
  alternative.workers = {{1, {0, 1, 2, 3}}, {2, {4, 5, 6, 7}}, {3, {8, 9, 10}}, {4, {11}}};
  balancer.speeds().note_trial(4, 0.3);
  EXPECT_FALSE(run(30s, 0.2));
  balancer.speeds().note_trial(4, 1);
  EXPECT_TRUE(run(30s, 0.2));
}

TEST_F(BalancerTest, LeavesASlowHostForAnEmptyOneThatIsLessSlow) {
  alternative.workers = {{1, {0, 3, 4, 5}}, {2, {1, 6, 7, 8}}, {3, {9, 10, 11}}, {4, {2}}};
  balancer.speeds().note_trial(4, 0.4);
  EXPECT_TRUE(run(30s, 0.1));
}

TEST_F(BalancerTest, StaysIfTheRunEndsBeforeAMoveWouldPay) {
  left = 50ms;
  EXPECT_FALSE(run(30s, 0.2));
  left = 5s;
  EXPECT_TRUE(run(2s, 0.2));
}

TEST_F(BalancerTest, TakesBackAMoveThatDidHarm) {
  EXPECT_TRUE(run(20s, 0.2));
  measured.reset();
  balancer.begin_epoch(plan);
  EXPECT_TRUE(run(30s, 0.1));
  EXPECT_TRUE(measured.value_or(Measurements{{1}}).guest_load.empty());
}

TEST_F(BalancerTest, TakesBackAMoveThatGainedNothingAndWaitsEverLongerToTryAgain) {
  WallTime::duration last_wait{};
  for (int round = 0; round < 3; ++round) {
    const WallTime began = now;
    ASSERT_TRUE(run(600s, 0.2));
    EXPECT_GT(now - began, std::exchange(last_wait, now - began));
    measured.reset();
    balancer.begin_epoch(plan);
    ASSERT_TRUE(run(5s, 0.19));
    const Measurements way_back = std::exchange(measured, std::nullopt).value_or(Measurements{});
    ASSERT_EQ(way_back.back_to.size(), 4U);
    EXPECT_EQ(way_back.back_to[0].guests, plan.workers[0].guests);
    balancer.begin_epoch(plan);
  }
}

TEST_F(BalancerTest, StaysIfNoPlanIsBetter) {
  alternative = plan;
  EXPECT_FALSE(run(60s, 0.2));
}

// Two hosts of one worker. The first has two guests that fill its core, and the second has one that does nothing.
class IdleHostTest : public testing::Test {
 protected:
  IdleHostTest() { balancer.begin_epoch(lopsided); }

  // For the share `held_up` of the time, the idle worker neither computes nor waits for the other.
  bool moves_within(Duration span, double held_up, const engine::Plan& alternative) {
    for (const WallTime end = now + span; now < end;) {
      now += 100ms;
      for (HostId host = 0; host < 2; ++host) {
        Heartbeat& heartbeat = heartbeats[host];
        heartbeat.progress.workers.resize(1, {.worker = host});
        heartbeat.progress.workers[0].clock += 100ms;
        heartbeat.hindrances.assign(2, {Task::kPrograms});
        if (host == 0) {
          heartbeat.usage.running += 100ms;
          heartbeat.seen_running = {0, 1};
        } else {
          heartbeat.progress.workers[0].waited += std::chrono::duration_cast<Duration>(100ms * (1 - held_up));
        }
        balancer.update(host, heartbeat, now);
      }
      if (balancer.review(now, [&](const Measurements&) { return alternative; })) {
        return true;
      }
    }
    return false;
  }

  engine::Plan lopsided{.workers = {{0, {0, 1}}, {1, {2}}}, .predicted_slowdown = 1};
  engine::Plan even{.workers = {{0, {0}}, {1, {1, 2}}}, .predicted_slowdown = 0.5};
  Balancer balancer;
  WallTime now;
  std::map<HostId, Heartbeat> heartbeats;
};

TEST_F(IdleHostTest, DoesNotTakeAWorkerThatIsHeldUpForABusyOne) { EXPECT_TRUE(moves_within(10s, 0.7, even)); }

TEST_F(IdleHostTest, GetsNothingWhileItsGuestsHaveYetToStart) {
  heartbeats[1].progress.workers = {{.worker = 1, .guests_yet_to_start = 1}};
  EXPECT_FALSE(moves_within(60s, 0, even));
  heartbeats[1].progress.workers[0].guests_yet_to_start = 0;
  EXPECT_TRUE(moves_within(10s, 0, even));
}

TEST_F(IdleHostTest, ForgetsOneStallOfAHostThatWakesLate) {
  EXPECT_FALSE(moves_within(2s, 0, lopsided));
  heartbeats[1].usage.absent += 800ms;
  bool has_moved = false;
  while (!has_moved && now < WallTime(20s)) {
    heartbeats[1].usage.running += 100us;
    heartbeats[1].usage.queued += 1ms;
    has_moved = moves_within(100ms, 0, even);
  }
  EXPECT_TRUE(has_moved);
}

TEST_F(IdleHostTest, MovesAlthoughEveryFifthReadingShowsNoGain) {
  bool has_moved = false;
  for (int spell = 0; spell < 4 && !has_moved; ++spell) {
    has_moved = moves_within(4s, 0, even) || moves_within(1s, 0, lopsided);
  }
  EXPECT_TRUE(has_moved);
}

struct Lumps {
  HostId hosts = 2;
  int slowdown = 1;
  bool are_machines = false;
};

// Hosts of one worker with two guests. At any time the guests of one host fill its core, and the others are idle.
bool moves_if_the_busy_host_changes_every(Duration spell, Lumps lumps = {}) {
  Balancer balancer(std::vector<uint32_t>(lumps.are_machines ? 2 * lumps.hosts : 0));
  engine::Plan pairs;
  for (HostId host = 0; host < lumps.hosts; ++host) {
    pairs.workers.push_back({host, {2 * host, 2 * host + 1}});
  }
  balancer.begin_epoch(pairs);
  const auto part_the_busiest_pair = [&](const Measurements& so) {
    const HostId busiest = (std::ranges::max_element(so.guest_load) - so.guest_load.begin()) / 2;
    engine::Plan parted{.workers = pairs.workers, .predicted_slowdown = 0.5};
    parted.workers[busiest].guests.pop_back();
    parted.workers[(busiest + 1) % lumps.hosts].guests.push_back(2 * busiest + 1);
    return parted;
  };
  std::map<HostId, Heartbeat> heartbeats;
  for (Duration since{}; since < 60s; since += 100ms) {
    const WallTime now(since + 100ms);
    for (HostId host = 0; host < lumps.hosts; ++host) {
      Heartbeat& heartbeat = heartbeats[host];
      heartbeat.progress.workers.resize(1, {.worker = host});
      heartbeat.progress.workers[0].clock += Duration(100ms) / lumps.slowdown;
      (since / spell % lumps.hosts == host ? heartbeat.usage.running : heartbeat.progress.workers[0].waited) += 100ms;
      balancer.update(host, heartbeat, now);
    }
    if (balancer.review(now, part_the_busiest_pair)) {
      return true;
    }
  }
  return false;
}

TEST(LumpyLoad, IsNoReasonToMove) {
  EXPECT_FALSE(moves_if_the_busy_host_changes_every(1s));
  EXPECT_TRUE(moves_if_the_busy_host_changes_every(20s));
}

// Ten seconds are then a quarter of a virtual one, and the checkpoints of a move would take longer.
TEST(LumpyLoad, IsNoReasonToMoveBetweenMachinesWhileItIsBriefInVirtualTime) {
  EXPECT_FALSE(moves_if_the_busy_host_changes_every(10s, {.slowdown = 40, .are_machines = true}));
  EXPECT_TRUE(moves_if_the_busy_host_changes_every(40s, {.slowdown = 40, .are_machines = true}));
}

TEST(LumpyLoad, DoesNotAddUpWhatDifferentPlansWouldHaveSaved) {
  EXPECT_FALSE(moves_if_the_busy_host_changes_every(7s, {.hosts = 9}));
}

// Four hosts whose guests do next to nothing, and whose clocks wait for `task`.
bool gathers_guests(Task task, bool shares_memory) {
  Balancer balancer;
  balancer.begin_epoch({.workers = {{0, {0}}, {1, {1}}, {2, {2}}, {3, {3}}}, .shares_memory = shares_memory});
  const auto gather = [](const Measurements&) {
    return engine::Plan{.workers = {{0, {0, 1, 2, 3}}}, .predicted_slowdown = 0.04};
  };
  bool has_moved = false;
  for (Duration since = 100ms; since < 10s && !has_moved; since += 100ms) {
    for (HostId host = 0; host < 4; ++host) {
      const engine::WorkerProgress worker{.worker = host, .clock = kStart + since, .waited = since * 99 / 100};
      balancer.update(host, {.progress = {{worker}}, .hindrances = {{task}}}, WallTime(since));
    }
    has_moved = balancer.review(WallTime(since), gather).has_value();
  }
  return has_moved;
}

TEST(IdleGuests, AreGatheredOnOneHostIfTheyWaitForMessages) {
  EXPECT_TRUE(gathers_guests(Task::kOtherHosts, false));
  EXPECT_FALSE(gathers_guests(Task::kOtherHosts, true));
  EXPECT_FALSE(gathers_guests(Task::kCoordinator, false));
}

// Three machines. The first has two workers that get a third of their cores. The run is twenty times slower than real
// time, though no guest has a load of over a half.
bool leaves_crowded_workers(Duration lookahead, const std::vector<engine::WorkerSummary>& alternative) {
  Balancer balancer(std::vector<uint32_t>(4));
  balancer.begin_epoch(
      {.workers = {{0, {0}, 0, 2}, {0, {1}, 0, 2}, {1, {2}}, {2, {3}}}, .lookahead_between_workers = lookahead});
  const auto sketch = [&](const Measurements&) {
    return engine::Plan{.workers = alternative, .predicted_slowdown = 2};
  };
  for (Duration since = 100ms; since < 20s; since += 100ms) {
    const auto worker = [&](uint32_t id, int busy_percent) {
      return engine::WorkerProgress{
          .worker = id, .clock = kStart + since / 20, .waited = since - since * busy_percent / 100};
    };
    Heartbeat crowded{.progress = {{worker(0, 6), worker(1, 6)}}, .hindrances = {{Task::kKeepingStep}}};
    crowded.progress.workers[0].spun = since / 4;
    crowded.usage.running = since / 4 + since / 25;
    crowded.usage.queued = 2 * crowded.usage.running;
    balancer.update(0, crowded, WallTime(since));
    for (const HostId host : {1, 2}) {
      Heartbeat sound{.progress = {{worker(host + 1, 2)}}, .hindrances = {{Task::kOtherHosts}}};
      sound.usage.running = since / 50;
      balancer.update(host, sound, WallTime(since));
    }
    if (balancer.review(WallTime(since), sketch)) {
      return true;
    }
  }
  return false;
}

TEST(CrowdedWorkers, AreMadeOneIfTheyAreMicrosecondsApart) {
  const std::vector<engine::WorkerSummary> joined{{0, {0, 1}, 0, 2}, {1, {2}}, {2, {3}}};
  EXPECT_TRUE(leaves_crowded_workers(20us, joined));
  EXPECT_FALSE(leaves_crowded_workers(1ms, joined));
}

TEST(CrowdedWorkers, AreLeftIfOthersWaitForThemLongerThanTheirLoadExplains) {
  EXPECT_TRUE(leaves_crowded_workers(1ms, {{1, {0, 1}}, {2, {2, 3}}}));
}

TEST(CrowdedWorkers, AreNoReasonToMoveOtherGuests) {
  EXPECT_FALSE(leaves_crowded_workers(20us, {{0, {0}, 0, 2}, {0, {1}, 0, 2}, {1, {3}}, {2, {2}}}));
}

// Host 0 is the busiest of three, and its guests have sent the fewest packets.
double speed_of_a_host_with_few_packets(Duration reached) {
  HostSpeeds speeds;
  std::map<HostId, HostSpeeds::Evidence> evidence;
  for (HostId host = 0; host < 3; ++host) {
    speeds.update(host, {{.clock = kStart + 1ms}}, WallTime(0s));
    engine::WorkerProgress progress{.clock = kStart + reached, .waited = host == 0 ? 0ms : 100ms};
    progress.packets_sent = host == 0 ? 100 : 300;
    speeds.update(host, {progress}, WallTime(1s));
    evidence[host] = {.wall = 1, .sightings = {{0, 10}}};
  }
  speeds.judge(evidence, WallTime(1s));
  return speeds.speeds().at(0);
}

TEST(HostSpeeds, AreNotComparedBeforeGuestsWorkHasBeenCounted) {
  EXPECT_EQ(speed_of_a_host_with_few_packets(3ms), 1);
  EXPECT_LT(speed_of_a_host_with_few_packets(300ms), 0.5);
}

// One host of four workers that never seem to wait, with a guest each. The run goes at real time.
class WidthTest : public testing::Test {
 protected:
  WidthTest() {
    engine::Plan plan{.lookahead_between_workers = 20us};
    for (uint32_t worker = 0; worker < 4; ++worker) {
      plan.workers.push_back({.guests = {worker}, .host_cores = 4});
      heartbeat.progress.workers.push_back({.worker = worker});
    }
    wide = plan;
    balancer.begin_epoch(plan);
  }

  // Each guest is seen running at `sightings` of every 20 looks.
  std::optional<Measurements> run(Duration span, uint32_t sightings, Task hindrance = Task::kPrograms) {
    heartbeat.hindrances.assign(20, {hindrance});
    heartbeat.seen_running.clear();
    for (uint32_t sighting = 0; sighting < 4 * sightings; ++sighting) {
      heartbeat.seen_running.push_back(sighting % 4);
    }
    std::optional<Measurements> measured;
    for (const WallTime end = now + span; now < end && !measured;) {
      std::ranges::for_each(heartbeat.progress.workers, [](auto& worker) { worker.clock += 100ms; });
      balancer.update(0, heartbeat, now += 100ms);
      measured = balancer.review(now, [this](const Measurements& so) {
        const engine::Plan one{.workers = {{.guests = {0, 1, 2, 3}}}, .predicted_slowdown = 4 * so.guest_load[0]};
        const engine::Plan two{.workers = {{0, {0, 1}, 0, 4}, {0, {2, 3}, 0, 4}},
                               .predicted_slowdown = 2 * so.guest_load[0]};
        return so.wants_one_core ? one : so.quiet_cores.at(0) < 4 ? two : wide;
      });
    }
    return measured;
  }

  engine::Plan wide;
  Balancer balancer;
  Heartbeat heartbeat{.cores = CoreCount{.own = 4}};
  WallTime now;
};

TEST_F(WidthTest, GoesToOneCoreIfAllTogetherDoLessThanOneCould) {
  EXPECT_FALSE(run(60s, 6));
  EXPECT_TRUE(run(3s, 3).value_or(Measurements{}).wants_one_core);
}

TEST_F(WidthTest, TakesBackAWideStartWithinASecondOrSo) { EXPECT_TRUE(run(1200ms, 2)); }

TEST_F(WidthTest, DoesNotBlameTheWorkersForWaitingOnTheCoordinator) { EXPECT_FALSE(run(60s, 2, Task::kCoordinator)); }

TEST_F(WidthTest, StaysWideIfBurstsWinBackWhatLullsLose) {
  heartbeat.usage.memory_bytes = 1'000'000'000;
  for (int spell = 0; spell < 20; ++spell) {
    EXPECT_FALSE(run(3s, 3));
    EXPECT_FALSE(run(2s, 15));
  }
}

TEST_F(WidthTest, LeavesTheCoresThatStrangersHaveTaken) {
  EXPECT_FALSE(run(10s, 6));
  heartbeat.cores = {.own = 2};
  const Measurements found = run(3s, 6).value_or(Measurements{.wants_one_core = true});
  EXPECT_FALSE(found.wants_one_core);
}

}  // namespace
}  // namespace simclock::cluster
