// Hosts that come back at addresses which the ledger lacks, and so cannot find each other until a command has.

#include <fmt/format.h>

#include "cluster/detached/host_change.h"
#include "cluster/detached/onlooker.h"
#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

void detach_long_run(Schedule& schedule) {
  schedule.guests.intervals = 400;
  schedule.guests.time_for_interval = 500ms;
  detach(schedule);
  await_saving(schedule, schedule.hosts.size());
}

void move(Schedule& schedule, const std::map<HostId, std::string>& names) {
  for (const auto& [host, name] : names) {
    schedule.world.cut_power(*schedule.hosts[host]);
    schedule.hosts[host]->name = name;
  }
  schedule.cluster_file = "key_file: key\nhosts:\n";
  for (HostId host = 0; host < schedule.hosts.size(); ++host) {
    schedule.cluster_file += fmt::format("  - {}:7400\n", schedule.hosts[host]->name);
    schedule.start_agent(host);
  }
}

// As an `attach` does that is ended at once.
void look_once(Schedule& schedule) {
  schedule.finish(schedule.start_command(nullptr, [](const Invocation& invocation) {
    const Onlooker onlooker(invocation.cluster_file, "", kRun);
    return Summary{};
  }));
}

TEST(NewAddresses, ArePassedOnByAnAdditionThatFindsNoCoordinator) {
  for_each_seed(4, [](uint64_t seed) {
    Schedule schedule(2, 2);
    detach_long_run(schedule);
    move(schedule, {{0, "host7"}});
    schedule.cluster_file = cluster_file_of({seed % 2 == 0 ? 7U : 0U, 1});
    schedule.run_for(1min);
    EXPECT_EQ(schedule.finish(add(schedule, 7)).reason, "");
    await_saving(schedule, 2);
  });
}

TEST(NewAddresses, ArePassedOnByACommandsFirstLook) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    detach_long_run(schedule);
    move(schedule, {{0, "a"}, {1, "b"}, {2, "c"}});
    schedule.run_for(5s);
    look_once(schedule);
    await_saving(schedule, 3);
  });
}

TEST(NewAddresses, ThatOnlyTheOthersKnowDoNotKeepAHostFromTakingOver) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(3, 3);
    detach_long_run(schedule);
    schedule.finish(schedule.start_command(nullptr, [](const Invocation& invocation) {
      Site site(invocation.cluster_file, "", 0, kRun);
      canvass_run(site, {.hints = {scenario::parse_host_address("c:7400")}});
      return Summary{};
    }));
    move(schedule, {{2, "c"}});
    const Instant shown = schedule.ledger().shown_until;
    EXPECT_TRUE(schedule.run_until([&] { return schedule.ledger().announceable_until > shown; }, 2min));
  });
}

TEST(NewAddresses, AHostThatCannotCallItselfLeavesTheTakeoverToAnother) {
  for_each_seed(4, [](uint64_t) {
    Schedule schedule(5, 5);
    detach_long_run(schedule);
    schedule.cut(*schedule.hosts[3], *schedule.hosts[3]);
    schedule.crash(4);
    const Instant shown = schedule.ledger().shown_until;
    EXPECT_TRUE(schedule.run_until([&] { return schedule.ledger().announceable_until > shown; }, 2min));
  });
}

}  // namespace
}  // namespace simclock::schedules
