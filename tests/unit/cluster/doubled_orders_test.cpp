// Orders that reach a host a second time, after they have been carried out.

#include "unit/cluster/schedule.h"

namespace simclock::cluster::model {
namespace {

TEST(Schedules, AHoldThatComesAgainDoesNotRewriteItsCheckpoint) {
  uint64_t repeats = 0;
  for_each_seed([&](uint64_t seed) {
    Schedule schedule(seed, 2);
    Coordinator& coordinator = schedule.coordinators.back();
    const HostId host = schedule.any_host();
    const std::optional<Hosts::Work>& work = schedule.hosts.all[host].work;
    schedule.run_until([&] { return !coordinator.alive() || (work && work->checkpoint_at); });
    const Hosts::Work before = work.value_or(Hosts::Work{});
    if (!before.checkpoint_at) {
      return;
    }
    const auto repeat = [&](const auto& body) {
      schedule.hosts.handle(host, before.connection, {before.epoch, body}, before.reply);
    };
    repeat(Hold{1});
    schedule.run_until([&] { return !work || !work->checkpoint_at; });
    repeat(EndHold{1, before.checkpoint_at, before.builds_on.at});
    ++repeats;
    expect_saved_to_the_end(schedule, coordinator);
  });
  EXPECT_GT(repeats, kSchedules / 4);
}

void storm_of_cuts(uint64_t seed) {
  Schedule schedule(seed, 3);
  schedule.network.wild = true;
  for (uint64_t blows = 3 + schedule.random().below(8); blows > 0; --blows) {
    schedule.run_for(schedule.up_to(700ms));
    if (schedule.random().chance(0.2)) {
      schedule.add_coordinator();
    } else {
      schedule.inflict(schedule.random().chance(0.6) ? Fault::kCutFromOnePeer : Fault::kRestart, schedule.any_host());
    }
  }
  schedule.run_for(schedule.up_to(3s));
  schedule.heal();
  expect_saved_to_the_end(schedule, schedule.add_coordinator());
}

TEST(Schedules, CutsRestartsAndRivalsSpoilNoPackThoughOrdersAreDoubledAndReordered) { for_each_seed(storm_of_cuts); }

TEST(Schedules, APrepareThatComesAgainDoesNotStartTheWorkersAgain) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Schedule schedule(seed, 2);
    schedule.run_for(300ms);
    const HostId host = schedule.any_host();
    if (const Hosts::Work before = schedule.hosts.all[host].work.value_or(Hosts::Work{}); before.start) {
      schedule.hosts.handle(host, before.connection, {before.epoch, Prepare{}}, before.reply);
      schedule.hosts.handle(host, before.connection, {before.epoch, *before.start}, before.reply);
    }
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
  }
}

}  // namespace
}  // namespace simclock::cluster::model
