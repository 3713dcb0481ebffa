// Guests that move while the others stay in their workers; and what may happen meanwhile.

#include "schedules/operating.h"

namespace simclock::schedules {
namespace {

Command& run_large_guests(Schedule& schedule) {
  schedule.guests.count = 12;
  schedule.guests.intervals = 40;
  schedule.guests.time_for_interval = 300ms;
  schedule.guests.image_bytes = 10 << 20;
  schedule.settings.placement = engine::Placement::kSpread;
  Command& run = schedule.run();
  schedule.run_until([&] { return schedule.ledger().checkpoint.at > kStart && !run.summary.run.empty(); });
  schedule.run_up_to(1s);
  return run;
}

HostId last_runner(const Schedule& schedule) {
  HostId host = schedule.hosts.size() - 1;
  while (!schedule.has_workers(host)) {
    --host;
  }
  return host;
}

TEST(Moves, RepeatNothingAndKeepTheGuestsThatStay) {
  for_each_seed(12, [](uint64_t) {
    Schedule schedule(4, 5);
    schedule.settings.host_timeout = RunSettings{}.host_timeout;
    Command& run = run_large_guests(schedule);
    const HostId host = last_runner(schedule);
    EXPECT_EQ(schedule.finish(drain(schedule, host)).reason, "");
    EXPECT_FALSE(schedule.has_workers(host));
    schedule.expect_saved_to_the_end(run);
    EXPECT_TRUE(run.summary.recoveries.empty());
    EXPECT_EQ(schedule.guests.intervals_run, schedule.guests.count * schedule.guests.intervals);
    EXPECT_GT(schedule.guests.guests_kept, 0U);
  });
}

TEST(Moves, LetTheClockRunWhileStateIsCopiedAhead) {
  Tally copies;
  for_each_seed(8, [&](uint64_t) {
    Schedule schedule(4, 5);
    schedule.settings.host_timeout = RunSettings{}.host_timeout;
    Command& run = run_large_guests(schedule);
    std::optional<std::pair<Epoch, uint64_t>> slow_copy;
    uint64_t intervals_before = 0;
    schedule.on_order = [&](const Order& order) {
      const auto* obtain = std::get_if<Obtain>(&order.body);
      if (obtain != nullptr && obtain->purpose == Obtain::Purpose::kAhead && !slow_copy) {
        slow_copy = {order.epoch, obtain->id};
        intervals_before = schedule.guests.intervals_run;
        copies += 1;
      } else if (std::holds_alternative<Prepare>(order.body) && slow_copy) {
        EXPECT_GE(schedule.guests.intervals_run, intervals_before + 3 * schedule.guests.count);
      }
    };
    schedule.delay_of = [&](const Notice& notice) -> Duration {
      const auto* answer = std::get_if<Obtained>(&notice.body);
      return answer != nullptr && slow_copy == std::pair(notice.epoch, answer->id) ? 2s : 0s;
    };
    EXPECT_EQ(schedule.finish(drain(schedule, last_runner(schedule))).reason, "");
    schedule.expect_saved_to_the_end(run);
  });
  copies.expect_at_least(4);
}

TEST(Moves, AreMadeEvenIfEachCopyOutlastsTheGapBetweenCheckpoints) {
  Tally copies;
  for_each_seed(4, [&](uint64_t) {
    Schedule schedule(5, 5);
    schedule.settings.host_timeout = RunSettings{}.host_timeout;
    schedule.settings.checkpoint_every = 100ms;
    Command& run = run_large_guests(schedule);
    std::set<std::pair<Epoch, uint64_t>> shipments;
    schedule.on_order = [&](const Order& order) {
      const auto* obtain = std::get_if<Obtain>(&order.body);
      if (obtain != nullptr && obtain->purpose == Obtain::Purpose::kAhead) {
        shipments.emplace(order.epoch, obtain->id);
      }
    };
    schedule.delay_of = [&](const Notice& notice) -> Duration {
      const auto* answer = std::get_if<Obtained>(&notice.body);
      return answer != nullptr && shipments.contains({notice.epoch, answer->id}) ? 500ms : 0ms;
    };
    EXPECT_EQ(schedule.finish(drain(schedule, last_runner(schedule))).reason, "");
    // The first copy, and one for each further checkpoint that a move may take.
    EXPECT_LE(shipments.size(), 5U);
    copies += shipments.empty() ? 0 : 1;
    schedule.expect_saved_to_the_end(run);
  });
  copies.expect_at_least(2);
}

TEST(Moves, SurviveAnyFaultAtAnyStep) {
  Tally kept;
  for_each_seed(24, [&](uint64_t seed) {
    Schedule schedule(4, 6);
    Command& run = run_large_guests(schedule);
    drain(schedule, last_runner(schedule));
    seed % 4 == 0   ? schedule.run_until_next<EndHold>()
    : seed % 4 == 1 ? schedule.run_until_next<Checkpointed>()
    : seed % 4 == 2 ? schedule.run_until_next<Prepare>()
                    : schedule.run_until_next<Start>();
    schedule.run_up_to(30ms);
    schedule.inflict(schedule.any_fault_before(kFirstLossOfData), schedule.any_host());
    schedule.run_up_to(5s);
    kept += schedule.guests.guests_kept > 0 ? 1 : 0;
    schedule.heal();
    schedule.expect_completed(schedule.resume(seed % 5 == 0 ? nullptr : &run.machine));
  });
  kept.expect_at_least(4);
}

}  // namespace
}  // namespace simclock::schedules
