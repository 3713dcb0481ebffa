// Slow lines and slow disks only cost time, and a disk that hangs is still found.

#include <fmt/format.h>

#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

constexpr uint64_t kKiB = 1 << 10;

void expect_undisturbed(Schedule& schedule, Command& run) {
  schedule.expect_saved_to_the_end(run);
  EXPECT_FALSE(run.has_said("left out")) << fmt::format("{}", fmt::join(run.summary.warnings, "\n"));
  for (const auto& recovery : run.summary.recoveries) {
    ADD_FAILURE() << recovery.cause;
  }
}

TEST(Slowness, OfTheCommandsUplinkMakesNoHostUnfit) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.has_large_file = true;
    schedule.world.network.buffer_bytes = 256 * kKiB;
    Command& run = schedule.begin_run();
    schedule.world.network.uplink_bytes[&run.machine] = 24 * kKiB;
    expect_undisturbed(schedule, run);
    EXPECT_GT(schedule.world.age(), 30s);
  });
}

// As when its packets are the ones that a full queue drops.
TEST(Slowness, OfAnUplinkThatCrowdsOneHostOutDoesNotMakeItUnfit) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.has_large_file = true;
    Command& run = schedule.begin_run();
    schedule.world.network.uplink_bytes[&run.machine] = 24 * kKiB;
    schedule.run_for(5s);
    schedule.world.network.cut_until[{&run.machine, schedule.hosts[2]}] = schedule.world.scheduler.now + 6s;
    expect_undisturbed(schedule, run);
  });
}

// The others have long joined by then.
TEST(Slowness, OfOneHostsLineAtTheStartCostsNoOtherHost) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.guests.has_large_file = true;
    schedule.guests.large_file_bytes = 4096 * kKiB;
    schedule.world.network.downlink_bytes[schedule.hosts[schedule.any_host()]] = 24 * kKiB;
    expect_undisturbed(schedule, schedule.begin_run());
    EXPECT_GT(schedule.world.age(), 2min);
  });
}

void send_to_slow_disks(Schedule& schedule, size_t buffer_bytes) {
  schedule.guests.has_large_file = true;
  schedule.guests.large_file_bytes = 6144 * kKiB;
  schedule.chance_of_a_trial = 0;
  schedule.world.network.buffer_bytes = buffer_bytes;
  for (Machine* host : schedule.hosts) {
    host->disk.bytes_written_a_second = 512 * kKiB;
  }
}

TEST(Slowness, OfDisksBehindLargeBuffersMakesNoHostUnfit) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(2, 2);
    send_to_slow_disks(schedule, 4096 * kKiB);
    expect_undisturbed(schedule, schedule.begin_run());
    EXPECT_GT(schedule.world.age(), 12s);
  });
}

TEST(Slowness, HidesNoDiskThatHangsWhileFilesCome) {
  for_each_seed(2, [](uint64_t seed) {
    Schedule schedule(3, 3);
    send_to_slow_disks(schedule, (seed % 2 == 0 ? 256 : 4096) * kKiB);
    Command& run = schedule.begin_run();
    schedule.run_for(4s);
    schedule.hosts[2]->disk.hangs_until = schedule.world.scheduler.now + 1h;
    schedule.expect_saved_to_the_end(run);
    EXPECT_TRUE(run.has_said("no answer in 3 s"));
    EXPECT_LT(schedule.world.age(), 30s);
  });
}

TEST(Slowness, OfCopyingACheckpointIsNoStallInSaving) {
  for_each_seed(3, [](uint64_t) {
    Schedule schedule(2, 2);
    schedule.guests.count = 2;
    schedule.guests.pack_bytes = 1024 * kKiB;
    schedule.guests.gate = records::start_of(10);
    schedule.chance_of_a_trial = 0;
    for (Machine* host : schedule.hosts) {
      schedule.world.network.downlink_bytes[host] = 6 * kKiB;
    }
    Command& run = schedule.begin_run();
    EXPECT_TRUE(schedule.run_until([&] { return run.summary.checkpoint_ns > 0; }));
    EXPECT_GT(schedule.world.age(), 150s);
    schedule.world.network.downlink_bytes.clear();
    schedule.guests.gate = kNever;
    expect_undisturbed(schedule, run);
  });
}

TEST(Slowness, OfFetchingASavedStateMakesNoHostUnfit) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(4, 4);
    schedule.audit.follows_hosts = false;
    schedule.chance_of_a_trial = 0;
    schedule.guests.repeat = true;
    schedule.guests.count = 2;
    schedule.guests.pack_bytes = 2048 * kKiB;
    schedule.settings.checkpoint_every = 1h;
    schedule.guests.gate = schedule.settings.stop_at = records::start_of(10);
    schedule.cluster_file = cluster_file_of({0, 1});
    Command& saving = schedule.start_command(nullptr, [&](Invocation invocation) {
      invocation.results = "/state";
      invocation.cluster_file = "/first.yaml";
      invocation.observer.on_progress = [](const ProgressLine&, const Summary&) {};
      schedule.world.machine().disk.put("/first.yaml", schedule.cluster_file);
      EXPECT_TRUE(start_run(invocation, "state", schedule.guests.scenario(), schedule.settings, 0).holds_state);
      schedule.guests.gate = schedule.settings.stop_at = kNever;
      return Summary{};
    });
    schedule.finish(saving);
    schedule.cluster_file = cluster_file_of({2, 3});
    for (const HostId host : {2, 3}) {
      schedule.world.network.downlink_bytes[schedule.hosts[host]] = 24 * kKiB;
    }
    const Duration before = schedule.world.age();
    Command& run = schedule.start_command(&saving.machine, [&](Invocation invocation) {
      invocation.warm_up = "/state";
      invocation.observer.on_progress = [](const ProgressLine&, const Summary&) {};
      const Summary summary = start_run(invocation, kRun, schedule.guests.scenario(), schedule.settings, 0);
      EXPECT_EQ(summary.status, "completed") << summary.reason;
      EXPECT_THAT(summary.warnings, testing::IsEmpty());
      EXPECT_EQ(summary.recoveries.size(), 0);
      return Summary{};
    });
    EXPECT_EQ(schedule.finish(run).reason, "");
    EXPECT_GT(schedule.world.age() - before, 70s);
  });
}

}  // namespace
}  // namespace simclock::schedules
