// A results folder whose disk fails a sync, and `collect` beside a run that goes on.

#include "schedules/schedule.h"

namespace simclock::schedules {
namespace {

TEST(ResultsDisk, WhatAFailedSyncLeftIsWrittenAgain) {
  Tally failures;
  for_each_seed(40, [&](uint64_t) {
    Schedule schedule(2);
    schedule.guests.intervals = 40;
    Command& run = schedule.run();
    schedule.run_up_to(1500ms);
    run.machine.disk.syncs_to_fail = 1 + schedule.random.below(12);
    const Command* last = &run;
    const bool has_failed = schedule.finish(run).status != "completed";
    run.machine.disk.syncs_to_fail = 0;
    if (has_failed) {
      failures += 1;
      schedule.expect_completed(schedule.resume(&run.machine));
      last = &schedule.commands.back();
    }
    run.machine.disk.shows_only_synced = true;
    Audit::check_results(run.machine, last->summary);
    run.machine.disk.shows_only_synced = false;
  });
  failures.expect_at_least(20);
}

TEST(ResultsDisk, AResumeThatFindsNoHostAfterAPowerLossHasAllTheOutputThatItShows) {
  Tally shown;
  for_each_seed(12, [&](uint64_t) {
    Schedule schedule(2);
    schedule.guests.intervals = 100;
    schedule.guests.time_for_interval = 200ms;
    Command& run = schedule.run();
    schedule.run_for(3s);
    schedule.cut_all_power();
    run.machine.is_on = true;
    // The audit holds the guests' output against the summary.
    const Summary& summary = schedule.finish(schedule.resume(&run.machine));
    shown += summary.status == "failed" && summary.virtual_seconds > 0 ? 1 : 0;
  });
  shown.expect_at_least(4);
}

TEST(Collect, AHostThatWasLeftOutIsNoSecondHistory) {
  for_each_seed(3, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.repeat = false;
    schedule.guests.time_for_interval = 300ms;
    Command& run = schedule.run();
    schedule.run_until([&] { return run.summary.saved_until_ns > 0; });
    schedule.kill_agent(2);
    schedule.expect_saved_to_the_end(run);
    schedule.heal();
    schedule.kill_agent(0);
    schedule.kill_agent(1);
    EXPECT_THAT(schedule.finish(schedule.collect(&run.machine)).reason, testing::HasSubstr("they were left out"));
    schedule.heal();
    Command& again = schedule.collect(&run.machine);
    schedule.expect_completed(again);
    EXPECT_EQ(again.summary.warnings, run.summary.warnings);
  });
}

TEST(Collect, ALateAnswerInARunThatGoesOnIsNoLoss) {
  for_each_seed(3, [](uint64_t) {
    Schedule schedule(9, 9);
    schedule.guests.repeat = true;
    schedule.guests.intervals = 400;
    schedule.guests.time_for_interval = 300ms;
    schedule.settings.host_timeout = 10s;
    schedule.run();
    schedule.run_for(3s);
    const auto late =
        std::ranges::find_if(schedule.hosts, [](Machine* host) { return Audit::vote_of(*host).confirmed > Version{}; });
    ASSERT_NE(late, schedule.hosts.end());
    Machine& desk = schedule.world.add_machine("far");
    schedule.cut(desk, **late, 2s);
    const Summary& collected = schedule.finish(schedule.collect(&desk));
    EXPECT_EQ(collected.status, "interrupted") << collected.reason;
  });
}

TEST(Collect, FindsTheSetupThatAResumeHasReplacedSinceItsSurvey) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.gate = records::start_of(3);
    Command& run = schedule.run();
    schedule.run_until([&] { return run.summary.saved_until_ns > 0; });
    Command& collecting = schedule.collect();
    schedule.cut(collecting.machine, *schedule.hosts[0]);
    schedule.run_for(1s);
    schedule.start_command(nullptr, [](const Invocation& invocation) {
      return resume_run(invocation, {.run = kRun, .adjust = [](RunSettings& its) {
                                       its.checkpoint_every = Duration(78'187'493'530);
                                     }});
    });
    EXPECT_GT(schedule.finish(collecting).saved_until_ns, 0) << collecting.summary.reason;
  });
}

TEST(ResultsDisk, ASyncThatFailsOnceTheHostsHaveEndedTheRunIsNotForgotten) {
  for_each_seed(24, [](uint64_t seed) {
    Schedule schedule(2, 2);
    schedule.guests.intervals = 40;
    schedule.guests.time_for_interval = 200ms;
    schedule.settings.checkpoint_every = 100ms;
    Command& run = schedule.run();
    Disk& disk = run.machine.disk;
    // A bookmark syncs guests' output straight after a new manifest is in place.
    const auto manifest = [&] { return disk.find(std::string(kResults) + "/records/manifest.json"); };
    for (uint64_t left = 2 + seed % 8; left > 0; --left) {
      for (const Disk::File before = manifest(); manifest() == before && run.is_alive();) {
        schedule.world.scheduler.wait(&disk.writes, schedule.world.scheduler.now + 1ms);
      }
    }
    disk.added_sync_time = 30s;
    disk.syncs_to_fail = 1;
    schedule.run_until([&] { return schedule.ledger().outcome || !run.is_alive(); });
    disk.added_sync_time = 0s;
    const Command* last = &run;
    if (schedule.finish(run).status != "completed") {
      schedule.expect_completed(schedule.resume(&run.machine));
      last = &schedule.commands.back();
    }
    disk.shows_only_synced = true;
    Audit::check_results(run.machine, last->summary);
    disk.shows_only_synced = false;
  });
}

TEST(ResultsDisk, NoManifestNamesWhatABookmarkHasFailedToSync) {
  Tally struck;
  for_each_seed(8, [&](uint64_t) {
    Schedule schedule(2, 2);
    // Bookmarks are seconds apart, and few of them find bytes to sync.
    schedule.guests.intervals = 1000;
    schedule.guests.time_for_interval = 100ms;
    schedule.settings.checkpoint_every = 100ms;
    Command& run = schedule.run();
    Disk& disk = run.machine.disk;
    const std::string records = std::string(kResults) + "/records";
    // Tapes grow during slow syncs, so a bookmark finds bytes to sync. No manifest is being written then.
    disk.added_sync_time = 100ms;
    disk.syncs_to_fail = 1;
    disk.may_fail = [&](const Inode& inode) {
      const auto is_that_tape = [&](const auto& file) {
        return file.first.ends_with(".tape") && &*file.second == &inode;
      };
      return !schedule.ledger().outcome && disk.find(records + "/manifest.json.next") == nullptr &&
             std::ranges::any_of(disk.files_under(records), is_that_tape);
    };
    const bool has_failed = schedule.finish(run).status != "completed";
    const bool has_landed = disk.syncs_to_fail == 0;
    EXPECT_EQ(has_failed, has_landed);
    struck += has_landed ? 1 : 0;
    schedule.end_faults();
    Command& last = has_failed ? schedule.resume(&run.machine) : run;
    schedule.expect_completed(last);
    disk.shows_only_synced = true;
    Audit::check_results(run.machine, last.summary);
    disk.shows_only_synced = false;
  });
  struck.expect_at_least(4);
}

TEST(ResultsDisk, AResumeThatFindsItFullLeavesNoSummaryThatSaysRunning) {
  for_each_seed(12, [](uint64_t seed) {
    Schedule schedule(3, 3);
    schedule.guests.intervals = 400;
    Command& run = schedule.run();
    schedule.run_until([&] { return run.summary.saved_until_ns > 0; });
    ++run.interrupts;
    ASSERT_EQ(schedule.finish(run).status, "interrupted");
    Disk& disk = run.machine.disk;
    disk.capacity = disk.used_bytes() + (seed + 1) * Disk::kBlockBytes;
    EXPECT_TRUE(schedule.finish(schedule.resume(&run.machine)).reason.ends_with("No space left on device"));
    schedule.world.visit(run.machine, [] { EXPECT_NE(ResultsFolder(kResults).summary().value().status, "running"); });
  });
}

}  // namespace
}  // namespace simclock::schedules
