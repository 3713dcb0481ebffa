// Agents keep the guests' files of an ended run sound, with no command and no coordinator.

#include "cluster/detached/mender.h"
#include "cluster/store/setup.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

using Contents = std::map<std::string, std::string>;

Contents final_files_on(const Schedule& schedule, HostId host) {
  Contents contents;
  for (const auto& [name, file] : schedule.hosts[host]->disk.files_under(Audit::run_folder() + "/files")) {
    contents[name] = file->synced_bytes;
  }
  return contents;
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
    ASSERT_TRUE(schedule.run_until(is_fetching, Mender::kRestAtFirst + 1min));
    for (Machine* other : schedule.hosts) {
      other != schedule.hosts[keeper] ? schedule.cut(*other, *schedule.hosts[keeper], 3s) : void();
    }
    schedule.finish(schedule.collect());
    schedule.run_for(1min);
    EXPECT_EQ(final_files_on(schedule, keeper), sound);
  });
}

TEST(Mending, ALostCopyOfAFinalFileIsMadeAgainOnJustOneHost) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(4, 4);
    schedule.settings.copies = 2;
    schedule.expect_saved_to_the_end(schedule.run());
    const auto all_copies = [&] {
      std::multiset<Contents::value_type> copies;
      for (HostId host = 0; host < schedule.hosts.size(); ++host) {
        std::ranges::copy(final_files_on(schedule, host), std::inserter(copies, copies.end()));
      }
      return copies;
    };
    const auto before = all_copies();
    const HostId keeper = first_keeper(schedule);
    if (seed % 2 == 0) {
      make_it_a_run_of_another_build(schedule);
      schedule.crash(keeper);
      schedule.wipe(keeper);
    } else {
      schedule.remove(keeper, "files/");
    }
    ASSERT_LT(all_copies().size(), before.size());
    schedule.run_for(Mender::kRestAtFirst + 1min);
    EXPECT_EQ(all_copies(), before);
  });
}

}  // namespace
}  // namespace simclock::schedules
