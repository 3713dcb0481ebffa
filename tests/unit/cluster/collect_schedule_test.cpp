// What `collect` would call saved, at every step of seeded schedules and whichever hosts answer it.

#include "cluster/protocol/lineage.h"
#include "unit/cluster/schedule.h"

namespace simclock::cluster::model {
namespace {

constexpr uint64_t kWatchedSchedules = 60;

class CollectWatch {
 public:
  explicit CollectWatch(Schedule& schedule) : schedule_(schedule) { look(); }

  uint64_t cut_back = 0;

 private:
  // A bit of `answering` for each host.
  Ledger collect(uint32_t answering) {
    std::map<HostId, Vote> votes;
    for (HostId host = 0; host < schedule_.hosts.all.size(); ++host) {
      if ((answering >> host & 1) != 0) {
        votes[host] = schedule_.hosts.all[host].disk.vote;
      }
    }
    const std::optional<History> newest = newest_history(votes);
    Ledger saved = newest ? saved_part_of(newest->ledger, votes) : Ledger{};
    cut_back += newest && saved.standing() != newest->ledger.standing() ? 1 : 0;
    return saved;
  }

  void look() {
    std::vector<Ledger> held;
    std::vector<Version> versions;
    for (const Hosts::Host& host : schedule_.hosts.all) {
      held.push_back(host.disk.vote.accepted.value_or(History{}).ledger);
      versions.push_back(held.back().version);
    }
    if (std::exchange(versions_, versions) != versions) {
      check(held);
    }
    schedule_.timeline.after(1ms, [this] { look(); });
  }

  void check(const std::vector<Ledger>& held) {
    // The furthest that every voter of some ledger has synced.
    for (const Ledger& ledger : held) {
      if (!ledger.electorates.empty()) {
        Ledger least = ledger;
        for (const HostId voter : hosts_of(ledger.electorates.back())) {
          least = held[voter].version < ledger.version ? Ledger{} : least;
        }
        synced_until_ = std::max(synced_until_, least.shown_until);
      }
    }
    const uint32_t all = (1U << held.size()) - 1;
    const Ledger from_all = collect(all);
    const bool all_vote = !from_all.electorates.empty() && from_all.electorates.back().size() == held.size();
    for (uint32_t answering = 1; answering <= all; ++answering) {
      const Ledger saved = collect(answering);
      EXPECT_LE(saved.shown_until, synced_until_) << answering;
      EXPECT_TRUE(!saved.outcome || synced_until_ == kEnd) << answering;
      has_lost_a_voter_ |= !saved.electorates.empty() && saved.electorates.back().size() < held.size();
    }
    for (uint32_t answering = 1; answering <= all; ++answering) {
      const bool lacks_at_most_one = std::popcount(all ^ answering) <= 1;
      if (lacks_at_most_one || !has_lost_a_voter_) {
        EXPECT_GE(collect(answering).saved_until, schedule_.audit.saved_until()) << answering;
      }
      if (lacks_at_most_one && all_vote) {
        EXPECT_GE(collect(answering).saved_until, from_all.saved_until) << answering;
      }
    }
  }

  Schedule& schedule_;
  std::vector<Version> versions_;
  Instant synced_until_;
  bool has_lost_a_voter_ = false;
};

TEST(Schedules, CollectShowsAllThatWasAnnouncedAndNothingThatAVoterLacks) {
  uint64_t cut_back = 0;
  for (uint64_t seed = 0; seed < kWatchedSchedules && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Schedule schedule(seed, 2);
    CollectWatch watch(schedule);
    if (seed % 3 != 0) {
      schedule.storm(Fault::kWipe);
      schedule.heal();
      schedule.add_coordinator();
    }
    expect_saved_to_the_end(schedule, schedule.coordinators.back());
    cut_back += watch.cut_back;
  }
  EXPECT_GT(cut_back, 0U);
}

TEST(Schedules, DisksThatLoseTheirLastCommitLoseNothingThatWasAnnounced) {
  for (uint64_t seed = 0; seed < kWatchedSchedules && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Schedule schedule(seed, 2);
    std::map<HostId, std::vector<Vote>> pasts;
    // The others are rolled back by so many ledgers.
    const auto collect = [&](std::optional<HostId> sound, size_t lost) {
      std::map<HostId, Vote> votes;
      for (const auto& [host, past] : pasts) {
        votes[host] = past[past.size() - 1 - std::min(host == sound ? 0 : lost, past.size() - 1)];
      }
      return saved_part_of(newest_history(votes).value_or(History{}).ledger, votes);
    };
    Coordinator& coordinator = schedule.coordinators.back();
    schedule.run_until([&] {
      bool has_changed = false;
      for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
        const auto version = [](const Vote& vote) { return vote.accepted.value_or(History{}).ledger.version; };
        if (const Vote& vote = schedule.hosts.all[host].disk.vote;
            pasts[host].empty() || version(pasts[host].back()) != version(vote)) {
          pasts[host].push_back(vote);
          has_changed = true;
        }
      }
      for (size_t lost = 1; has_changed && lost < 5; ++lost) {
        EXPECT_GE(collect(schedule.any_host(), lost).saved_until, schedule.audit.saved_until()) << lost;
        EXPECT_TRUE(lost > 1 || collect({}, lost).saved_until >= schedule.audit.saved_until());
      }
      return !coordinator.alive();
    });
    expect_saved_to_the_end(schedule, coordinator);
    EXPECT_TRUE(collect({}, 1).outcome);
    EXPECT_EQ(collect({}, 1).saved_until, kEnd);
    EXPECT_EQ(collect(schedule.any_host(), 1).saved_until, kEnd);
  }
}

constexpr size_t kFewClerks = 3;

// Returns how many sets of hosts know less than was announced. Each must lack a log that it knows of.
uint64_t check_sets_that_know_less(const Schedule& schedule) {
  uint64_t found = 0;
  for (uint32_t answering = 1; answering < 1U << schedule.hosts.all.size(); ++answering) {
    std::map<HostId, Vote> votes;
    for (HostId host = 0; host < schedule.hosts.all.size(); ++host) {
      if ((answering >> host & 1) != 0) {
        votes[host] = schedule.hosts.all[host].disk.vote;
      }
    }
    const Ledger newest = newest_history(votes).value_or(History{}).ledger;
    if (!newest.electorates.empty() && !lacking_quorum(newest, votes) &&
        saved_part_of(newest, votes).saved_until < schedule.audit.saved_until()) {
      ++found;
      EXPECT_TRUE(std::ranges::any_of(newest.logs(), [&](const StoredFile& log) {
        return std::ranges::none_of(votes, [&](const auto& vote) { return schedule.hosts.has(vote.first, log); });
      })) << answering;
    }
  }
  return found;
}

TEST(Schedules, AQuorumThatHasEveryLogHasAClerk) {
  uint64_t without_a_clerk = 0;
  for (uint64_t seed = 0; seed < kWatchedSchedules && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Schedule schedule(seed, 4, true, kFewClerks);
    std::function<void()> look = [&] {
      without_a_clerk += check_sets_that_know_less(schedule);
      schedule.timeline.after(100ms, look);
    };
    look();
    schedule.storm(Fault::kWipe);
  }
  EXPECT_GT(without_a_clerk, 0U);
}

TEST(Schedules, FewClerksKeepOneHistoryThroughStorms) {
  for_each_seed([](uint64_t seed) {
    Schedule schedule(seed, 5, true, kFewClerks);
    schedule.network.wild = seed % 2 == 0;
    schedule.storm(Fault::kWipe);
    schedule.heal();
    expect_saved_to_the_end(schedule, schedule.add_coordinator());
  });
}

}  // namespace
}  // namespace simclock::cluster::model
