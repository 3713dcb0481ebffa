// Faults at random. The audit checks all that is said; these tests add that runs end as they should.

#include "schedules/schedule.h"

namespace simclock::schedules {
namespace {

using testing::ContainsRegex;

TEST(Storms, ARunWithoutFaultsNeedsNoRecovery) {
  for_each_seed(30, [](uint64_t) {
    Schedule schedule(1, 5);
    Command& run = schedule.run();
    schedule.expect_completed(run);
    EXPECT_TRUE(run.summary.recoveries.empty()) << run.summary.recoveries[0].cause;
  });
}

TEST(Storms, OneHostsFailureAmongThreeOrMoreAlwaysRecovers) {
  Tally restores;
  for_each_seed(150, [&](uint64_t) {
    Schedule schedule(3);
    Command& run = schedule.run();
    schedule.run_up_to(1200ms);
    schedule.inflict(schedule.any_fault_before(Fault::kCount), schedule.any_host());
    schedule.expect_saved_to_the_end(run);
    restores += schedule.guests.restores;
  });
  restores.expect_at_least(75);
}

TEST(Storms, NoBlockIsFreedWhileAFileOrACheckpointRefersToIt) {
  Tally restored;
  for_each_seed(16, [&](uint64_t) {
    Schedule schedule(3);
    schedule.guests.have_files = true;
    schedule.guests.intervals = 80;
    schedule.settings.checkpoint_every = 1ms + schedule.up_to(300ms);
    schedule.run();
    schedule.storm(kFirstLossOfData);
    schedule.heal();
    schedule.expect_saved_to_the_end(schedule.resume());
    restored += schedule.guests.files_restored;
  });
  restored.expect_at_least(30);
}

TEST(Storms, OneCoordinatorOutlastsOneFaultAfterAnother) {
  for_each_seed(20, [](uint64_t) {
    Schedule schedule(3);
    schedule.guests.intervals = 100;
    Command& run = schedule.run();
    // Only what is saved by all hosts shows that the last fault has been made good.
    const auto is_whole = [&] { return schedule.ledger().members().size() == schedule.hosts.size(); };
    for (int faults = 0; faults < 8 && run.is_alive(); ++faults) {
      schedule.run_up_to(300ms);
      const HostId victim = schedule.any_host();
      schedule.inflict(schedule.any_fault_before(Fault::kRot), victim);
      schedule.run_up_to(2s);
      schedule.world.heal();
      schedule.start_agent(victim);
      do {
        const Instant saved = schedule.audit.saved_until() + 500ms;
        schedule.run_until([&] { return !run.is_alive() || schedule.audit.saved_until() > saved; });
      } while (run.is_alive() && !is_whole() && schedule.world.age() < 10min);
    }
    schedule.expect_completed(run);
  });
}

TEST(Storms, AnyThatLosesNoDiskCanBeResumed) {
  for_each_seed(100, [](uint64_t seed) {
    Schedule schedule(2);
    Command& run = schedule.run();
    schedule.storm(kFirstLossOfData);
    schedule.heal();
    schedule.expect_completed(schedule.resume(seed % 2 == 0 ? &run.machine : nullptr));
  });
}

TEST(Storms, OneThatLosesDisksEndsRightOrNamesWhatIsGone) {
  Tally completed;
  for_each_seed(100, [&](uint64_t) {
    Schedule schedule(2);
    schedule.run();
    schedule.storm(Fault::kRollBack);
    schedule.heal();
    const Summary& summary = schedule.finish(schedule.resume());
    if (!summary.ended) {
      EXPECT_THAT(summary.reason, ContainsRegex("no majority|both copies"));
    }
    completed += summary.ended ? 1 : 0;
  });
  completed.expect_at_least(50);
}

}  // namespace
}  // namespace simclock::schedules
