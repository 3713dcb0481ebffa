// Orders that reach a host a second time, after they have been carried out.

#include "cluster/schedule.h"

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

}  // namespace
}  // namespace simclock::cluster::model
