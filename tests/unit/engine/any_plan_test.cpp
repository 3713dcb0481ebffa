#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/random.h"
#include "base/serialize.h"
#include "engine/sync/exchange.h"
#include "engine/sync/ring.h"
#include "unit/engine/test_cluster.h"
#include "unit/network/sketch.h"

namespace simclock::engine {
namespace {

using testing::Sketch;

scenario::LinkSpec random_link(Random& random) {
  return {.bandwidth = {random.chance(0.3) ? 20'000'000U : 1'000'000'000U},
          .latency = Duration{random.chance(0.1) ? 0 : int64_t{100'000} << random.below(8)},
          .jitter = random.chance(0.2) ? 300us : 0us,
          .loss = random.chance(0.2) ? 0.05 : 0,
          .queue = {random.below(6), true},
          .ecn = scenario::QueueSize{1, true},
          .down = random.chance(0.05)};
}

// An irregular network with loss, jitter, full queues, failing links and a partition.
scenario::Scenario random_scenario(uint64_t seed) {
  Random random(seed, "scenario");
  Sketch sketch{{.duration = 600ms, .seed = seed, .window = std::array{0us, 0us, 70us, 10'000us}[random.below(4)]}};
  const uint32_t routers = 2 + random.below(14);
  sketch.router();
  for (uint32_t router = 1; router < routers; ++router) {
    sketch.link(sketch.router(), random.below(router), random_link(random));
  }
  for (uint32_t extra = random.below(routers); extra > 0; --extra) {
    const uint32_t router = 1 + random.below(routers - 1);
    sketch.link(router, random.below(router), random_link(random));
  }
  for (Instant at = kStart + 50ms; at < kStart + 400ms; at += 110ms) {
    sketch.change(at, random.below(sketch.scenario.network.links.size()), random_link(random));
  }
  for (uint32_t guests = 5 + random.below(12); guests > 0; --guests) {
    scenario::Guest& guest = sketch.guest(random.below(routers));
    guest.access = {.bandwidth = {100'000'000}, .latency = 100us, .loss = random.chance(0.2) ? 0.02 : 0};
    chatter(guest, Duration{int64_t{200'000} << random.below(9)}, 100ms + Duration{random.below(430'000'000)});
  }
  if (random.chance(0.3)) {
    sketch.scenario.guests[0].processes[0].arguments.emplace_back("fail");
  }
  sketch.scenario.network.partitions = {{kStart + 100ms, kStart + 200ms, {{0, 1}, {2, 3}}}};
  return sketch.scenario;
}

class AnyPlan : public ::testing::TestWithParam<uint64_t> {
 protected:
  void TearDown() override { std::filesystem::remove_all(folder_); }

  const scenario::Scenario scenario_ = random_scenario(GetParam());
  const Outcome alone_ = TestCluster(scenario_, plan_for(scenario_, 1, 1)).finish();
  const std::filesystem::path folder_ = ::testing::TempDir() + "simclock-any-plan-" + std::to_string(getpid());
};

TEST_P(AnyPlan, GivesTheSameResult) {
  ASSERT_GT(alone_.packets(), 0);
  for (const auto& [hosts, cores] : {std::pair{1, 4}, {2, 2}, {5, 1}}) {
    EXPECT_EQ(TestCluster(scenario_, plan_for(scenario_, hosts, cores)).finish(), alone_) << hosts << " hosts";
  }
}

TEST_P(AnyPlan, GivesTheSameResultInSharedMemory) {
  Plan plan = plan_for(scenario_, 3, 1);
  plan.shares_memory = true;
  EXPECT_EQ(TestCluster(scenario_, plan).finish(), alone_);
}

TEST_P(AnyPlan, RestoresAnotherPlansCheckpoint) {
  TestCluster first(scenario_, plan_for(scenario_, 2, 2));
  const auto point = first.checkpoint(kStart + 100ms * (1 + GetParam() % 5), folder_ / "first");
  EXPECT_EQ(first.finish(), alone_);
  if (!point) {
    return;
  }
  EXPECT_EQ(TestCluster(scenario_, plan_for(scenario_, 1, 1), point).finish(), alone_);
  TestCluster second(scenario_, plan_for(scenario_, 3, 2), point);
  const auto later_point = second.checkpoint(point->at + 100ms * (GetParam() % 2), folder_ / "second");
  EXPECT_EQ(second.finish(), alone_);
  if (later_point) {
    EXPECT_EQ(TestCluster(scenario_, plan_for(scenario_, 1, 3), later_point).finish(), alone_);
  }
}

TEST_P(AnyPlan, GoesOnUnderOtherPlansWithTheGuestsThatStay) {
  TestCluster cluster(scenario_, plan_for(scenario_, 2, 2), {}, kNever, kStart + 100ms);
  Random random(GetParam(), "plans");
  for (Instant at = kStart + 100ms; at < kStart + 500ms; at += 100ms) {
    cluster.permit(at);
    const auto point = cluster.checkpoint(at, folder_ / std::to_string(to_ns(at)));
    if (!point) {
      break;
    }
    Plan plan = plan_for(scenario_, 1 + random.below(4), 1 + random.below(3));
    plan.shares_memory = random.chance(0.3);
    cluster.take_plan(plan, *point);
  }
  cluster.permit(kNever);
  EXPECT_EQ(cluster.finish(), alone_);
}

void await_clock(TestCluster& cluster, Instant instant) {
  ASSERT_TRUE(comes_true([&] { return cluster.host(0).progress().workers.at(0).clock >= instant; }));
}

// Every host is lost in turn, at whatever moment, and before or after that some are lost together. All are replayed
// from one checkpoint.
Outcome with_every_host_replayed(const scenario::Scenario& scenario, const Plan& plan,
                                 const std::filesystem::path& folder, Instant lost_at, uint64_t* messages = nullptr) {
  const Instant last = kStart + scenario.duration;
  TestCluster cluster(scenario, plan, {}, kStart + 100ms, last);
  const RestorePoint point = cluster.checkpoint(kStart + 100ms, folder / "first").value();
  await_clock(cluster, lost_at);
  if (scenario.seed % 3 == 0) {
    cluster.checkpoint(kStart + 200ms, folder / "abandoned");
  }
  std::vector<std::set<uint32_t>> losses;
  for (const auto& [host, neighbours] : plan.neighbours) {
    losses.push_back({host});
  }
  Random random(scenario.seed, "losses");
  std::set<uint32_t> together;
  while (together.size() < std::max<size_t>(plan.neighbours.size() / 2, plan.neighbours.size() > 2 ? 2 : 1)) {
    together.insert(random.below(plan.neighbours.size()));
  }
  losses.insert(losses.begin() + random.below(2) * losses.size(), together);
  for (const std::set<uint32_t>& lost : losses) {
    const uint32_t host = *lost.begin();
    if ((scenario.seed + host) % 2 == 0) {
      cluster.stand_in_for(lost, point, 1, kStart + 200ms);
      cluster.call_off_stand_ins();
    }
    cluster.stand_in_for(lost, point, 1, (scenario.seed / 2 + host) % 2 == 0 ? kNever : kStart + 300ms);
    cluster.replace();
  }
  const RestorePoint later_point = cluster.checkpoint(kStart + 300ms, folder / "later").value();
  cluster.permit(kNever);
  Outcome outcome = cluster.finish();
  EXPECT_EQ(TestCluster(scenario, plan_for(scenario, 1, 1), later_point).finish(), outcome);
  if (messages != nullptr) {
    *messages = cluster.messages();
  }
  return outcome;
}

TEST_P(AnyPlan, GivesTheSameResultIfHostsAreReplayed) {
  const Instant lost_at = kStart + 100ms + 43ms * (GetParam() % 7);
  EXPECT_EQ(with_every_host_replayed(scenario_, plan_for(scenario_, 3, 2), folder_, lost_at), alone_);
}

TEST_P(AnyPlan, GivesTheSameResultIfClocksGoThroughTheTree) {
  Plan plan = plan_for(scenario_, 5, 1 + GetParam() % 2);
  const bool has_copies = !decode<PlanLayout>(plan.details).copies.copiers.empty();
  plan.tree = {plan.lookahead_between_hosts * (GetParam() % 3 == 0 && !has_copies ? 4 : 1),
               GetParam() % 5 == 0 ? 4U : 2U};
  const Instant lost_at = kStart + 100ms + 43ms * (GetParam() % 7);
  EXPECT_EQ(with_every_host_replayed(scenario_, plan, folder_, lost_at), alone_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnyPlan, ::testing::Range<uint64_t>(0, 40));

// A guest at each router.
Sketch line_of(uint32_t routers, const scenario::Scenario& blank, Duration latency, Duration mean_gap) {
  Sketch sketch{blank};
  for (uint32_t router = 0; router < routers; ++router) {
    router == 0 ? void(sketch.router()) : void(sketch.link(router - 1, sketch.router(), {.latency = latency}));
    chatter(sketch.guest(router), mean_gap, blank.duration * (router + 1) / (routers + 1));
  }
  return sketch;
}

class SparseHosts : public ::testing::TestWithParam<uint64_t> {};

TEST_P(SparseHosts, GiveTheSameResultThoughMostNeverTalk) {
  const uint64_t seed = GetParam();
  const bool is_idle = seed % 2 == 0;
  const scenario::Scenario blank{
      .duration = is_idle ? 10min : 2s, .seed = seed, .window = std::array{0ms, 3ms, 50ms}[seed % 3]};
  Sketch sketch = line_of(9, blank, 2ms, is_idle ? 1min : 20ms);
  if (seed % 4 == 1) {
    sketch.scenario.guests[seed % 9].processes[0].arguments.emplace_back("fail");
  }
  const Plan plan = plan_for(sketch.scenario, 9, 1);
  ASSERT_LT(peers_of(plan, 8).size(), 8);
  TestCluster cluster(sketch.scenario, plan);
  const std::filesystem::path folder = ::testing::TempDir() + "simclock-sparse-" + std::to_string(getpid());
  const auto point = cluster.checkpoint(kStart + 200ms, folder);
  const Outcome outcome = cluster.finish();
  EXPECT_EQ(outcome, TestCluster(sketch.scenario, plan_for(sketch.scenario, 1, 1)).finish());
  EXPECT_EQ(outcome, TestCluster(sketch.scenario, plan, point).finish());
  if (is_idle) {
    // Creeping would take over a million.
    EXPECT_LT(cluster.messages(), 100'000);
  }
  std::filesystem::remove_all(folder);
}

TEST_P(SparseHosts, SkipIdleTimeIfClocksGoThroughTheTree) {
  const uint64_t seed = GetParam();
  const scenario::Scenario blank{.duration = 1000h, .seed = seed, .window = std::array{0ms, 3ms}[seed / 4]};
  const scenario::Scenario scenario = line_of(9, blank, 2ms, 100h).scenario;
  Plan plan = plan_for(scenario, 9, 1);
  plan.tree.least_lookahead = plan.lookahead_between_hosts;
  TestCluster cluster(scenario, plan);
  EXPECT_EQ(cluster.finish(), TestCluster(scenario, plan_for(scenario, 1, 1)).finish());
  EXPECT_LT(cluster.messages(), 100'000);
}

TEST_P(SparseHosts, AreReplayedWithoutCreepingThroughIdleTime) {
  const uint64_t seed = GetParam();
  const scenario::Scenario blank{.duration = 1000h, .seed = seed, .window = std::array{0ms, 3ms}[seed / 4]};
  const scenario::Scenario scenario = line_of(12, blank, 2ms, 50h).scenario;
  const Plan plan = plan_for(scenario, 6, 2);
  ASSERT_LT(peers_of(plan, 5).size(), 5);
  const std::filesystem::path folder = ::testing::TempDir() + "simclock-sparse-" + std::to_string(getpid());
  uint64_t messages = 0;
  EXPECT_EQ(with_every_host_replayed(scenario, plan, folder, kStart + 100h * (seed + 1), &messages),
            TestCluster(scenario, plan_for(scenario, 1, 1)).finish());
  EXPECT_LT(messages, 100'000);
  std::filesystem::remove_all(folder);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SparseHosts, ::testing::Range<uint64_t>(0, 6));

class SplitRacks : public ::testing::TestWithParam<uint64_t> {};

// Each rack is on two hosts, so all ports between racks are shared.
TEST_P(SplitRacks, GiveTheSameResultIfAWindowSetsTheirPortsApart) {
  Sketch sketch{{.duration = 400ms, .seed = GetParam(), .window = 2ms}};
  const std::array spines{sketch.router(), sketch.router()};
  for (int rack = 0; rack < 3; ++rack) {
    const auto leaf = sketch.router();
    std::ranges::for_each(spines, [&](auto spine) { sketch.link(leaf, spine); });
    for (int guest = 0; guest < 4; ++guest) {
      chatter(sketch.guest(leaf), 1ms * (1 + GetParam()), 350ms);
    }
  }
  PlanRequest request{.host_round_trip = 1ms};
  for (uint32_t host = 0; host < 6; ++host) {
    request.hosts.push_back({.cores = 3, .machine = host});
  }
  const Plan plan = Planner(sketch.scenario).plan(request);
  ASSERT_TRUE(std::ranges::any_of(plan.workers, [](const WorkerSummary& worker) { return worker.guests.empty(); }));
  const std::filesystem::path folder = ::testing::TempDir() + "simclock-racks-" + std::to_string(getpid());
  EXPECT_EQ(with_every_host_replayed(sketch.scenario, plan, folder, kStart + 100ms + 31ms * GetParam()),
            TestCluster(sketch.scenario, plan_for(sketch.scenario, 1, 1)).finish());
  std::filesystem::remove_all(folder);
}

// Gaps that are long in real time too let the workers doze.
TEST_P(SplitRacks, GiveTheSameResultIfTheirGuestsAreDealt) {
  Sketch sketch{{.duration = 400ms, .seed = GetParam()}};
  const std::array spines{sketch.router(), sketch.router()};
  for (int rack = 0; rack < 3; ++rack) {
    const auto leaf = sketch.router();
    std::ranges::for_each(spines, [&](auto spine) { sketch.link(leaf, spine); });
    for (int guest = 0; guest < 8; ++guest) {
      chatter(sketch.guest(leaf), 10ms * (1 + GetParam()), 350ms);
    }
  }
  Plan plan = Planner(sketch.scenario).plan({.hosts = std::vector<HostOffer>(1, {.cores = 8})});
  ASSERT_EQ(plan.workers.size(), 8);
  ASSERT_TRUE(plan.workers.back().guests.empty());
  const Plan alone = plan_for(sketch.scenario, 1, 1);
  const Outcome expected = TestCluster(sketch.scenario, alone).finish();
  const std::filesystem::path folder = ::testing::TempDir() + "simclock-dealt-" + std::to_string(getpid());
  for (const auto& [first, second] : {std::pair(plan, alone), std::pair(alone, plan)}) {
    TestCluster cluster(sketch.scenario, first, std::nullopt, kStart + 200ms);
    const std::optional<RestorePoint> point = cluster.checkpoint(kStart + 200ms, folder);
    ASSERT_TRUE(point);
    EXPECT_EQ(cluster.finish(), expected);
    EXPECT_EQ(TestCluster(sketch.scenario, second, point).finish(), expected);
    std::filesystem::remove_all(folder);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SplitRacks, ::testing::Range<uint64_t>(0, 6));

// Racks whose links to the spines are slow, lossy and changing, so that packets queue and are held there.
scenario::Scenario random_racks(uint64_t seed) {
  Random random(seed, "racks");
  Sketch sketch{{.duration = 400ms, .seed = seed, .window = seed % 4 == 3 ? 700us : 0us}};
  const auto fabric_link = [&] {
    scenario::LinkSpec link = random_link(random);
    link.latency = 100us;
    link.bandwidth = {random.chance(0.7) ? 4'000'000U : 1'000'000'000U};
    link.queue.amount += 4;
    return link;
  };
  const std::array spines{sketch.router(), sketch.router()};
  for (int rack = 0; rack < 2; ++rack) {
    const auto leaf = sketch.router();
    std::ranges::for_each(spines, [&](auto spine) { sketch.link(leaf, spine, fabric_link()); });
    for (int guest = 0; guest < 6; ++guest) {
      sketch.guest(leaf).access.latency = 1ms;
      chatter(sketch.scenario.guests.back(), 2ms * (1 + seed % 3), 350ms);
    }
  }
  for (Instant at = kStart + 101ms; at < kStart + 400ms; at += 50ms) {
    sketch.change(at, random.below(sketch.scenario.network.links.size()), fabric_link());
  }
  return sketch.scenario;
}

class CopiedPorts : public ::testing::TestWithParam<uint64_t> {
 protected:
  void TearDown() override { std::filesystem::remove_all(folder_); }

  [[nodiscard]] Plan plan_on(uint32_t hosts) const {
    Plan plan = plan_for(scenario_, hosts, 1, 1s);
    EXPECT_EQ(decode<PlanLayout>(plan.details).copies.copiers.size(), hosts);
    return plan;
  }

  const scenario::Scenario scenario_ = random_racks(GetParam());
  const Outcome alone_ = TestCluster(scenario_, plan_for(scenario_, 1, 1)).finish();
  const std::filesystem::path folder_ = ::testing::TempDir() + "simclock-copies-" + std::to_string(getpid());
};

TEST_P(CopiedPorts, GiveTheSameResultIfHostsAreReplayed) {
  EXPECT_EQ(with_every_host_replayed(scenario_, plan_on(4), folder_, kStart + 100ms + 31ms * (GetParam() % 7)), alone_);
}

TEST_P(CopiedPorts, GiveTheSameResultIfGhostsRideTheTree) {
  Plan plan = plan_on(6);
  plan.tree = {plan.lookahead_between_hosts, GetParam() % 3 == 0 ? 5U : 2U, true};
  EXPECT_EQ(with_every_host_replayed(scenario_, plan, folder_, kStart + 100ms + 31ms * (GetParam() % 7)), alone_);
}

TEST_P(CopiedPorts, RestoreAnyPlansCheckpoint) {
  RestorePoint point = TestCluster(scenario_, plan_for(scenario_, 1, 2), {}, kStart + 100ms)
                           .checkpoint(kStart + 100ms, folder_ / "0")
                           .value();
  for (const uint32_t hosts : {4, 3}) {
    TestCluster cluster(scenario_, plan_on(hosts), point, point.at + 100ms);
    point = cluster.checkpoint(point.at + 100ms, folder_ / std::to_string(hosts)).value();
    EXPECT_EQ(cluster.finish(), alone_);
  }
  EXPECT_EQ(TestCluster(scenario_, plan_for(scenario_, 1, 1), point).finish(), alone_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CopiedPorts, ::testing::Range<uint64_t>(0, 8));

TEST(RacksOnDistantHosts, KeepNearlyTheWholeLookahead) {
  const scenario::Scenario scenario = random_racks(0);
  EXPECT_GT(plan_for(scenario, 6, 1, 1s).lookahead_between_hosts, 1950us);
}

TEST(ManyHosts, EachRestoreFromAFewPieces) {
  const Sketch sketch = line_of(24, {.duration = 500ms}, 5ms, 20ms);
  const Plan plan = plan_for(sketch.scenario, 12, 1);
  const std::filesystem::path folder = ::testing::TempDir() + "simclock-pieces-" + std::to_string(getpid());
  TestCluster cluster(sketch.scenario, plan, {}, kStart + 200ms);
  const RestorePoint point = cluster.checkpoint(kStart + 200ms, folder).value();
  const PieceFinder finder(point.labels);
  for (uint32_t worker = 0; worker < plan.workers.size(); ++worker) {
    EXPECT_EQ(finder.pieces_for(plan.workers[worker].territory), std::set{worker});
  }
  EXPECT_EQ(first_moved_packet(point.labels, plan), kNever);
  const Plan smaller = plan_for(sketch.scenario, 11, 1);
  for (const WorkerSummary& worker : smaller.workers) {
    EXPECT_LE(finder.pieces_for(worker.territory).size(), 4);
  }
  EXPECT_EQ(TestCluster(sketch.scenario, smaller, point).finish(), cluster.finish());
  std::filesystem::remove_all(folder);
}

// The parameters are the lost guest's arguments, those of its replay, and what is said of the difference.
using Arguments = std::vector<std::string>;
class AReplayThatDiffers : public ::testing::TestWithParam<std::tuple<Arguments, Arguments, std::string>> {};

TEST_P(AReplayThatDiffers, IsCaughtWithoutAnyRecords) {
  const auto& [first, again, complaint] = GetParam();
  scenario::Scenario scenario = line_of(2, {.duration = 3s}, 2ms, 1ms).scenario;
  scenario.guests[1].processes[0].arguments = first;
  const Plan plan = plan_for(scenario, 2, 1);
  ASSERT_EQ(plan.workers.at(1).guests, std::vector<GuestId>{1});
  TestCluster cluster(scenario, plan, {}, kStart + 100ms, kStart + 500ms);
  const std::filesystem::path folder = ::testing::TempDir() + "simclock-differs-" + std::to_string(getpid());
  const RestorePoint point = cluster.checkpoint(kStart + 100ms, folder).value();
  await_clock(cluster, kStart + 500ms);
  scenario.guests[1].processes[0].arguments = again;
  cluster.stand_in_for({1}, point, 1, kNever, scenario);
  try {
    cluster.replace(kNever);
    ADD_FAILURE() << "it was accepted";
  } catch (const std::runtime_error& error) {
    EXPECT_NE(std::string(error.what()).find(complaint), std::string::npos) << error.what();
  }
  std::filesystem::remove_all(folder);
}

const Arguments kTalks = {"1000000", "300000000"};
const Arguments kIsMute = {"1000000", "300000000", "mute"};
const Arguments kIsMuteAndStays = {"1000000", "9000000000", "mute"};
INSTANTIATE_TEST_SUITE_P(Ways, AReplayThatDiffers,
                         ::testing::Values(std::tuple(kTalks, kIsMute, "left out"),
                                           std::tuple(kIsMute, kTalks, "sent a packet"),
                                           std::tuple(kIsMute, kIsMuteAndStays, "left out"),
                                           std::tuple(kIsMuteAndStays, kIsMute, "told of an exit")));

TEST(AReplay, DoesNotTakeAnotherHostsFailureForNewsOfItsOwn) {
  scenario::Scenario scenario = line_of(2, {.duration = 3s}, 2ms, 1ms).scenario;
  scenario.guests[0].processes[0].arguments = {"1000000", "190000000", "fail"};
  const Plan plan = plan_for(scenario, 2, 1);
  ASSERT_EQ(plan.workers.at(1).guests, std::vector<GuestId>{1});
  TestCluster cluster(scenario, plan, {}, kStart + 200ms, kStart + 250ms);
  const std::filesystem::path folder = ::testing::TempDir() + "simclock-failed-" + std::to_string(getpid());
  const RestorePoint point = cluster.checkpoint(kStart + 200ms, folder).value();
  await_clock(cluster, kStart + 250ms);
  cluster.stand_in_for({1}, point, 1);
  cluster.replace(kNever);
  cluster.permit(kNever);
  EXPECT_EQ(cluster.finish(), TestCluster(scenario, plan_for(scenario, 1, 1)).finish());
  std::filesystem::remove_all(folder);
}

TEST(AReplay, IsToldIfItsTrafficWasNotKept) {
  const scenario::Scenario scenario = line_of(2, {.duration = 3s}, 2ms, 1ms).scenario;
  TestCluster cluster(scenario, plan_for(scenario, 2, 1), {}, kStart + 100ms, kStart + 500ms);
  const std::filesystem::path folder = ::testing::TempDir() + "simclock-not-kept-" + std::to_string(getpid());
  const RestorePoint point = cluster.checkpoint(kStart + 100ms, folder).value();
  cluster.host(0).give_up_spare_memory();
  cluster.stand_in_for({1}, point, 1);
  EXPECT_THAT([&] { cluster.replace(); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("lacked the memory")));
  std::filesystem::remove_all(folder);
}

TEST(ManyHosts, NeedNoMoreLinksEachThanAFew) {
  const Sketch sketch = line_of(128, {.duration = 1s}, 5ms, 1ms);
  const Plan plan = plan_for(sketch.scenario, 128, 1);
  size_t links = 0;
  for (const auto& [host, neighbours] : plan.neighbours) {
    links += peers_of(plan, host).size();
  }
  EXPECT_LT(links, 8 * plan.neighbours.size());
}

TEST(Idleness, IsSkippedAcrossHosts) {
  Sketch sketch{{.duration = 1h}};
  for (const auto edge : sketch.fat_tree(4)) {
    chatter(sketch.guest(edge), 5min, 1h);
  }
  TestCluster cluster(sketch.scenario, plan_for(sketch.scenario, 2, 2));
  const Outcome outcome = cluster.finish();
  EXPECT_EQ(outcome.end, kStart + 1h);
  EXPECT_GT(outcome.packets(), 100);
  // Creeping through the hour at 24 µs a step would take 300 million.
  EXPECT_LT(cluster.messages(), 100 * outcome.packets());
}

// The hosts at the two ends of the line pass packets only by way of the others' ports.
TEST(Idleness, IsSkippedWhileAPacketIsOnALongLinkThoughSomeHostsAreNoNeighbours) {
  constexpr uint32_t kHosts = 6;
  Sketch sketch{{.duration = 1s}};
  for (uint32_t router = 0; router < kHosts; ++router) {
    router == 0 ? void(sketch.router()) : void(sketch.link(sketch.router(), router - 1, {.latency = 30us}));
    chatter(sketch.guest(router), 100ms, 1s);
  }
  scenario::Guest& far = sketch.guest(0);
  far.access.latency = 60ms;
  chatter(far, 100ms, 1s);
  const Plan plan = plan_for(sketch.scenario, kHosts, 1);
  ASSERT_EQ(plan.neighbours.size(), kHosts);
  TestCluster cluster(sketch.scenario, plan);
  const Outcome outcome = cluster.finish();
  EXPECT_EQ(outcome, TestCluster(sketch.scenario, plan_for(sketch.scenario, 1, 1)).finish());
  EXPECT_GT(outcome.packets(), 50);
  EXPECT_LT(cluster.messages(), 200 * outcome.packets());
}

TEST(Idleness, OfMostWorkersCostsThemNothing) {
  constexpr int kEvents = 10'000;
  Sketch sketch{{.duration = kEvents * 100us}};
  for (const auto edge : sketch.fat_tree(4)) {
    const Duration gap = sketch.scenario.guests.empty() ? Duration{100us} : 1000h;
    scenario::Guest& guest = sketch.guest(edge);
    chatter(guest, gap, 1h);
    guest.processes[0].arguments.emplace_back("mute");
  }
  Plan plan = plan_for(sketch.scenario, 4, 1);
  plan.shares_memory = true;
  ASSERT_EQ(plan.workers.size(), 4);
  TestCluster cluster(sketch.scenario, plan);
  cluster.finish();
  for (const WorkerSummary& worker : plan.workers) {
    if (std::ranges::count(worker.guests, 0) == 0) {
      // In shared memory these are its stops. Following the busy worker, it would have one or more for each event.
      EXPECT_LT(cluster.host(worker.host).progress().messages_sent, kEvents / 10);
    }
  }
}

// The parameters are the hosts, and the gap between the busy guest's events.
class StoppedIdleWorker : public ::testing::TestWithParam<std::tuple<uint32_t, Duration>> {};

TEST_P(StoppedIdleWorker, StopsTheOthersWithinAnInterval) {
  const auto [hosts, gap] = GetParam();
  constexpr Duration kLong = 100'000h;
  Sketch sketch{{.duration = kLong}};
  sketch.router();
  sketch.link(0, sketch.router(), {.latency = 5ms});
  chatter(sketch.guest(0), gap, kLong);
  chatter(sketch.guest(1), kLong, kLong);
  for (scenario::Guest& guest : sketch.scenario.guests) {
    guest.processes[0].arguments.emplace_back("mute");
  }
  const Plan plan = plan_for(sketch.scenario, hosts, 2 / hosts);
  ASSERT_EQ(plan.workers.size(), 2);
  ASSERT_EQ(plan.workers[1].guests, std::vector<GuestId>{1});
  TestCluster cluster(sketch.scenario, plan);
  HostEngine& host = cluster.host(plan.workers[1].host);
  const auto run_past = [&](Instant instant) {
    while (cluster.recorded_until() <= instant) {
      std::this_thread::sleep_for(1ms);
    }
  };
  const pid_t idle = [&] {
    for (run_past(kStart);;) {
      const std::vector<Pulse> pulses = host.take_pulses();
      if (const auto found = std::ranges::find(pulses, std::optional(1U), &Pulse::worker); found != pulses.end()) {
        return found->thread;
      }
    }
  }();
  kill(idle, SIGSTOP);
  // Longer than records are held back.
  std::this_thread::sleep_for(600ms);
  const Instant recorded_until = cluster.recorded_until();
  EXPECT_LE(recorded_until, host.progress().workers.back().clock + 100ms);
  // A resting worker's reported clock follows the others'. The one on its board does not.
  const Exchange::Descriptors memory = Exchange::open(host.memory_address());
  EXPECT_LE(recorded_until, Exchange(plan, plan.workers[1].host, memory).board(1).clock.load() + 100ms);
  kill(idle, SIGCONT);
  run_past(recorded_until);
}

INSTANTIATE_TEST_SUITE_P(Idleness, StoppedIdleWorker,
                         ::testing::Combine(::testing::Values(1, 2), ::testing::Values(10ms, 1min)));

// Without any one of these, its host would be left out after a timeout.
TEST(ARelay, ReadsBeatsAndShowsAPulseWhileItsWorkersRingIsFull) {
  constexpr Instant kHold = kStart + 100ms;
  Sketch sketch{{.duration = 300ms}};
  sketch.router();
  sketch.link(0, sketch.router(), {.latency = 80ms});
  chatter(sketch.guest(0), 2us, 200ms);
  chatter(sketch.guest(1), 1h, 200ms);
  sketch.scenario.guests[1].processes[0].arguments.emplace_back("mute");
  const Plan plan = plan_for(sketch.scenario, 2, 1);
  ASSERT_EQ(plan.workers.size(), 2);
  ASSERT_EQ(plan.workers[1].guests, std::vector<GuestId>{1});
  TestCluster cluster(sketch.scenario, plan, {}, kHold);
  HostEngine& sender = cluster.host(plan.workers[0].host);
  HostEngine& receiver = cluster.host(plan.workers[1].host);
  const LinkUse& use = cluster.link_use(plan.workers[1].host);
  ASSERT_TRUE(comes_true([&] { return receiver.progress().workers.at(0).clock >= kHold; }));
  const pid_t worker = receiver.take_pulses().at(0).thread;
  const auto pulse_of_relay = [&] { return receiver.take_pulses().at(1).count; };
  kill(worker, SIGSTOP);
  const uint64_t read = use.bytes_read;
  sender.release();
  EXPECT_TRUE(comes_true([&] { return use.bytes_read > read + 4 * Ring::kBytes; }));
  EXPECT_TRUE(comes_true([&, before = use.beats_sent.load()] { return use.beats_sent > before; }));
  EXPECT_TRUE(comes_true([&, before = pulse_of_relay()] { return pulse_of_relay() != before; }));
  kill(worker, SIGCONT);
  receiver.release();
  EXPECT_EQ(cluster.finish(), TestCluster(sketch.scenario, plan_for(sketch.scenario, 1, 1)).finish());
}

TEST(Ending, ComesAFixedTimeAfterTheLastGuestSettles) {
  Sketch sketch{{.duration = 1h}};
  sketch.router();
  sketch.link(0, sketch.router(), {.latency = 2s});
  chatter(sketch.guest(0), 1ms, 150ms);
  chatter(sketch.guest(1), 1ms, 777ms);
  EXPECT_EQ(TestCluster(sketch.scenario, plan_for(sketch.scenario, 2, 1)).finish().end, kStart + 877ms);
}

TEST(Ending, IsKnownToARestoredWorkerThatDoesNotReadTheLastGuestsPiece) {
  Sketch sketch{{.duration = 1h}};
  sketch.router();
  sketch.link(0, sketch.router(), {.latency = 2s});
  chatter(sketch.guest(0), 1ms, 1s);
  chatter(sketch.guest(0), 1ms, 1s);
  chatter(sketch.guest(1), 1ms, 110ms);
  sketch.scenario.guests[2].processes[0].arguments.emplace_back("fail");
  const Plan plan = plan_for(sketch.scenario, 2, 1);
  const std::filesystem::path folder = ::testing::TempDir() + "simclock-ending-" + std::to_string(getpid());
  TestCluster cluster(sketch.scenario, plan, {}, kStart + 200ms);
  const auto point = cluster.checkpoint(kStart + 200ms, folder);
  EXPECT_EQ(TestCluster(sketch.scenario, plan, point).finish(), cluster.finish());
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace simclock::engine
