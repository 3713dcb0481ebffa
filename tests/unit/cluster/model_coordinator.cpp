#include "unit/cluster/model_coordinator.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/error.h"
#include "cluster/coordinator/planning/room_request.h"
#include "cluster/protocol/lineage.h"
#include "engine/plan/dealing.h"

namespace simclock::cluster::model {

size_t Audit::copies(const StoredFile& file) const {
  const auto holders = hosts_.ever_synced.find(file.name);
  return holders == hosts_.ever_synced.end()
             ? 0
             : std::ranges::count_if(holders->second, [&](auto holder) { return holder.second >= file.length; });
}

// Worked out from the segments themselves: each stretch must take up where those before it reach.
Audit::Reach Audit::reach_of(const Ledger& ledger) const {
  Reach reach;
  for (const EpochLogs& epoch_logs : ledger.logs_by_epoch) {
    std::map<uint32_t, Instant> workers;
    for (const StoredFile& log : epoch_logs.logs) {
      for (const WorkerSegment& segment : std::span(hosts_.log_contents.at(log.name)).first(log.length)) {
        workers[segment.worker] = segment.summary.until;
      }
    }
    EXPECT_LE(epoch_logs.from, reach.records);
    const size_t count = epoch_logs.logs.empty() ? 1 : hosts_.workers_in_epoch_of.at(epoch_logs.logs.front().name);
    // The last worker records the fates, an interval late.
    if (workers.contains(count - 1)) {
      reach.fates = std::max(reach.fates, workers[count - 1] - records::kInterval);
    }
    if (workers.size() == count) {
      reach.records =
          std::max(reach.records, std::ranges::min_element(workers, {}, [](auto each) { return each.second; })->second);
    }
  }
  return reach;
}

void Audit::on_published(const Ledger& ledger) {
  const size_t wanted = std::min<size_t>(ledger.members().size(), 2);
  const bool saves_more = ledger.saved_until > saved_until_;
  for (const EpochLogs& epoch_logs : ledger.logs_by_epoch) {
    for (const StoredFile& log : epoch_logs.logs) {
      EXPECT_GE(copies(log), saves_more && ledger.version.sequence > 1 ? 2 : 1) << log.name;
    }
  }
  if (ledger.checkpoint.epoch == ledger.version.epoch && ledger.checkpoint.at > kStart && !ledger.outcome) {
    for (GuestId guest = 0; guest < kGuests; ++guest) {
      for (const std::string& pack : hosts_.packs_needed.at(ledger.checkpoint).at(guest)) {
        EXPECT_GE(copies({pack, 1}), wanted) << pack;
        const bool is_newest = published_.empty() || published_.rbegin()->first < ledger.version;
        EXPECT_FALSE(is_newest && hosts_.pruned.contains(pack)) << pack << " was removed while it was needed";
      }
    }
  }
  const Reach reach = reach_of(ledger);
  EXPECT_GE(reach.records, ledger.checkpoint.at);
  EXPECT_LE(ledger.saved_until, ledger.shown_until);
  if (ledger.shown_until > kStart) {
    EXPECT_GE(std::min(reach.records, reach.fates), ledger.shown_until);
    EXPECT_TRUE(repeatable_ || ledger.shown_until < ledger.checkpoint.at);
  }
  saved_until_ = std::max(saved_until_, ledger.saved_until);
  EXPECT_TRUE(published_.emplace(ledger.version, ledger).second);
}

void Audit::check_history() const {
  Ledger before;
  std::set<CheckpointId> checkpoints;
  for (const auto& [version, ledger] : published_) {
    EXPECT_GE(ledger.saved_until, before.saved_until);
    EXPECT_GE(ledger.shown_until, before.shown_until);
    EXPECT_GE(ledger.checkpoint, before.checkpoint);
    const std::vector<StoredFile> kept = History{ledger}.files();
    for (const StoredFile& log : History{before}.files()) {
      const auto later = std::ranges::find(kept, log.name, &StoredFile::name);
      EXPECT_TRUE(later != kept.end() && later->length >= log.length) << log.name << " was committed and then lost";
    }
    checkpoints.insert(ledger.checkpoint);
    before = ledger;
  }
  for (const CheckpointId& kept : hosts_.prunes) {
    EXPECT_TRUE(checkpoints.contains(kept));
  }
  for (const CheckpointId& discarded : hosts_.discards) {
    EXPECT_FALSE(checkpoints.contains(discarded));
  }
}

Coordinator::Coordinator(Timeline& timeline, Hosts& hosts, Network& network, Audit& audit, const Policy& policy,
                         bool founds)
    : leader(policy, *this, timeline.now),
      timeline_(timeline),
      hosts_(hosts),
      network_(network),
      audit_(audit),
      connections_(hosts.all.size()),
      knows_files_read_(founds) {
  // Later, so that the test can first say what it cannot reach.
  timeline_.after(0s, [this, founds] {
    dial();
    founds ? leader.found(founding_history(hosts_.all.size())) : leader.resume(kStart);
    tick();
  });
}

void Coordinator::kill() {
  alive_ = false;
  for (HostId host = 0; host < connections_.size(); ++host) {
    drop(host, "", 0s);
  }
}

void Coordinator::disconnect(HostId host) {
  if (connections_[host].id != 0 && alive()) {
    leader.lose(host, "the connection was closed");
  }
}

void Coordinator::dial() {
  for (HostId host = 0; host < connections_.size() && alive(); ++host) {
    Connection& connection = connections_[host];
    if (connection.id == 0 && timeline_.now >= connection.rest_until && hosts_.awake(host) &&
        !unreachable.contains(host) && !hosts_.all[host].disk_full) {
      connection.id = ++network_.connections;
      connection.caller = hosts_.all[host].callers.join();
      leader.on_connected(host, host / 2, hosts_.all[host].disk.vote);
    }
  }
}

void Coordinator::tick() {
  if (!alive()) {
    return kill();
  }
  leader.tick(timeline_.now);
  if (const auto clock = hosts_.slowest_clock(leader.epoch())) {
    leader.on_progress(*clock);
  }
  dial();
  for (HostId host = 0; host < connections_.size(); ++host) {
    if (hosts_.awake(host) && !unreachable.contains(host)) {
      tell(host, connections_[host].id, hosts_.pulse(host));
    }
  }
  timeline_.after(50ms, [this] { tick(); });
}

void Coordinator::carry(HostId host, WallTime& last, const std::function<void()>& deliver) {
  if (unreachable.contains(host)) {
    // TCP would send it again or give up. This gives up, but only after the leader has had time to notice.
    return timeline_.after(2s, [this, host, id = connections_[host].id] {
      if (connections_[host].id == id) {
        disconnect(host);
      }
    });
  }
  const WallTime arrival = std::max(timeline_.now, hosts_.all[host].paused_until) + timeline_.delay();
  if (!network_.wild) {
    return timeline_.at(last = std::max(last, arrival), deliver);
  }
  if (!timeline_.random.chance(0.003)) {
    timeline_.at(arrival, deliver);
  }
  if (timeline_.random.chance(0.02)) {
    timeline_.at(arrival + 20 * timeline_.delay(), deliver);
  }
}

void Coordinator::tell(HostId host, uint64_t connection, const Notice& notice) {
  carry(host, connections_[host].last_notice, [=, this] {
    if (alive() && connection != 0 && (connection == connections_[host].id || network_.wild)) {
      leader.on_notice(host, notice);
    }
  });
}

void Coordinator::send(HostId host, const Order& order) {
  EXPECT_TRUE(knows_files_read_ || !std::holds_alternative<Start>(order.body)) << "guests could be given other files";
  const uint64_t connection = connections_[host].id;
  const uint64_t caller = connections_[host].caller;
  if (network_.delivers_late && connection != 0 && unreachable.contains(host)) {
    connections_[host].unsent.push_back(order);
  }
  carry(host, connections_[host].last_order, [=, this] {
    if (hosts_.all[host].up && (connection == connections_[host].id || network_.wild)) {
      deliver(host, connection, caller, order);
    }
  });
}

void Coordinator::deliver(HostId host, uint64_t connection, uint64_t caller, const Order& order) {
  const bool begins_epoch =
      std::holds_alternative<Prepare>(order.body) && order.epoch >= hosts_.all[host].disk.vote.promised;
  if (!begins_epoch || hosts_.all[host].callers.take_turn(caller)) {
    return hosts_.handle(host, caller, order, [=, this](const Notice& notice) { tell(host, connection, notice); });
  }
  timeline_.after(timeline_.delay(), [=, this] {
    if (connections_[host].id == connection) {
      disconnect(host);
    }
  });
}

void Coordinator::drop(HostId host, const std::string&, Duration rest) {
  connections_[host].rest_until = timeline_.now + rest;
  const Connection old = connections_[host];
  connections_[host].id = 0;
  connections_[host].unsent.clear();
  timeline_.after(timeline_.delay() * (old.unsent.empty() ? 1 : 200), [this, host, old] {
    for (const Order& order : hosts_.all[host].up ? old.unsent : std::vector<Order>{}) {
      ++network_.late_orders;
      deliver(host, old.id, old.caller, order);
    }
    hosts_.hang_up(host, old.caller);
  });
}

// At random, unless that does not fit.
engine::Plan Coordinator::plan(const cluster::Hosts& members, const CheckpointManifest& from) {
  std::vector<HostId> hosts;
  std::ranges::set_difference(members, leader.roster().barred(), std::back_inserter(hosts));
  if (hosts.empty()) {
    throw InputError("no host has a core for guests");
  }
  engine::Plan plan;
  plan.workers.resize(1 + timeline_.random.below(kGuests));
  for (GuestId guest = 0; guest < kGuests; ++guest) {
    plan.workers[guest % plan.workers.size()].guests.push_back(guest);
  }
  for (engine::WorkerSummary& worker : plan.workers) {
    worker.host = hosts[timeline_.random.below(hosts.size())];
  }
  engine::PlanRequest request{.hosts = std::vector<engine::HostOffer>(hosts_.all.size())};
  describe_room(request, members, leader.stocks(), from, kGuests);
  for (engine::HostOffer& offer : request.hosts) {
    offer.memory_bytes = 0;
  }
  if (engine::Room(request, plan.workers).fill() > engine::kFullHost) {
    std::vector<engine::ChosenHost> chosen;
    std::ranges::transform(hosts, std::back_inserter(chosen), [](HostId host) { return engine::ChosenHost{host}; });
    std::vector<engine::Group> groups;
    for (GuestId guest = 0; guest < kGuests; ++guest) {
      groups.push_back({engine::Room(request).party_of({&guest, 1})});
    }
    plan.workers.clear();
    for (GuestId guest = 0; const uint32_t seat : engine::deal(groups, chosen, request, {engine::kFullHost})) {
      plan.workers.push_back({hosts[seat], {guest++}});
    }
  }
  for (engine::WorkerSummary& worker : plan.workers) {
    worker.territory.stretches.clear();
    for (const GuestId guest : worker.guests) {
      worker.territory.stretches.emplace_back(guest, guest + 1);
    }
  }
  plan.fill = engine::Room(request, plan.workers).fill();
  return plan;
}

bool Coordinator::can_make_room_for_checkpoints(const cluster::Hosts&, const CheckpointManifest&, const engine::Plan&) {
  EXPECT_FALSE(hopes_for_room && leader.driver()->finishing()) << "work that is done would be repeated";
  moves_for_room += hopes_for_room ? 1 : 0;
  return hopes_for_room;
}

void Coordinator::gather(const Gather& request) {
  timeline_.after(timeline_.delay(), [this, request] {
    if (!alive() || request.epoch != leader.epoch()) {
      return;
    }
    if (!hosts_.has(request.owner, request.log)) {
      return leader.lose(request.owner, "its log is damaged");
    }
    hosts_.folder.files[request.log.name] = request.log.length;
    const std::vector<WorkerSegment>& log = hosts_.log_contents.at(request.log.name);
    leader.on_gathered(
        {request.epoch, request.owner, request.log, {log.begin() + request.from, log.begin() + request.log.length}});
  });
}

void Coordinator::catch_up(const History&) {
  timeline_.after(timeline_.delay() + time_to_read_logs, [this] {
    if (alive()) {
      knows_files_read_ = true;
      leader.on_caught_up();
    }
  });
}

}  // namespace simclock::cluster::model
