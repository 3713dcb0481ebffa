// What a results folder remembers of hosts that no cluster file lists.

#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

TEST(Hints, OfAddedHostsOutlastAPowerCutOfTheDesk) {
  for_each_seed(6, [](uint64_t seed) {
    Schedule schedule(2, 2);
    schedule.guests.intervals = 60;
    schedule.guests.time_for_interval = 600ms;
    Machine& desk = seed % 2 == 0 ? detach(schedule).machine : schedule.run().machine;
    await_saving(schedule, 2);
    for (const HostId old : {0, 1}) {
      const HostId added = schedule.add_host();
      schedule.run_for(500ms);
      ASSERT_EQ(schedule.finish(add(schedule, added, &desk)).reason, "");
      ASSERT_EQ(schedule.finish(drain(schedule, old, &desk)).reason, "");
      schedule.wipe(old);
    }
    const Instant saved = schedule.ledger().announceable_until;
    schedule.world.cut_power(desk);
    schedule.heal();
    const Summary& collected = schedule.finish(schedule.start_command(&desk, [](Invocation invocation) {
      invocation.cluster_file.clear();
      return collect_run(invocation, "");
    }));
    EXPECT_GE(collected.saved_until_ns, to_ns(saved)) << collected.reason;
  });
}

}  // namespace
}  // namespace simclock::schedules
