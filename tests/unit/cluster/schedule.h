#pragma once

// A modelled run, and the faults that a seed may deal it.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "unit/cluster/model_coordinator.h"

namespace simclock::cluster::model {

inline constexpr uint64_t kSchedules = 1500;
inline constexpr Duration kLongEnough = 10min;

enum class Fault : uint8_t {
  kCrash,
  kRestart,
  kWorkerDies,
  kPause,
  kCutFromCoordinator,
  kCutFromOnePeer,
  kCutFromAllPeers,
  kOutOfResources,
  kDiskFull,
  kDiskHangs,
  kConnectionBreaks,
  kWorkerStops,
  kCheckpointsDoNotFit,
  // These lose data.
  kWipe,
  kCorrupt,
  kRollBack,
  kCount,
};

class Schedule {
 public:
  Schedule(uint64_t seed, size_t least_hosts, bool from_first_commit = true, size_t clerks = Policy{}.clerks)
      : timeline(seed),
        hosts(timeline, least_hosts + random().below(4)),
        policy_{
            .repeatable = random().chance(0.8), .checkpoint_every = up_to(600ms), .host_timeout = 1s, .clerks = clerks},
        audit(hosts, policy_.repeatable) {
    add_coordinator(true);
    run_until([&] { return !from_first_commit || hosts.prunes.size() >= hosts.all.size(); });
  }
  Schedule(const Schedule&) = delete;
  ~Schedule() {
    if (!may_fork) {
      audit.check_history();
    }
    // No ledger that was merely accepted may be taken for another history.
    for (const Coordinator& coordinator : coordinators) {
      EXPECT_TRUE(may_fork || !reports_two_histories(coordinator));
    }
  }

  static bool reports_two_histories(const Coordinator& coordinator) {
    const auto says_so = [](const std::string& text) { return text.starts_with("the run has two histories"); };
    return says_so(coordinator.leader.verdict().value_or(Verdict{}).reason) ||
           std::ranges::any_of(coordinator.warnings, says_so);
  }
  [[nodiscard]] bool repeatable() const { return policy_.repeatable; }

  // For the next coordinator.
  void leave_pace_of_checkpoints_open() { policy_.checkpoint_every = 0s; }
  Random& random() { return timeline.random; }
  Duration up_to(Duration most) { return Duration(random().below(most.count())); }
  HostId any_host() { return random().below(hosts.all.size()); }
  Fault any_fault_before(Fault limit) { return static_cast<Fault>(random().below(static_cast<int>(limit))); }

  Coordinator& add_coordinator(bool founds = false) {
    policy_.coordinator = random().next();
    return coordinators.emplace_back(timeline, hosts, network, audit, policy_, founds);
  }

  void run_for(Duration span) {
    timeline.after(span, [] {});
    timeline.run_until(timeline.now + span, [] { return false; });
  }
  void run_until(const std::function<bool()>& done) { timeline.run_until(timeline.now + kLongEnough, done); }

  Verdict finish(Coordinator& coordinator) {
    run_until([&] { return !coordinator.alive(); });
    return coordinator.leader.verdict().value_or(Verdict{Verdict::Kind::kFailed, "it hangs"});
  }

  void crash(HostId host) {
    hosts.all[host].up = false;
    hosts.all[host].work.reset();
    break_connections(host);
  }

  // Each fault may last for a moment, for longer than the timeout, or for good.
  void inflict(Fault fault, HostId host) {
    Hosts::Host& victim = hosts.all[host];
    const Duration lasting = random().chance(0.3) ? 1h : up_to(3s);
    const auto restart_after = [&](std::function<void()> change) {
      crash(host);
      timeline.after(up_to(2s), [&victim, change = std::move(change)] {
        change();
        victim.up = true;
      });
    };
    switch (fault) {
      case Fault::kCrash:
        return crash(host);
      case Fault::kRestart:
        return restart_after([] {});
      case Fault::kWorkerDies:
        return hosts.report(host, Trouble::Kind::kWorker);
      case Fault::kOutOfResources:
        // Before the first records it is bad input instead.
        run_until([this] { return audit.saved_until() > kStart || !coordinators.front().alive(); });
        return hosts.report(host, Trouble::Kind::kHost);
      case Fault::kPause:
        victim.paused_until = timeline.now + up_to(3s);
        return;
      case Fault::kCutFromCoordinator:
        coordinators.back().unreachable.insert(host);
        return timeline.after(lasting, [host, &cut = coordinators.back().unreachable] { cut.erase(host); });
      case Fault::kCutFromOnePeer:
      case Fault::kCutFromAllPeers:
        for (size_t step = 1; step < (fault == Fault::kCutFromOnePeer ? 2 : hosts.all.size()); ++step) {
          hosts.cuts.insert(std::minmax<HostId>(host, (host + step) % hosts.all.size()));
        }
        return timeline.after(lasting, [this] { hosts.cuts.clear(); });
      case Fault::kDiskFull:
        victim.disk_full = true;
        return timeline.after(lasting, [&victim] { victim.disk_full = false; });
      case Fault::kDiskHangs:
        victim.disk_hangs = true;
        victim.notices_hang = random().chance(0.5);
        return;
      case Fault::kWorkerStops:
        if (victim.work && victim.work->start) {
          victim.work->stopped_since = timeline.now;
        }
        return;
      case Fault::kCheckpointsDoNotFit:
        victim.lacks_room = true;
        return timeline.after(lasting, [&victim] { victim.lacks_room = false; });
      case Fault::kConnectionBreaks:
        return break_connections(host);
      case Fault::kWipe:
        return restart_after([this, host] { hosts.wipe(host); });
      case Fault::kCorrupt:
        for (const auto& [name, length] : victim.disk.files) {
          victim.disk.damaged.insert(name);
        }
        return hosts.report(host, Trouble::Kind::kWorker);
      default:
        const Disk backup = victim.disk;
        run_for(up_to(1s));
        return restart_after([&victim, backup] { victim.disk = backup; });
    }
  }

  void heal() {
    for (Coordinator& coordinator : coordinators) {
      coordinator.kill();
    }
    network.wild = false;
    run_for(10s);
    hosts.cuts.clear();
    for (Hosts::Host& host : hosts.all) {
      host.up = true;
      host.disk_full = host.disk_hangs = false;
      host.syncing_since.reset();
    }
  }

  // Many faults at once, with coordinators coming and going.
  void storm(Fault limit) {
    for (uint64_t blows = 2 + random().below(8); blows > 0; --blows) {
      run_for(up_to(500ms));
      if (random().chance(0.6)) {
        inflict(any_fault_before(limit), any_host());
        continue;
      }
      if (random().chance(0.5)) {
        coordinators.back().kill();
      }
      Coordinator& rival = add_coordinator();
      while (random().chance(0.5)) {
        rival.unreachable.insert(any_host());
      }
    }
    run_for(up_to(3s));
  }

  Timeline timeline;
  Hosts hosts;
  bool may_fork = false;

 private:
  void break_connections(HostId host) {
    for (Coordinator& coordinator : coordinators) {
      timeline.after(timeline.delay(), [&coordinator, host] { coordinator.disconnect(host); });
    }
  }

  Policy policy_;

 public:
  Audit audit;
  Network network;
  std::list<Coordinator> coordinators;
};

inline void for_each_seed(const std::function<void(uint64_t)>& test) {
  for (uint64_t seed = 0; seed < kSchedules && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    test(seed);
  }
}

inline void expect_saved_to_the_end(Schedule& schedule, Coordinator& coordinator) {
  const Verdict verdict = schedule.finish(coordinator);
  EXPECT_EQ(verdict.kind, Verdict::Kind::kEnded) << verdict.reason;
  EXPECT_EQ(schedule.audit.saved_until(), kEnd);
}

}  // namespace simclock::cluster::model
