// Clusters that have more voters than clerks.

#include "base/serialize.h"
#include "cluster/protocol/election.h"
#include "cluster/protocol/lineage.h"
#include "schedules/schedule.h"

namespace simclock::schedules {
namespace {

const size_t kClerks = Policy{}.clerks;

// Of those that take the saved point further, the one that costs least: how many hosts get it, and its bytes less those
// of the growing logs and the last recovery.
std::pair<size_t, size_t> cost_of_a_ledger(size_t hosts, uint32_t recoveries) {
  Schedule schedule(hosts, hosts);
  schedule.guests.repeat = true;
  schedule.guests.intervals = 80;
  schedule.settings.checkpoint_every = 1s;
  Command& run = schedule.run();
  while (schedule.ledger().version.epoch.number <= recoveries && run.is_alive()) {
    const Epoch epoch = schedule.ledger().version.epoch;
    const Instant saved = schedule.audit.saved_until();
    schedule.run_until([&] { return schedule.audit.saved_until() > saved + 200ms; });
    for (HostId host = 0; host < hosts; ++host) {
      if (schedule.has_workers(host)) {
        schedule.inflict(Fault::kWorkerDies, host);
        break;
      }
    }
    schedule.run_until([&] { return schedule.ledger().version.epoch > epoch || !run.is_alive(); });
  }
  std::map<Version, size_t> bytes;
  std::map<Version, size_t> confirmations;
  schedule.on_order = [&](Order order) {
    if (const auto* confirm = std::get_if<Confirm>(&order.body)) {
      ++confirmations[{order.epoch, confirm->sequence}];
    } else if (auto* commit = std::get_if<Commit>(&order.body);
               commit != nullptr && commit->ledger.saved_until > commit->ledger.committed.saved_until) {
      commit->ledger.logs_by_epoch.pop_back();
      commit->ledger.recoveries.resize(std::max<size_t>(commit->ledger.recoveries.size(), 1) - 1);
      bytes[commit->ledger.version] = encode(order).size();
    }
  };
  schedule.expect_saved_to_the_end(run);
  schedule.on_order = [](const Order&) {};
  std::pair least(SIZE_MAX, SIZE_MAX);
  for (const auto& [version, size] : bytes) {
    least = std::min(least, {hosts - confirmations[version], size});
  }
  return least;
}

TEST(Clerks, ACommitGrowsWithNeitherTheHostsNorThePast) {
  for_each_seed(4, [](uint64_t seed) {
    const auto [receivers, bytes] = cost_of_a_ledger(seed % 2 == 0 ? 8 : 24, seed < 2 ? 0 : 4);
    EXPECT_EQ(receivers, kClerks);
    EXPECT_LT(bytes, 256U);
  });
}

TEST(Clerks, AloneHearOfLaterCheckpointsWhichOutliveAPowerCutOfAll) {
  Tally left_to_clerks;
  for_each_seed(12, [&](uint64_t) {
    Schedule schedule(kClerks + 2);
    schedule.settings.checkpoint_every = 100ms;
    Command& run = schedule.run();
    for (int checkpoints = 0; checkpoints < 4; ++checkpoints) {
      const CheckpointId last = schedule.ledger().checkpoint;
      schedule.run_until([&] { return schedule.ledger().checkpoint > last || !run.is_alive(); });
    }
    schedule.run_up_to(300ms);
    schedule.crash(run);
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      schedule.crash(host);
      const std::optional<History> accepted = Audit::vote_of(*schedule.hosts[host]).accepted;
      EXPECT_TRUE(accepted) << "its manifest was pruned";
      left_to_clerks += accepted && accepted->ledger.checkpoint < schedule.ledger().committed.checkpoint ? 1 : 0;
    }
    schedule.heal();
    Command& resumed = schedule.resume();
    schedule.expect_saved_to_the_end(resumed);
    EXPECT_FALSE(resumed.has_said("gone or damaged"));
  });
  left_to_clerks.expect_at_least(12);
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
  for_each_seed(8, [&](uint64_t) {
    Schedule schedule(2 * kClerks + 2);
    schedule.guests.intervals = 60;
    schedule.run();
    for (int look = 0; look < 40; ++look) {
      schedule.run_up_to(200ms);
      quorums_without += expect_hosts_that_know_less_to_lack_a_log(schedule) ? 1 : 0;
      if (schedule.random.chance(0.05)) {
        schedule.inflict(schedule.any_fault_before(kFirstLossOfData), schedule.any_host());
      }
    }
    schedule.storm(kFirstLossOfData);
    schedule.heal();
    schedule.expect_saved_to_the_end(schedule.resume());
  });
  quorums_without.expect_at_least(1);
}

// A run that dies, with all its agents, once only its clerks' ledgers say what is saved.
struct StoppedRun {
  explicit StoppedRun(Duration checkpoint_every) {
    schedule.guests.repeat |= checkpoint_every > 1s;
    schedule.guests.intervals = 60;
    schedule.settings.checkpoint_every = checkpoint_every;
    Command& run = schedule.run();
    desk = &run.machine;
    schedule.run_until([&] { return schedule.audit.saved_until() >= kStart + 500ms; });
    for (Machine* host : schedule.hosts) {
      backups.push_back(host->disk.back_up());
    }
    const Instant backed_up = schedule.ledger().saved_until;
    schedule.run_until([&] { return schedule.audit.saved_until() >= backed_up + 1s; });
    schedule.run_up_to(150ms);
    schedule.world.kill(*run.process);
    schedule.run_for(1s);
    for (HostId host = 0; host < schedule.hosts.size(); ++host) {
      schedule.kill_agent(host);
      if (const Vote vote = Audit::vote_of(*schedule.hosts[host]);
          vote.confirmed <= vote.accepted.value_or(History{}).ledger.version) {
        clerks.insert(host);
      }
    }
  }

  Schedule schedule{2 * kClerks + 2};
  Machine* desk = nullptr;
  std::vector<Disk::File> backups;
  Hosts clerks;
};

TEST(Clerks, TheResultsFolderStandsInForAllOfThem) {
  Tally losses;
  for_each_seed(8, [&](uint64_t seed) {
    StoppedRun run(1h);
    Schedule& schedule = run.schedule;
    if (run.clerks.size() == kClerks) {
      losses += 1;
      for (const HostId clerk : seed % 2 == 0 ? run.clerks : Hosts{}) {
        schedule.wipe(clerk);
      }
      schedule.heal();
      for (const HostId clerk : seed % 2 == 1 ? run.clerks : Hosts{}) {
        schedule.kill_agent(clerk);
      }
      Command& resumed = schedule.resume(run.desk);
      schedule.expect_saved_to_the_end(resumed);
      EXPECT_FALSE(resumed.has_said("records them again"));
    }
  });
  losses.expect_at_least(6);
}

TEST(Clerks, TheirLogsStandInForAllTheirVotes) {
  Tally losses;
  for_each_seed(8, [&](uint64_t) {
    StoppedRun run(100ms);
    Schedule& schedule = run.schedule;
    if (run.clerks.size() == kClerks) {
      losses += 1;
      for (const HostId clerk : run.clerks) {
        schedule.remove(clerk, "vote");
      }
      schedule.heal();
      const Instant saved = schedule.audit.saved_until();
      EXPECT_GE(schedule.finish(schedule.collect()).saved_until_ns, to_ns(saved));
      Command& resumed = schedule.resume();
      schedule.expect_saved_to_the_end(resumed);
      EXPECT_FALSE(resumed.has_said("from its start"));
    }
  });
  losses.expect_at_least(6);
}

TEST(Clerks, AnyOtherVoterShowsThatAllWereRolledBack) {
  Tally losses;
  for_each_seed(6, [&](uint64_t) {
    StoppedRun run(1h);
    Schedule& schedule = run.schedule;
    if (run.clerks.size() == kClerks) {
      losses += 1;
      bool is_one_sound = false;
      for (HostId host = 0; host < schedule.hosts.size(); ++host) {
        if (run.clerks.contains(host) || std::exchange(is_one_sound, true)) {
          schedule.roll_back(host, run.backups[host]);
        }
      }
      schedule.heal();
      for (const auto start : {&Schedule::collect, &Schedule::resume}) {
        Command& command = (schedule.*start)(nullptr);
        schedule.finish(command);
        EXPECT_TRUE(command.has_said(kLastLedger)) << command.summary.reason;
      }
      schedule.expect_saved_to_the_end(schedule.resume(run.desk));
    }
  });
  losses.expect_at_least(4);
}

TEST(Clerks, ManyHostsThatAreLostAtOnceDoNotEachCostEveryVoterALedger) {
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(64, 64);
    schedule.guests.intervals = 40;
    Command& run = schedule.run();
    schedule.run_until_next<Confirm>();
    size_t most_electorates = 0;
    schedule.on_order = [&](const Order& order) {
      if (const auto* commit = std::get_if<Commit>(&order.body)) {
        most_electorates = std::max(most_electorates, commit->ledger.electorates.size());
      }
    };
    for (HostId host = 0; host < 28; ++host) {
      if (!schedule.has_workers(host)) {
        schedule.kill_agent(host);
      }
    }
    schedule.expect_saved_to_the_end(run);
    schedule.on_order = [](const Order&) {};
    EXPECT_LE(most_electorates, 12U);
  });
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
