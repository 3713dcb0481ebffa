// Clusters that have more voters than clerks.

#include "cluster/protocol/election.h"
#include "cluster/protocol/lineage.h"
#include "cluster/transport/wire.h"
#include "schedules/schedule.h"

namespace simclock::schedules {
namespace {

const size_t kClerks = Policy{}.clerks;

// Of those that take the saved point further, the one that costs least: how many hosts get it, and its bytes less those
// of the growing logs and the last recovery.
std::pair<size_t, size_t> cost_of_a_ledger(size_t hosts, uint32_t recoveries) {
  Schedule schedule(hosts, hosts);
  schedule.guests.repeat = true;
  schedule.settings.checkpoint_every = 1h;
  Command& run = schedule.run();
  while (schedule.ledger().version.epoch.number <= recoveries && run.is_alive()) {
    const Epoch epoch = schedule.ledger().version.epoch;
    schedule.run_until_next<Logged>();
    for (HostId host = 0; host < hosts; ++host) {
      schedule.inflict(Fault::kConnectionsBreak, host);
    }
    schedule.run_until([&] { return schedule.ledger().version.epoch > epoch || !run.is_alive(); });
  }
  std::map<Version, std::pair<size_t, size_t>> costs;
  schedule.on_order = [&](Order order) {
    auto* commit = std::get_if<Commit>(&order.body);
    if (commit != nullptr && commit->ledger.saved_until > commit->ledger.committed.saved_until) {
      commit->ledger.logs_by_epoch.pop_back();
      commit->ledger.recoveries.resize(std::max<size_t>(commit->ledger.recoveries.size(), 1) - 1);
      auto& [receivers, bytes] = costs[commit->ledger.version];
      ++receivers;
      bytes = to_wire(order).size();
    }
  };
  schedule.expect_saved_to_the_end(run);
  schedule.on_order = [](const Order&) {};
  std::pair least(SIZE_MAX, SIZE_MAX);
  for (const auto& [version, cost] : costs) {
    least = std::min(least, cost);
  }
  return least;
}

TEST(Clerks, ACommitGrowsWithNeitherTheHostsNorThePast) {
  for_each_seed(4, [](uint64_t seed) {
    const auto [receivers, bytes] = cost_of_a_ledger(seed % 2 == 0 ? 8 : 24, seed < 2 ? 0 : 6);
    EXPECT_EQ(receivers, kClerks);
    EXPECT_LT(bytes, 256U);
  });
}

// Returns whether there are such hosts, and enough of them to go on.
bool expect_hosts_that_know_less_to_lack_a_log(Schedule& schedule) {
  std::map<HostId, Vote> votes;
  for (HostId host = 0; host < schedule.hosts.size(); ++host) {
    if (const Vote vote = Audit::vote_of(*schedule.hosts[host]);
        vote.accepted && proven_part_of(vote.accepted->ledger).saved_until < schedule.audit.saved_until()) {
      votes[host] = vote;
    }
  }
  const Ledger newest = newest_history(votes).value_or(History{}).ledger;
  if (lacking_quorum(newest, votes)) {
    return false;
  }
  EXPECT_TRUE(std::ranges::any_of(newest.logs(), [&](const StoredFile& log) {
    return std::ranges::none_of(schedule.audit.holders_of(log), [&](HostId host) { return votes.contains(host); });
  }));
  return true;
}

TEST(Clerks, EveryQuorumThatCouldGoOnHasOne) {
  Tally quorums_without;
  for_each_seed(12, [&](uint64_t) {
    Schedule schedule(2 * kClerks + 2);
    schedule.run();
    std::function<void()> look = [&] {
      quorums_without += expect_hosts_that_know_less_to_lack_a_log(schedule) ? 1 : 0;
      schedule.after(100ms, look);
    };
    look();
    schedule.run_up_to(2s);
    schedule.storm(kFirstLossOfData);
    schedule.heal();
    schedule.expect_saved_to_the_end(schedule.resume());
  });
  quorums_without.expect_at_least(1);
}

TEST(Clerks, OneHostsFailureAlwaysRecovers) {
  for_each_seed(25, [](uint64_t) {
    Schedule schedule(kClerks + 1);
    Command& run = schedule.run();
    schedule.run_up_to(1s);
    schedule.run_until_next<Confirm>();
    schedule.inflict(schedule.any_fault_before(Fault::kCount), schedule.any_host());
    schedule.expect_saved_to_the_end(run);
  });
}

}  // namespace
}  // namespace simclock::schedules
