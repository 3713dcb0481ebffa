// A run's age costs nothing: what a takeover and `attach` read, how many files the hosts keep, and who counts.

#include <fcntl.h>
#include <fmt/format.h>

#include "base/file_descriptor.h"
#include "cluster/agent/rereading.h"
#include "cluster/detached/detaching.h"
#include "cluster/detached/freeing.h"
#include "cluster/detached/warden.h"
#include "cluster/store/parity.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

using testing::HasSubstr;

size_t logs_on(const Machine& host, std::string_view prefix = "") {
  return std::ranges::count_if(host.disk.files_under(Audit::run_folder() + "/records"),
                               [&](const auto& file) { return file.first.starts_with(prefix); });
}

void last_long(Schedule& schedule) {
  schedule.chance_of_a_trial = 0;
  schedule.guests.intervals = 400;
  schedule.guests.time_for_interval = 400ms;
}

void await_checkpoint(Schedule& schedule) {
  const CheckpointId before = schedule.ledger().checkpoint;
  ASSERT_TRUE(schedule.run_until([&] { return schedule.ledger().committed.checkpoint > before; }));
}

void replace_for_good(Schedule& schedule, HostId host, size_t members) {
  schedule.crash(host);
  schedule.wipe(host);
  await_saving(schedule, members - 1);
  const HostId added = schedule.add_host();
  schedule.start_agent(added);
  schedule.run_for(400ms);
  Hosts live;
  for (HostId each = host + 1; each < added; ++each) {
    live.insert(each);
  }
  schedule.cluster_file = cluster_file_of(live);
  const Summary& summary = schedule.finish(add(schedule, added));
  ASSERT_EQ(summary.status, "done") << summary.reason;
  await_saving(schedule, members);
}

Command& free_at(Schedule& schedule, Machine& desk) {
  desk.memory.put("/proc/sys/kernel/hostname", desk.name);
  Command& command = schedule.start_command(&desk, [](const Invocation& invocation) {
    return Summary{.status = "done", .reason = free_hosts(invocation, kRun)};
  });
  EXPECT_EQ(schedule.finish(command).status, "done") << command.summary.reason;
  schedule.run_for(1s);
  return command;
}

TEST(Age, ATakeoverReadsNothingThatItsCheckpointHasPassed) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(3, 3);
    last_long(schedule);
    schedule.guests.repeat = seed % 2 == 0;
    detach(schedule);
    schedule.run_for(10s);
    await_checkpoint(schedule);
    const uint32_t old_epoch = schedule.ledger().version.epoch.number;
    const std::vector<StoredFile> old_logs = schedule.ledger().logs_by_epoch.back().logs;
    const LogOffsets unread = schedule.audit.proposal().manifest.bookmark.value().unread_from.value();
    for (const StoredFile& log : old_logs) {
      EXPECT_GT(unread.at(log.name), log.length / 2) << log.name;
    }
    schedule.crash(2);
    await_saving(schedule, 2);
    // A deputy keeps a spare copy of each tape that it has read from its start.
    const auto spare = schedule.hosts[1]->disk.files_under(Audit::run_folder() + "/coordinator/records");
    EXPECT_FALSE(spare.empty());
    for (const auto& [name, file] : spare) {
      const auto tape = records::TapeId::from_file_name(name);
      EXPECT_TRUE(!tape || tape->epoch > old_epoch) << name;
    }
    schedule.guests.time_for_interval = 1ms;
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(Age, HostsThatAreReplacedAndNeverDrainedLeaveNoFilesAndNoSeats) {
  for_each_seed(3, [](uint64_t) {
    constexpr size_t kMembers = 4;
    Schedule schedule(kMembers, kMembers);
    last_long(schedule);
    schedule.guests.time_for_interval = 1s;
    detach(schedule);
    await_saving(schedule, kMembers);
    for (HostId host = 0; host < 12 && !has_failed(); ++host) {
      replace_for_good(schedule, host, kMembers);
    }
    schedule.run_for(3s);
    EXPECT_EQ(undrained_hosts(schedule.ledger().charter).size(), kMembers);
    EXPECT_GT(schedule.ledger().logs_on_hosts().size(), 30U);
    EXPECT_LT(schedule.ledger().logs().size(), 14U);
    for (const Machine* host : schedule.hosts) {
      EXPECT_LT(logs_on(*host), 14U) << host->name;
    }
    schedule.guests.time_for_interval = 1ms;
    schedule.expect_saved_to_the_end(attach(schedule));
  });
}

TEST(Age, ALostHostStopsCountingOnlyAfterLongAndNeverBelowThree) {
  for_each_seed(3, [](uint64_t) {
    Schedule schedule(4, 4);
    last_long(schedule);
    schedule.guests.gate = records::start_of(100);
    Command& run = schedule.run();
    const auto counted = [&] { return undrained_hosts(schedule.ledger().charter).size(); };
    schedule.crash(3);
    schedule.run_for(50s);
    EXPECT_EQ(counted(), 4U);
    schedule.run_for(20s);
    EXPECT_EQ(counted(), 3U);
    schedule.crash(2);
    schedule.run_for(70s);
    EXPECT_EQ(counted(), 3U);
    schedule.start_agent(2);
    schedule.start_agent(3);
    schedule.run_for(10s);
    EXPECT_EQ(schedule.ledger().members().size(), 4U);
    EXPECT_EQ(counted(), 4U);
    schedule.guests.gate = kNever;
    schedule.guests.time_for_interval = 1ms;
    schedule.expect_saved_to_the_end(run);
  });
}

TEST(Age, TheFolderRefillsAVolumeWhoseCopiesAreAllLost) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    last_long(schedule);
    schedule.guests.repeat = seed % 2 == 0;
    Command& run = schedule.run();
    for (HostId turn = 0; schedule.ledger().shelf.volumes.empty(); ++turn) {
      ASSERT_LT(turn, 20U);
      schedule.inflict(Fault::kWorkerDies, turn % 3);
      await_saving(schedule, 3);
      schedule.run_for(1s);
    }
    await_saving(schedule, 3);
    const StoredFile volume = schedule.ledger().shelf.volumes.front().file;
    schedule.crash(run);
    for (HostId host = 0; host < 3; ++host) {
      schedule.remove(host, volume.name);
    }
    schedule.guests.time_for_interval = 1ms;
    schedule.expect_saved_to_the_end(schedule.resume(&run.machine));
    schedule.expect_saved_to_the_end(schedule.collect());
    schedule.expect_no_repairs();
  });
}

// Nobody would ask for it again, so its logs would go uncounted.
TEST(Age, AVolumeThatIsMadeAgainDuringACheckDoesNotCountWithoutItsLogs) {
  for_each_seed(1, [](uint64_t) {
    Schedule schedule(2, 2);
    last_long(schedule);
    Command& run = schedule.run();
    for (HostId turn = 0; schedule.ledger().shelf.volumes.empty(); ++turn) {
      ASSERT_LT(turn, 20U);
      schedule.inflict(Fault::kWorkerDies, turn % 2);
      await_saving(schedule, 2);
      schedule.run_for(1s);
    }
    schedule.guests.time_for_interval = 1ms;
    schedule.expect_saved_to_the_end(run);
    const Ledger ledger = schedule.ledger();
    const Volume& volume = ledger.shelf.volumes.front();
    schedule.finish(schedule.start_command(schedule.hosts[1], [&](const Invocation&) {
      const std::filesystem::path folder = Audit::run_folder();
      std::filesystem::rename(folder / volume.file.name, folder / "aside");
      bool is_back = false;
      const auto put_back = [&] {
        std::exchange(is_back, true) ? void() : std::filesystem::rename(folder / "aside", folder / volume.file.name);
      };
      const CopyCheck request{.logs = ledger.logs_on_hosts(), .has_ended = true, .volumes = {volume.file}};
      const SoundCopies sound = check_copies(request, folder, put_back);
      EXPECT_TRUE(is_back);
      for (const StoredFile& log : ledger.logs_in(volume)) {
        EXPECT_TRUE(sound.names.contains(log.name) || !sound.names.contains(volume.file.name)) << log.name;
      }
      return Summary{};
    }));
  });
}

TEST(Age, HostsRemoveOnlyWhatTwoMachinesKeep) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(3, 3);
    last_long(schedule);
    schedule.guests.repeat = seed % 2 == 0;
    detach(schedule);
    schedule.run_for(3s);
    const std::string first = schedule.ledger().version.epoch.name();
    const auto first_logs = [&] {
      return logs_on(*schedule.hosts[0], first) + logs_on(*schedule.hosts[1], first) +
             logs_on(*schedule.hosts[2], first);
    };
    Machine& one = schedule.world.add_machine("one");
    Machine& other = schedule.world.add_machine("other");
    free_at(schedule, one);
    EXPECT_THAT(free_at(schedule, one).summary.reason, HasSubstr("still keep all"));
    EXPECT_EQ(schedule.ledger().shelf.freed_epoch, 0U);
    EXPECT_THAT(free_at(schedule, other).summary.reason, HasSubstr("no longer keep"));
    EXPECT_EQ(first_logs(), 0U);
    EXPECT_TRUE(schedule.ledger().recoveries.empty());

    EXPECT_THAT(schedule.finish(schedule.collect()).reason, HasSubstr("one:/"));
    EXPECT_THAT(schedule.finish(schedule.resume()).reason, HasSubstr("use a copy"));
    EXPECT_TRUE(schedule.ledger().custody.is_with_hosts());
    one.disk.lose_power();
    schedule.crash(2);
    await_saving(schedule, 2);
    schedule.guests.time_for_interval = 1ms;
    schedule.expect_saved_to_the_end(seed < 4 ? attach(schedule, &one) : schedule.resume(&one));
    schedule.expect_saved_to_the_end(schedule.collect(&other));
  });
}

TEST(Age, FreeNoticesThatAnArchiveHasLostWhatWasFreedEarlier) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    last_long(schedule);
    detach(schedule);
    schedule.run_for(3s);
    Machine& one = schedule.world.add_machine("one");
    Machine& other = schedule.world.add_machine("other");
    free_at(schedule, one);
    free_at(schedule, other);
    free_at(schedule, one);
    const uint32_t freed = schedule.ledger().shelf.freed_epoch;
    ASSERT_GT(freed, 0U);
    const std::string records = std::string(kResults) + "/records";
    const auto files = other.disk.files_under(records);
    const auto tape = std::ranges::find_if(files, [](const auto& file) { return file.first.ends_with(".tape"); });
    std::string bytes = tape->second->bytes;
    seed % 2 == 0 ? bytes.resize(bytes.size() / 2) : void(bytes[bytes.size() / 2] ^= 1);
    other.disk.put(records + '/' + tape->first, bytes);
    const Summary& refusal = schedule.finish(schedule.start_command(&other, [](const Invocation& invocation) {
      return Summary{.status = "done", .reason = free_hosts(invocation, kRun)};
    }));
    EXPECT_NE(refusal.status, "done");
    EXPECT_THAT(refusal.reason, HasSubstr("one:/"));
    schedule.run_for(3s);
    EXPECT_EQ(schedule.ledger().shelf.freed_epoch, freed);
  });
}

struct Archives {
  Machine& one;
  Machine& other;
};

Archives free_into_two(Schedule& schedule) {
  detach(schedule);
  schedule.run_for(3s);
  const Archives archives{schedule.world.add_machine("one"), schedule.world.add_machine("other")};
  free_at(schedule, archives.one);
  EXPECT_THAT(free_at(schedule, archives.other).summary.reason, HasSubstr("no longer keep"));
  return archives;
}

std::string in_results(const std::string& name) { return std::string(kResults) + '/' + name; }

Summary summary_on(const Machine& desk) {
  return from_json_text<Summary>(desk.disk.find(in_results("summary.json"))->bytes, "summary.json");
}

// Returns what they held, by their paths.
std::map<std::string, std::string> cut_tapes_short(Machine& desk) {
  std::map<std::string, std::string> tapes;
  for (const auto& [name, file] : desk.disk.files_under(in_results("records"))) {
    if (const std::string path = in_results("records/" + name); name.ends_with(".tape")) {
      tapes[path] = file->bytes;
      desk.disk.put(path, tapes[path].substr(0, 100));
    }
  }
  return tapes;
}

TEST(Age, AnArchiveServesAgainOnceItsDamagedFilesArePutBack) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(3, 3);
    last_long(schedule);
    schedule.guests.repeat = seed % 2 == 0;
    Machine& desk = free_into_two(schedule).one;
    ASSERT_EQ(schedule.finish(stop(schedule)).reason, "");
    const std::string manifest = in_results("records/manifest.json");
    const std::string promised = seed % 3 == 0 ? "" : desk.disk.find(manifest)->bytes;
    const int64_t saved = summary_on(desk).saved_until_ns;
    desk.disk.put(manifest, promised);
    const std::map<std::string, std::string> tapes = cut_tapes_short(desk);
    for (int tries = 0; tries < 2; ++tries) {
      Command& command = (tries == 0) == (seed < 3) ? schedule.collect(&desk) : schedule.resume(&desk);
      EXPECT_THAT(schedule.finish(command).reason, HasSubstr("use a copy"));
      EXPECT_EQ(desk.disk.find(manifest)->bytes, promised);
      EXPECT_EQ(summary_on(desk).saved_until_ns, saved);
    }
    for (const auto& [path, sound] : tapes) {
      desk.disk.put(path, sound);
    }
    EXPECT_GE(schedule.finish(schedule.collect(&desk)).saved_until_ns, saved);
    schedule.guests.time_for_interval = 1ms;
    schedule.expect_saved_to_the_end(schedule.resume(&desk));
  });
}

TEST(Age, CollectWritesNothingOffThatASilentHostMayHave) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(2, 2);
    schedule.chance_of_a_trial = 0;
    schedule.guests.repeat = seed % 2 == 0;
    Command& run = schedule.run();
    schedule.expect_saved_to_the_end(run);
    Machine& desk = run.machine;
    const std::string manifest = desk.disk.find(in_results("records/manifest.json"))->bytes;
    cut_tapes_short(desk);
    schedule.kill_agent(1);
    schedule.remove(0, "records/");
    schedule.remove(0, "parity/");
    EXPECT_THAT(schedule.finish(schedule.collect(&desk)).reason, HasSubstr("could not be used"));
    EXPECT_EQ(desk.disk.find(in_results("records/manifest.json"))->bytes, manifest);
    EXPECT_EQ(summary_on(desk).saved_until_ns, run.summary.saved_until_ns);
    schedule.start_agent(1);
    schedule.run_for(1s);
    schedule.expect_completed(schedule.collect(&desk));
  });
}

TEST(Age, OneFolderIsOneArchiveFromWhereverItIsSeen) {
  for_each_seed(2, [](uint64_t seed) {
    Schedule schedule(3, 3);
    last_long(schedule);
    detach(schedule);
    schedule.run_for(3s);
    Machine& server = schedule.world.add_machine("server");
    Machine& client = schedule.world.add_machine("client");
    free_at(schedule, server);
    client.disk.restore(server.disk.back_up());
    EXPECT_THAT(free_at(schedule, client).summary.reason, HasSubstr("the same folder as server's"));
    EXPECT_EQ(schedule.ledger().shelf.freed_epoch, 0U);
    schedule.finish(schedule.start_command(&client, [](const Invocation& invocation) {
      std::filesystem::remove(invocation.results / "records/archive-id");
      return Summary{.status = "done"};
    }));
    // Only the server can show that the file is not gone from its own folder too.
    EXPECT_THAT(free_at(schedule, client).summary.reason, HasSubstr("the same folder as server's"));
    EXPECT_EQ(schedule.ledger().shelf.freed_epoch, 0U);
    const bool is_shared = seed % 2 == 1;
    if (is_shared) {
      server.disk.restore(client.disk.back_up());
    }
    free_at(schedule, server);
    free_at(schedule, client);
    EXPECT_EQ(schedule.ledger().shelf.freed_epoch == 0, is_shared);
  });
}

TEST(Age, ANewRunIsGatheredInEachArchiveOfTheOldOne) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    last_long(schedule);
    schedule.guests.repeat = seed % 2 == 0;
    const Archives archives = free_into_two(schedule);
    ASSERT_EQ(schedule.finish(stop(schedule)).reason, "");
    schedule.finish(schedule.collect(&archives.one));
    // One that does not repeat needs all of its checkpoint.
    for (const HostId host : schedule.guests.repeat ? Hosts{1, 2} : Hosts{}) {
      schedule.crash(host);
      schedule.wipe(host);
      schedule.start_agent(host);
    }
    schedule.run_for(1s);
    schedule.audit.follows_hosts = false;
    schedule.audit.may_fork = true;
    Command& resume = schedule.start_command(
        &archives.one, [](const Invocation& invocation) { return resume_run(invocation, {.as_new_run = true}); });
    const int64_t before = to_ns(schedule.ledger().saved_until);
    ASSERT_TRUE(schedule.run_until([&] { return resume.summary.saved_until_ns > before; }));
    ++resume.interrupts;
    const Summary& last = schedule.finish(resume);
    ASSERT_NE(last.run, kRun);
    ASSERT_GT(schedule.ledger().shelf.freed_epoch, 0U);
    EXPECT_THAT(schedule.finish(schedule.collect(&archives.one)).reason, HasSubstr("holds another run"));
    schedule.guests.time_for_interval = 1ms;
    Command& command = schedule.start_command(&archives.other, [&](const Invocation& invocation) {
      return seed < 2 ? collect_run(invocation, last.run) : resume_run(invocation, {.run = last.run});
    });
    EXPECT_GE(schedule.finish(command).saved_until_ns, last.saved_until_ns) << command.summary.reason;
    EXPECT_EQ(summary_on(archives.other).run, last.run);
  });
}

// Returns the new run's id, once it has saved more than `beyond_ns`.
std::string go_on_as_new_run(Schedule& schedule, Machine& desk, int64_t beyond_ns) {
  schedule.audit.follows_hosts = false;
  schedule.audit.may_fork = true;
  Command& resume = schedule.start_command(
      &desk, [](const Invocation& invocation) { return resume_run(invocation, {.as_new_run = true}); });
  EXPECT_TRUE(schedule.run_until([&] { return resume.summary.saved_until_ns > beyond_ns; })) << resume.summary.reason;
  ++resume.interrupts;
  return schedule.finish(resume).run;
}

const Summary& collect_as(Schedule& schedule, Machine& desk, const std::string& run) {
  return schedule.finish(
      schedule.start_command(&desk, [&](const Invocation& invocation) { return collect_run(invocation, run); }));
}

TEST(Age, ANewRunIsGatheredInACopyOfAnArchiveThatHasNoId) {
  for_each_seed(2, [](uint64_t seed) {
    Schedule schedule(3, 3);
    last_long(schedule);
    schedule.guests.repeat = seed % 2 == 0;
    const Archives archives = free_into_two(schedule);
    ASSERT_EQ(schedule.finish(stop(schedule)).reason, "");
    schedule.finish(schedule.start_command(&archives.other, [](const Invocation& invocation) {
      std::filesystem::remove(invocation.results / "records/archive-id");
      return Summary{.status = "done"};
    }));
    const int64_t before = to_ns(schedule.ledger().saved_until);
    const Summary& collected = collect_as(schedule, archives.other, go_on_as_new_run(schedule, archives.one, before));
    EXPECT_GT(collected.saved_until_ns, before) << collected.reason;
  });
}

TEST(Age, AnArchiveThatIsAheadOfANewRunServesItAndKeepsTheOldResultsApart) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    last_long(schedule);
    schedule.guests.repeat = seed % 2 == 1;
    const Archives archives = free_into_two(schedule);
    schedule.finish(schedule.collect(&archives.one));
    const std::array snapshots{schedule.hosts[0]->disk.back_up(), schedule.hosts[1]->disk.back_up(),
                               schedule.hosts[2]->disk.back_up()};
    // So that the archive has an epoch which the restored hosts never had.
    if (schedule.guests.repeat) {
      schedule.crash(2);
      schedule.start_agent(2);
    }
    schedule.run_for(5s);
    const int64_t ahead = schedule.finish(schedule.collect(&archives.other)).saved_until_ns;
    std::map<std::string, std::string> old_results;
    for (const std::string folder : {"records", "guests"}) {
      for (const auto& [name, file] : archives.other.disk.files_under(in_results(folder))) {
        old_results[fmt::format("{}/{}", folder, name)] = file->bytes;
      }
    }
    ASSERT_FALSE(old_results.empty());
    schedule.audit.follows_hosts = false;
    schedule.audit.may_fork = true;
    for (const HostId host : {0, 1, 2}) {
      schedule.roll_back(host, snapshots[host]);
    }
    for (const HostId host : {0, 1, 2}) {
      schedule.start_agent(host);
    }
    schedule.run_for(500ms);
    ASSERT_EQ(schedule.finish(stop(schedule)).reason, "");
    const std::string run = go_on_as_new_run(schedule, archives.one, ahead);
    const Summary& collected = collect_as(schedule, archives.other, run);
    const Summary& expected = collect_as(schedule, archives.one, run);
    EXPECT_EQ(collected.status, "interrupted") << collected.reason;
    EXPECT_EQ(collected.saved_until_ns, expected.saved_until_ns);
    EXPECT_EQ(collected.digest, expected.digest);
    for (const auto& [name, bytes] : old_results) {
      const Disk::File kept = archives.other.disk.find_synced(in_results(fmt::format("run-{}/{}", kRun, name)));
      EXPECT_TRUE(kept && kept->synced_bytes == bytes) << name;
    }
    EXPECT_THAT(collect_as(schedule, archives.other, kRun).reason, HasSubstr("holds another run"));
  });
}

TEST(Age, ANewRunBeginsInAnArchiveThatHasWhatALostHostRecordedAlone) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(2, 2);
    last_long(schedule);
    schedule.guests.repeat = false;
    const Archives archives = free_into_two(schedule);
    schedule.crash(1);
    schedule.run_until([&] { return schedule.ledger().shown_until > schedule.ledger().saved_until + 1s; });
    const Summary alone = schedule.finish(schedule.collect(&archives.one));
    ASSERT_GT(alone.virtual_seconds, in_seconds(Duration(alone.saved_until_ns)));
    const std::string output = archives.one.disk.find(in_results("guests/toy0/stdout"))->bytes;
    schedule.crash(0);
    schedule.wipe(0);
    schedule.heal();
    schedule.audit.follows_hosts = false;
    schedule.audit.may_fork = true;
    schedule.guests.time_for_interval = 1ms;
    Command& resume = schedule.start_command(
        &archives.one, [](const Invocation& invocation) { return resume_run(invocation, {.as_new_run = true}); });
    schedule.expect_saved_to_the_end(resume);
    EXPECT_TRUE(resume.has_said("that run's results are now in"));
    EXPECT_EQ(std::ranges::count_if(archives.one.disk.files_under(kResults),
                                    [&](const auto& file) {
                                      return file.first.starts_with("run-") &&
                                             file.first.ends_with("guests/toy0/stdout") && file.second->bytes == output;
                                    }),
              1);
  });
}

TEST(Age, AnEndedRunIsNotLeftToItsHostsForHavingItsCopiesMade) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    last_long(schedule);
    Machine& desk = free_into_two(schedule).one;
    schedule.guests.time_for_interval = 1ms;
    schedule.expect_saved_to_the_end(attach(schedule, &desk));
    schedule.expect_saved_to_the_end(schedule.start_command(&desk, [](const Invocation& invocation) {
      return detach_run(invocation, [](const Invocation& given) { return resume_run(given, {}); });
    }));
  });
}

// How many running hosts have each of the guests' final files, at the least.
size_t copies_of_final_files(Schedule& schedule) {
  size_t least = SIZE_MAX;
  for (const StoredFile& file : schedule.ledger().outcome.value().files) {
    size_t copies = 0;
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      const Disk::File copy = schedule.hosts[host]->disk.find_synced(Audit::run_folder() + '/' + file.name);
      copies += schedule.agents[host]->is_alive && copy && hash64(as_view(copy->synced_bytes)) == file.checksum ? 1 : 0;
    }
    least = std::min(least, copies);
  }
  return least;
}

TEST(Age, AResumeInAnArchiveMakesTheCopiesOfAnEndedRunAgain) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    last_long(schedule);
    schedule.guests.repeat = seed % 2 == 0;
    Machine& desk = free_into_two(schedule).one;
    schedule.guests.time_for_interval = 1ms;
    schedule.expect_saved_to_the_end(attach(schedule, &desk));
    const uint64_t intervals_run = schedule.guests.intervals_run;
    const HostId host = *schedule.audit.holders_of(schedule.ledger().outcome.value().files.at(0)).begin();
    schedule.crash(host);
    schedule.wipe(host);
    schedule.start_agent(host);
    schedule.run_for(1s);
    ASSERT_LT(copies_of_final_files(schedule), schedule.ledger().wanted_copies);
    Command& resume = schedule.resume(&desk);
    schedule.expect_saved_to_the_end(resume);
    EXPECT_EQ(copies_of_final_files(schedule), schedule.ledger().wanted_copies);
    EXPECT_EQ(schedule.guests.intervals_run, intervals_run);
    EXPECT_FALSE(desk.disk.find(in_results(".copying")));
  });
}

TEST(Age, CollectCountsNoCopyOnASilentHostOfARunAtRest) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(3, 3);
    schedule.settings.copies = 2;
    last_long(schedule);
    Command& run = schedule.run();
    await_saving(schedule, 3);
    if (seed % 2 == 0) {
      schedule.guests.time_for_interval = 1ms;
    } else {
      ++run.interrupts;
    }
    ASSERT_EQ(schedule.finish(run).copies, 2U);
    HostId keeper = 0;
    while (logs_on(*schedule.hosts[keeper], schedule.ledger().logs().back().name.substr(sizeof "records")) == 0) {
      ++keeper;
    }
    schedule.crash(keeper);
    Command& without = schedule.collect(&run.machine);
    EXPECT_EQ(schedule.finish(without).copies, 1U);
    EXPECT_TRUE(without.has_said(host_name(keeper) + ", which could not be asked"));
    schedule.start_agent(keeper);
    schedule.run_for(1s);
    Command& with = schedule.collect(&run.machine);
    EXPECT_EQ(schedule.finish(with).copies, 2U);
    EXPECT_FALSE(with.has_said("could not be asked"));
    schedule.expect_no_repairs();
  });
}

TEST(Age, CollectCountsACopyOfARunAtRestOnlyOnceItIsSynced) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(2, 2);
    last_long(schedule);
    Command& run = schedule.run();
    await_saving(schedule, 2);
    if (seed % 2 == 0) {
      schedule.guests.time_for_interval = 1ms;
    } else {
      ++run.interrupts;
    }
    ASSERT_EQ(schedule.finish(run).copies, 2U);
    // As a `resume` leaves it that is killed while it makes the copy.
    const StoredFile log = schedule.ledger().logs().front();
    const std::string path = Audit::run_folder() + '/' + log.name;
    const std::string bytes = schedule.hosts[1]->disk.find(path)->bytes;
    schedule.remove(1, log.name);
    schedule.finish(schedule.start_command(schedule.hosts[1], [&](const Invocation&) {
      sync_path(std::filesystem::path(path).parent_path());
      FileDescriptor::open(path, O_WRONLY | O_CREAT).write_all(as_view(bytes));
      return Summary{.status = "done"};
    }));
    ASSERT_FALSE(Audit::holds(*schedule.hosts[1], log));
    EXPECT_EQ(schedule.finish(schedule.collect()).copies, 2U);
    EXPECT_TRUE(Audit::holds(*schedule.hosts[1], log));
  });
}

TEST(Age, CollectNamesTheMembersThatItsClusterFileLeavesOut) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(3, 3);
    schedule.expect_completed(schedule.run());
    schedule.remove(0, "records/");
    schedule.cluster_file = cluster_file_of({0});
    EXPECT_THAT(schedule.finish(schedule.collect()).reason,
                HasSubstr("(host2:7400): the cluster file does not list it"));
  });
}

TEST(Age, CollectCallsTheHostsThatAResumeElsewhereHasBrought) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(2, 2);
    Command& run = schedule.run();
    ++run.interrupts;
    ASSERT_FALSE(schedule.finish(run).ended);
    schedule.cluster_file = cluster_file_of({0, 1, schedule.add_host()});
    schedule.expect_saved_to_the_end(schedule.resume());
    schedule.cluster_file = cluster_file_of({0, 1});
    // Only a call to the host can put that right.
    const std::string parity = parity_name(kSetupFile);
    schedule.remove(2, parity);
    ASSERT_FALSE(schedule.hosts[2]->disk.find(Audit::run_folder() + '/' + parity));
    schedule.expect_saved_to_the_end(schedule.collect(&run.machine));
    EXPECT_TRUE(schedule.hosts[2]->disk.find(Audit::run_folder() + '/' + parity));
  });
}

TEST(Age, CollectRenewsTheParityOfAnEndedRun) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(1 + seed % 2, 1 + seed % 2);
    schedule.expect_completed(schedule.run());
    schedule.remove(0, "parity/");
    schedule.expect_completed(schedule.collect());
    const Disk& disk = schedule.hosts[0]->disk;
    for (const StoredFile& file : schedule.ledger().results()) {
      EXPECT_TRUE(disk.find_synced(Audit::run_folder() + '/' + parity_name(file.name))) << file.name;
    }
  });
}

TEST(Age, TheFilesOfAnEndedRunAreCopiedAgainAsItsHostsAreLost) {
  for_each_seed(8, [](uint64_t seed) {
    Schedule schedule(5, 5);
    schedule.guests.repeat = seed % 4 < 2;
    if (seed % 2 == 0) {
      schedule.expect_saved_to_the_end(schedule.run());
    } else {
      detach(schedule);
      schedule.expect_saved_to_the_end(attach(schedule));
    }
    const Duration between_looks = Warden::kTimeoutsBetweenLooks * schedule.ledger().charter.settings.host_timeout;
    const uint64_t intervals_run = schedule.guests.intervals_run;
    const Version ended = schedule.ledger().version;
    schedule.crash(0);
    schedule.run_for(between_looks / 2);
    schedule.start_agent(0);
    schedule.run_for(3 * between_looks);
    EXPECT_EQ(schedule.ledger().version, ended) << "a reboot has disturbed the run";
    for (int losses = 0; losses < 2; ++losses) {
      HostId host = 0;
      while (!schedule.agents[host]->is_alive ||
             schedule.hosts[host]->disk.files_under(Audit::run_folder() + "/files").empty()) {
        ++host;
      }
      schedule.crash(host);
      schedule.wipe(host);
      ASSERT_LT(copies_of_final_files(schedule), schedule.ledger().wanted_copies);
      schedule.run_for(3 * between_looks + 30s);
      EXPECT_GE(copies_of_final_files(schedule), schedule.ledger().wanted_copies);
      EXPECT_FALSE(Audit::vote_of(*schedule.hosts.back()).ledger().custody.is_with_hosts());
    }
    EXPECT_EQ(schedule.guests.intervals_run, intervals_run);
    schedule.expect_saved_to_the_end(schedule.collect());
  });
}

}  // namespace
}  // namespace simclock::schedules
