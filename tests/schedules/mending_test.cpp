// Agents keep what an ended run has left sound, with no coordinator.

#include "cluster/coordinator/driving/site.h"
#include "cluster/detached/mender.h"
#include "cluster/store/setup.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

using Contents = std::map<std::string, std::string>;

Contents files_on(const Schedule& schedule, HostId host, const std::string& folder) {
  Contents contents;
  for (const auto& [name, file] : schedule.hosts[host]->disk.files_under(Audit::run_folder() + '/' + folder)) {
    contents[name] = file->synced_bytes;
  }
  return contents;
}

Contents final_files_on(const Schedule& schedule, HostId host) { return files_on(schedule, host, "files"); }

std::multiset<Contents::value_type> all_copies(const Schedule& schedule, const std::string& folder) {
  std::multiset<Contents::value_type> copies;
  for (HostId host = 0; host < schedule.hosts.size(); ++host) {
    std::ranges::copy(files_on(schedule, host, folder), std::inserter(copies, copies.end()));
  }
  return copies;
}

HostId first_keeper(const Schedule& schedule) {
  HostId host = 0;
  while (final_files_on(schedule, host).empty()) {
    ++host;
  }
  return host;
}

// As if the agents had been upgraded since.
void make_it_a_run_of_another_build(Schedule& schedule) {
  for (const Machine* host : schedule.hosts) {
    const Disk::File file = host->disk.find_synced(Audit::run_folder() + '/' + kSetupFile);
    cluster::Setup setup = decode_setup(file->bytes).value_or(cluster::Setup{});
    ++setup.build;
    file->synced_bytes = file->bytes = encode_setup(setup);
  }
}

TEST(Mending, ADamagedFinalFileIsFetchedAgain) {
  for_each_seed(2, [](uint64_t seed) {
    Schedule schedule(3, 3);
    schedule.expect_saved_to_the_end(schedule.run());
    seed % 2 == 0 ? make_it_a_run_of_another_build(schedule) : void();
    const HostId keeper = first_keeper(schedule);
    const Contents sound = final_files_on(schedule, keeper);
    const Version ended = schedule.ledger().version;
    schedule.remove(keeper, "parity/");
    schedule.rot(keeper, "files/");
    ASSERT_NE(final_files_on(schedule, keeper), sound);
    schedule.run_for(Mender::kRestAtFirst + 1min);
    EXPECT_EQ(final_files_on(schedule, keeper), sound);
    EXPECT_EQ(schedule.ledger().version, ended);
  });
}

TEST(Mending, ASurveyOfTheHostDoesNotSpoilAFetch) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.settings.host_timeout = 10s;
    schedule.expect_saved_to_the_end(schedule.run());
    const HostId keeper = first_keeper(schedule);
    const Contents sound = final_files_on(schedule, keeper);
    schedule.remove(keeper, "parity/");
    schedule.rot(keeper, "files/");
    const auto is_fetching = [&] { return final_files_on(schedule, keeper).size() > sound.size(); };
    for (const WallTime limit = schedule.world.scheduler.now + Mender::kRestAtFirst + 1min; !is_fetching();) {
      ASSERT_LT(schedule.world.scheduler.now, limit);
      schedule.world.scheduler.wait(&schedule.hosts[keeper]->disk.writes, schedule.world.scheduler.now + 1min);
    }
    for (Machine* other : schedule.hosts) {
      other != schedule.hosts[keeper] ? schedule.cut(*other, *schedule.hosts[keeper], 3s) : void();
    }
    schedule.finish(schedule.start_command(nullptr, [](const Invocation& invocation) {
      Site(invocation.cluster_file, invocation.results, 0, kRun).survey_run();
      return Summary{};
    }));
    schedule.run_for(1min);
    EXPECT_EQ(final_files_on(schedule, keeper), sound);
  });
}

TEST(Mending, ALostCopyOfAFinalFileIsMadeAgainOnJustOneHost) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(4, 4);
    schedule.settings.copies = 2;
    schedule.expect_saved_to_the_end(schedule.run());
    const auto before = all_copies(schedule, "files");
    const HostId keeper = first_keeper(schedule);
    if (seed % 2 == 0) {
      make_it_a_run_of_another_build(schedule);
      schedule.crash(keeper);
      schedule.wipe(keeper);
    } else {
      schedule.remove(keeper, "files/");
    }
    ASSERT_LT(all_copies(schedule, "files").size(), before.size());
    schedule.run_for(Mender::kRestAtFirst + 1min);
    EXPECT_EQ(all_copies(schedule, "files"), before);
  });
}

TEST(Mending, LogsAndTheSetupAreFetchedAgain) {
  for_each_seed(8, [](uint64_t seed) {
    Schedule schedule(2, 2);
    schedule.expect_saved_to_the_end(schedule.run());
    make_it_a_run_of_another_build(schedule);
    const auto setup = [&] {
      return schedule.hosts[1]->disk.find_synced(Audit::run_folder() + "/setup")->synced_bytes;
    };
    const Contents logs = files_on(schedule, 1, "records");
    const std::string sound_setup = setup();
    schedule.remove(1, "parity/");
    schedule.rot(1, kSetupFile);
    schedule.remove(1, "records/");
    if (seed % 2 == 0) {
      schedule.run_for(Mender::kRestAtFirst + 1min);
    } else {
      EXPECT_EQ(schedule.finish(schedule.collect()).copies, 2U);
    }
    EXPECT_EQ(files_on(schedule, 1, "records"), logs);
    EXPECT_EQ(setup(), sound_setup);
  });
}

TEST(Mending, AnotherHostMakesTheCopyIfOneHasNoRoom) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(4, 4);
    schedule.settings.copies = 2;
    schedule.expect_saved_to_the_end(schedule.run());
    const auto before = all_copies(schedule, "files");
    const HostId keeper = first_keeper(schedule);
    schedule.remove(keeper, "files/");
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      host != keeper ? schedule.leave_free(host, kDiskReserve / 2) : void();
    }
    seed % 2 == 0 ? schedule.run_for(Mender::kRestAtFirst + 1min) : void(schedule.finish(schedule.collect()));
    EXPECT_EQ(all_copies(schedule, "files"), before);
  });
}

TEST(Mending, ASourceThatHangsIsWaitedForOnlyOnce) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(2, 2);
    schedule.expect_saved_to_the_end(schedule.run());
    ASSERT_GE(final_files_on(schedule, 1).size() + files_on(schedule, 1, "records").size(), 4U);
    schedule.remove(1, "files/");
    schedule.remove(1, "records/");
    Command& collect = schedule.collect();
    while (files_on(schedule, 1, "records").empty()) {
      ASSERT_TRUE(collect.is_alive());
      schedule.world.scheduler.wait(&schedule.hosts[1]->disk.writes, schedule.world.scheduler.now + 1s);
    }
    schedule.pause(*schedule.agents[0], 1h);
    EXPECT_TRUE(schedule.run_until([&] { return !collect.is_alive(); }, 12s));
    EXPECT_EQ(collect.summary.copies, 1U);
  });
}

TEST(Mending, AFileThatTheDiskRefusesDoesNotHoldUpTheOthers) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(2, 2);
    schedule.expect_saved_to_the_end(schedule.run());
    Contents sound = final_files_on(schedule, 1);
    const std::string first = schedule.ledger().outcome.value().files.at(0).name;
    schedule.remove(1, "files/");
    schedule.hosts[1]->disk.put(Audit::run_folder() + '/' + first + "/in-the-way", "");
    schedule.run_for(Mender::kRestAtFirst + 1min);
    ASSERT_EQ(sound.erase(first.substr(sizeof "files")), 1U);
    ASSERT_FALSE(sound.empty());
    EXPECT_THAT(final_files_on(schedule, 1), testing::IsSupersetOf(sound));
  });
}

TEST(Mending, ASpareCopyGoesOnlyOnceOthersHaveProvedTheirs) {
  for_each_seed(8, [](uint64_t seed) {
    Schedule schedule(4, 4);
    schedule.settings.copies = 2;
    schedule.expect_saved_to_the_end(schedule.run());
    make_it_a_run_of_another_build(schedule);
    const auto before = all_copies(schedule, "files");
    const HostId keeper = first_keeper(schedule);
    schedule.crash(keeper);
    schedule.run_for(Mender::kRestAtFirst + 1min);
    ASSERT_GT(all_copies(schedule, "files").size(), before.size());
    // Its copies look whole, and it cannot mend them.
    if (seed % 2 == 0) {
      schedule.remove(keeper, "parity/");
      schedule.rot(keeper, "files/");
      schedule.leave_free(keeper, kDiskReserve / 2);
    }
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      host != keeper ? schedule.kill_agent(host) : void();
      schedule.start_agent(host);
    }
    schedule.run_for(Mender::kRestAtFirst + 1min);
    auto after = all_copies(schedule, "files");
    std::erase_if(after, [&](const auto& copy) { return !before.contains(copy); });
    EXPECT_EQ(after, before);
  });
}

}  // namespace
}  // namespace simclock::schedules
