// The balancer and the planner together, on a model of hosts whose wall time is made up.

#include <gtest/gtest.h>

#include <numeric>
#include <utility>

#include "base/random.h"
#include "cluster/coordinator/planning/balancer.h"
#include "unit/network/sketch.h"

namespace simclock::cluster {
namespace {

constexpr HostId kHosts = 8;
constexpr uint32_t kGuestsInASite = 30;

scenario::Scenario sites_around_a_hub(uint32_t sites) {
  simclock::testing::Sketch sketch;
  const scenario::RouterId hub = sketch.router();
  for (uint32_t site = 0; site < sites; ++site) {
    const scenario::RouterId router = sketch.router();
    sketch.link(hub, router, {.latency = 1ms});
    for (uint32_t guest = 0; guest < kGuestsInASite; ++guest) {
      sketch.guest(router);
    }
  }
  return sketch.scenario;
}

// Hosts of one core, which keep step at no cost.
class ModelCluster {
 public:
  explicit ModelCluster(uint32_t sites, HostId hosts = kHosts)
      : load(size_t{sites} * kGuestsInASite, 0.025),
        speed(hosts, 1),
        scenario_(sites_around_a_hub(sites)),
        planner_(scenario_),
        balancer_(std::vector<uint32_t>(load.size())) {
    begin_epoch({});
  }

  void run(Duration span) {
    for (const WallTime end = now_ + span; now_ < end; now_ += kStep) {
      const Duration simulated = scaled(kStep, 1 / slowdown());
      reached += simulated;
      for (HostId host = 0; host < speed.size(); ++host) {
        report(host, simulated);
      }
      for (const HostId host : balancer_.speeds().hosts_to_try()) {
        balancer_.speeds().note_trial(host, is_hidden ? 1 : speed[host]);
      }
      if (const auto measured = balancer_.review(now_, [this](const Measurements& so) { return plan_by(so); })) {
        ++moves;
        crowded = measured->crowded;
        now_ += time_to_move;
        begin_epoch(*measured);
      }
    }
  }

  void simulate(Duration span) {
    for (const Duration end = reached + span; reached < end;) {
      run(kStep);
    }
  }

  [[nodiscard]] double slowdown() const {
    double worst = 0;
    std::map<HostId, double> loads;
    for (const engine::WorkerSummary& worker : plan_.workers) {
      worst = std::max(worst, (loads[worker.host] += load_of(worker)) / speed[worker.host]);
    }
    return worst;
  }

  [[nodiscard]] const std::vector<GuestId>& guests_of(HostId host) const {
    static const std::vector<GuestId> kNone;
    const auto worker = std::ranges::find(plan_.workers, host, &engine::WorkerSummary::host);
    return worker == plan_.workers.end() ? kNone : worker->guests;
  }

  [[nodiscard]] bool keeps_sites_whole() const { return plan_.lookahead_between_hosts >= 1ms; }

  std::vector<double> load;  // By guest.
  std::vector<double> speed;
  bool is_hidden = false;  // Slow hosts' threads have their cores, and only get less done.
  Duration time_to_move = 500ms;
  int moves = 0;
  std::map<HostId, double> crowded;  // As the last move was told.
  Duration reached{};

 private:
  static constexpr Duration kStep = 100ms;
  static constexpr int kLooksInAStep = 25;

  static Duration scaled(Duration span, double factor) { return std::chrono::duration_cast<Duration>(span * factor); }

  [[nodiscard]] double load_of(const engine::WorkerSummary& worker) const {
    return std::accumulate(worker.guests.begin(), worker.guests.end(), 0.0,
                           [this](double sum, GuestId guest) { return sum + load[guest]; });
  }

  [[nodiscard]] engine::Plan plan_by(const Measurements& measured) const {
    engine::PlanRequest request{.guest_load = measured.guest_load};
    request.present = measured.back_to;
    for (const engine::WorkerSummary& worker : measured.back_to.empty() ? plan_.workers : decltype(plan_.workers){}) {
      request.present.push_back({worker.host, worker.guests});
    }
    for (HostId host = 0; host < speed.size(); ++host) {
      request.hosts.push_back({.machine = host, .speed = measured.speed.contains(host) ? measured.speed.at(host) : 1});
    }
    return planner_.plan(request);
  }

  void begin_epoch(const Measurements& measured) {
    plan_ = plan_by(measured);
    balancer_.begin_epoch(plan_);
    heartbeats_.clear();
  }

  // Guests whose addresses collide need a second worker, even on one core.
  void report(HostId host, Duration simulated) {
    Heartbeat& heartbeat = heartbeats_[host];
    heartbeat.seen_running.clear();
    size_t index = 0;
    for (uint32_t id = 0; id < plan_.workers.size(); ++id) {
      if (plan_.workers[id].host == host) {
        heartbeat.progress.workers.resize(std::max(heartbeat.progress.workers.size(), index + 1), {.worker = id});
        add_step(plan_.workers[id], simulated, heartbeat.progress.workers[index++], heartbeat);
      }
    }
    balancer_.update(host, heartbeat, now_);
  }

  void add_step(const engine::WorkerSummary& worker, Duration simulated, engine::WorkerProgress& progress,
                Heartbeat& heartbeat) {
    const Duration running = scaled(simulated, load_of(worker));
    const Duration busy = scaled(running, 1 / speed[worker.host]);
    progress.clock += simulated;
    progress.waited += kStep - busy;
    progress.computed += running;
    heartbeat.usage.running += is_hidden ? busy : running;
    heartbeat.usage.queued += is_hidden ? 0s : busy - running;
    for (const GuestId guest : worker.guests) {
      for (int look = 0; look < kLooksInAStep; ++look) {
        if (random_.chance(load[guest] / speed[worker.host] / slowdown_of_step(simulated))) {
          heartbeat.seen_running.push_back(guest);
        }
      }
    }
  }

  static double slowdown_of_step(Duration simulated) { return in_seconds(kStep) / in_seconds(simulated); }

  scenario::Scenario scenario_;
  engine::Planner planner_;
  engine::Plan plan_;
  Balancer balancer_;
  Random random_{1, "looks"};
  WallTime now_;
  std::map<HostId, Heartbeat> heartbeats_;
};

TEST(Stragglers, GuestsLeaveAHostThatIsFiveTimesSlower) {
  ModelCluster cluster(40);
  cluster.run(10s);
  EXPECT_EQ(cluster.moves, 0);
  const double before = cluster.slowdown();
  cluster.speed[3] = 0.2;
  cluster.run(8s);
  EXPECT_LT(cluster.slowdown(), 1.3 * before);
  cluster.run(20s);
  EXPECT_EQ(cluster.moves, 1);
  EXPECT_TRUE(cluster.keeps_sites_whole());
}

TEST(Stragglers, AHostThatOnlyGetsLessDoneIsBlamedAndNotItsGuests) {
  ModelCluster cluster(40);
  const double before = cluster.slowdown();
  cluster.is_hidden = true;
  cluster.speed[3] = 0.3;
  cluster.run(12s);
  EXPECT_LT(cluster.slowdown(), 1.3 * before);
  EXPECT_EQ(cluster.moves, 1);
}

TEST(Stragglers, OnlyAHostWhoseWorkersWaitForCoresIsCrowded) {
  for (const bool is_hidden : {false, true}) {
    ModelCluster cluster(40);
    cluster.is_hidden = is_hidden;
    cluster.speed[3] = 0.2;
    cluster.run(20s);
    ASSERT_EQ(cluster.moves, 1);
    EXPECT_EQ(cluster.crowded.size(), is_hidden ? 0 : 1);
    EXPECT_NE(cluster.crowded.contains(3), is_hidden);
  }
}

TEST(Stragglers, ASlowStartDoesNotHideASlowHostAfterwards) {
  ModelCluster cluster(40);
  const double before = cluster.slowdown();
  const double usual = cluster.load[0];
  std::ranges::fill(cluster.load, 100 * usual);
  cluster.run(5s);
  std::ranges::fill(cluster.load, usual);
  cluster.speed[3] = 0.2;
  cluster.run(9s);
  EXPECT_LT(cluster.slowdown(), 1.3 * before);
}

TEST(Stragglers, AHostThatIsSlowInABusyStartIsNoReasonToSplitSites) {
  ModelCluster cluster(9);
  std::ranges::fill(cluster.load, 200 * cluster.load[0]);
  cluster.speed[3] = 0.1;
  cluster.simulate(80ms);
  EXPECT_EQ(cluster.moves, 1);
  EXPECT_TRUE(cluster.guests_of(3).empty());
  EXPECT_TRUE(cluster.keeps_sites_whole());
}

TEST(Stragglers, ABusySiteOnASlowerHostChangesPlacesWithAnIdlerOne) {
  constexpr HostId kMany = 20;
  ModelCluster cluster(kMany, kMany);
  std::vector<std::vector<GuestId>> before;
  for (HostId host = 0; host < kMany; ++host) {
    for (const GuestId guest : before.emplace_back(cluster.guests_of(host))) {
      cluster.load[guest] *= host == 3 ? 6 : 2 + host * 7 % kMany / 20.0;
    }
  }
  const double undisturbed = cluster.slowdown();
  cluster.speed[3] = 0.55;
  cluster.run(60s);
  EXPECT_EQ(cluster.moves, 1);
  EXPECT_NEAR(cluster.slowdown(), undisturbed, 1e-6);
  size_t changed = 0;
  for (HostId host = 0; host < kMany; ++host) {
    changed += cluster.guests_of(host) == before[host] ? 0 : 1;
  }
  EXPECT_EQ(changed, 2U);
}

TEST(Stragglers, AHostThatHasRecoveredGetsGuestsAgain) {
  for (const bool is_hidden : {false, true}) {
    ModelCluster cluster(40);
    const double before = cluster.slowdown();
    cluster.is_hidden = is_hidden;
    cluster.speed[3] = 0.02;
    cluster.run(15s);
    ASSERT_TRUE(cluster.guests_of(3).empty());
    cluster.speed[3] = 1;
    cluster.run(is_hidden ? 45s : 10s);
    EXPECT_NEAR(cluster.slowdown(), before, 1e-6);
  }
}

TEST(Stragglers, AHostThatStaysSlowIsTriedEverLessOften) {
  ModelCluster cluster(40);
  cluster.is_hidden = true;
  cluster.speed[3] = 0.02;
  cluster.run(1000s);
  EXPECT_LE(cluster.moves, 11);
}

TEST(Stragglers, TheTwentiethSlowHostCostsNoMoreThanTheSecond) {
  ModelCluster cluster(40);
  std::vector<Duration> reached;
  for (HostId turn = 0; turn < 20; ++turn) {
    std::ranges::fill(cluster.speed, 1);
    cluster.speed[turn % kHosts] = 0.2;
    cluster.run(20s);
    reached.push_back(std::exchange(cluster.reached, 0s));
  }
  EXPECT_GT(reached.back(), reached[1] * 0.9);
}

TEST(Stragglers, MovesThatHaveProvedDearAreMadeLater) {
  ModelCluster cluster(40);
  cluster.time_to_move = 30s;
  cluster.speed[3] = 0.2;
  cluster.run(45s);
  ASSERT_EQ(cluster.moves, 1);
  cluster.speed[5] = 0.2;
  cluster.run(25s);
  EXPECT_EQ(cluster.moves, 1);
  cluster.run(25s);
  EXPECT_EQ(cluster.moves, 2);
}

TEST(Stragglers, SixtyGuestsStayTogetherIfOnlyAShortLinkCouldBeCut) {
  ModelCluster cluster(kHosts + 1);
  EXPECT_NEAR(cluster.slowdown(), 60 * cluster.load[0], 1e-6);
  cluster.run(30s);
  EXPECT_EQ(cluster.moves, 0);
  EXPECT_TRUE(cluster.keeps_sites_whole());
}

TEST(Stragglers, SixtyBusyGuestsArePartedWhereOtherHostsHaveRoom) {
  ModelCluster cluster(2 * kHosts);
  const double busy = cluster.load[0];
  std::ranges::fill(cluster.load, busy / 3);
  ASSERT_EQ(cluster.guests_of(2).size(), 60);
  for (const GuestId guest : cluster.guests_of(2)) {
    cluster.load[guest] = busy;
  }
  cluster.run(30s);
  EXPECT_EQ(cluster.moves, 1);
  EXPECT_NEAR(cluster.slowdown(), 30 * busy, 1e-6);
  EXPECT_TRUE(cluster.keeps_sites_whole());
}

TEST(Stragglers, OneMoveTakesAHotServersNeighboursAway) {
  ModelCluster cluster(40);
  const GuestId hot = cluster.guests_of(4).at(70);
  cluster.load[hot] = 4;
  const double its_site = cluster.load[hot] + (kGuestsInASite - 1) * cluster.load[0];
  cluster.run(30s);
  EXPECT_EQ(cluster.moves, 1);
  EXPECT_LT(cluster.slowdown(), 1.2 * its_site);
  EXPECT_TRUE(cluster.keeps_sites_whole());
}

}  // namespace
}  // namespace simclock::cluster
