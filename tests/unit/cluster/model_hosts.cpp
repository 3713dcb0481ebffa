#include "unit/cluster/model_hosts.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <filesystem>

#include "base/disk_reserve.h"
#include "base/overloaded.h"
#include "base/serialize.h"
#include "cluster/protocol/pruning.h"

namespace simclock::cluster::model {

Hosts::Hosts(Timeline& timeline, size_t count) : all(count), timeline_(timeline) {
  for (HostId host = 0; host < count; ++host) {
    wipe(host);
  }
}

void Hosts::tell(HostId host, decltype(Notice::body) body) {
  if (const auto& work = all[host].work) {
    work->reply({work->epoch, std::move(body)});
  }
}

void Hosts::report(HostId host, Trouble::Kind kind, HostId peer) {
  const Trouble trouble{kind, "trouble", peer};
  if (kind != Trouble::Kind::kPeer || time_to_find_peer_lost == 0s) {
    tell(host, trouble);
  } else if (const auto& work = all[host].work) {
    timeline_.after(time_to_find_peer_lost,
                    [reply = work->reply, notice = Notice{work->epoch, trouble}] { reply(notice); });
  }
}

std::optional<Instant> Hosts::slowest_clock(Epoch epoch) const {
  std::optional<Instant> slowest;
  for (const Host& host : all) {
    if (host.work && host.work->epoch == epoch && host.work->start) {
      slowest = std::min(slowest.value_or(kNever), host.work->clock);
    }
  }
  return slowest;
}

bool Hosts::has(HostId host, const StoredFile& file) const {
  const Disk& disk = host == kResultsFolder ? folder : all[host].disk;
  return disk.files.contains(file.name) && disk.files.at(file.name) >= file.length && !disk.damaged.contains(file.name);
}

uint64_t Hosts::used_bytes(HostId host) const {
  uint64_t bytes = 0;
  for (const auto& [name, length] : all[host].disk.files) {
    bytes += length;
  }
  return bytes;
}

Stock Hosts::stock(HostId host) const {
  const Host& state = all[host];
  return {.inventory = state.disk.files,
          .disk = host,
          .disk_size_bytes = state.capacity,
          .disk_free_bytes = state.capacity - std::min(state.capacity, used_bytes(host))};
}

bool Hosts::fits(HostId host, const std::vector<StoredFile>& files, uint64_t reserve) const {
  uint64_t more = 0;
  for (const StoredFile& file : files) {
    more += has(host, file) ? 0 : file.length;
  }
  return more == 0 || used_bytes(host) + more + reserve <= all[host].capacity;
}

bool Hosts::store(HostId host, const StoredFile& file, bool synced) {
  if (all[host].disk_full) {
    report(host, Trouble::Kind::kDisk);
    return false;
  }
  if (file.name.starts_with(kLogsFolder) && !fits(host, {file}, kVotesDiskReserve)) {
    report(host, Trouble::Kind::kShortForRecords);
    return false;
  }
  if (!has(host, file)) {
    all[host].disk.files[file.name] = file.length;
    all[host].disk.damaged.erase(file.name);
  }
  if (auto& work = all[host].work; work && synced) {
    work->copies.insert(file.name);
  }
  uint64_t& longest = ever_synced[file.name][host];
  longest = synced ? std::max(longest, file.length) : longest;
  return true;
}

void Hosts::later(HostId host, std::function<void()> action) {
  const auto& work = all[host].work;
  timeline_.after(timeline_.delay(), [this, host, epoch = work ? work->epoch : Epoch{}, action = std::move(action)] {
    if (const auto& now = all[host].work; now && now->epoch == epoch) {
      awake(host) ? action() : later(host, action);
    }
  });
}

Notice Hosts::pulse(HostId host) const {
  const Host& state = all[host];
  if (state.syncing_since && state.notices_hang && timeline_.now - *state.syncing_since > 200ms) {
    return {{}, Stall{Stall::Part::kAgent, "its disk", timeline_.now - *state.syncing_since}};
  }
  if (state.work && state.work->stopped_since) {
    return {state.work->epoch, Stall{Stall::Part::kWorker, "worker 0", timeline_.now - *state.work->stopped_since}};
  }
  return {{}, Heartbeat{}};
}

void Hosts::handle(HostId host, uint64_t connection, const Order& order, const Reply& reply) {
  Host& state = all[host];
  const auto* commit = std::get_if<Commit>(&order.body);
  if (state.sync_time == 0s || commit == nullptr || commit->ledger.version <= slow_after) {
    return carry_out(host, connection, order, reply);
  }
  state.syncing_since = timeline_.now;
  timeline_.after(state.sync_time, [=, this] {
    all[host].syncing_since.reset();
    carry_out(host, connection, order, reply);
  });
}

void Hosts::carry_out(HostId host, uint64_t connection, const Order& order, const Reply& reply) {
  Vote& vote = all[host].disk.vote;
  std::optional<Work>& work = all[host].work;
  if (const auto* probe = std::get_if<Probe>(&order.body)) {
    Probed answer{probe->hosts};
    std::erase_if(answer.unreached,
                  [&](HostId peer) { return all[peer].up && !cuts.contains(std::minmax(host, peer)); });
    return reply({order.epoch, answer});
  }
  if (order.epoch < vote.promised) {
    return reply({vote.promised, Outbid{}});
  }
  if (all[host].disk_hangs) {
    all[host].syncing_since = all[host].syncing_since.value_or(timeline_.now);
    return;
  }
  if (all[host].disk_full) {
    return reply({order.epoch, Trouble{Trouble::Kind::kDisk, "full"}});
  }
  if (std::holds_alternative<Prepare>(order.body) &&
      !(work && work->connection == connection && work->epoch == order.epoch)) {
    if (work && work->connection != connection) {
      work->reply({order.epoch, Outbid{}});
    }
    vote.promise(order.epoch);
    const auto rehearsal = std::exchange(all[host].rehearsal, std::nullopt);
    work = rehearsal && work && rehearsal->epoch == order.epoch ? *rehearsal : Work{order.epoch, connection, reply};
    tell(host, stock(host));
    return tell(host, Promised{vote, all[host].disk.files});
  }
  if (auto& rehearsal = all[host].rehearsal; work && rehearsal && rehearsal->epoch == order.epoch) {
    return rehearse(host, *rehearsal, order);
  }
  if (!work || work->epoch != order.epoch || work->connection != connection) {
    return;
  }
  Work& mine = *work;
  std::visit(
      Overloaded{[](const Prepare&) {},
                 [](const FilePart&) {},
                 [](const Probe&) {},
                 [](const HostList&) {},
                 [](const HostAnswer&) {},
                 [](const Release&) {},
                 [](const Merge&) {},
                 [](const ExpectBeats&) {},
                 [](const Dismiss&) {},
                 [&](const Commit& commit) {
                   if (vote.accept(commit.ledger, commit.manifest)) {
                     tell(host, Accepted{commit.ledger.version.sequence});
                   }
                 },
                 [&](const Confirm& confirm) {
                   vote.confirmed = std::max(vote.confirmed, confirm.committed.value_or(Version{}));
                   tell(host, Accepted{confirm.sequence});
                 },
                 [&](const Obtain& request) { later(host, [=, this] { obtain(host, request); }); },
                 [&](const Start& begin) { start(host, begin); },
                 [&](const CallRoll& call) { tell(host, Present{call.until}); },
                 [&](const Permit& permit) {
                   mine.permitted_until = permit.replaces ? permit.until : std::max(mine.permitted_until, permit.until);
                   if (permit.replaces) {
                     tell(host, engine::PermitWanted{mine.clock + records::kInterval});
                   }
                 },
                 [&](const Hold& hold) {
                   if (mine.rounds.begin(hold.round)) {
                     tell(host, Held{hold.round, mine.clock < kEnd ? mine.clock : kNever});
                   }
                 },
                 [&](const EndHold& end) {
                   if (mine.rounds.end(end.round)) {
                     mine.checkpoint_at = end.at;
                     const CheckpointId restored = mine.start.value_or(Start{}).from;
                     mine.builds_on = end.committed == restored.at ? restored : CheckpointId{mine.epoch, end.committed};
                   }
                 },
                 [&](const Prune& request) {
                   prunes.push_back(request.keep);
                   mine.pruned_to = request.keep;
                   // Now and then it is slow, or a crash ends it.
                   prune(host, order.epoch, request.keep, timeline_.random.chance(0.2));
                 },
                 [&](const Rehearse& request) {
                   all[host].rehearsal.reset();
                   if (request.next && all[host].refuses_rehearsals) {
                     ++rehearsals_begun;
                     reply({*request.next, Trouble{Trouble::Kind::kHost, "it has no room to rehearse"}});
                   } else if (request.next) {
                     ++rehearsals_begun;
                     all[host].rehearsal = Work{*request.next, connection, reply};
                     reply({*request.next, Listed{all[host].disk.files}});
                   }
                 },
                 [&](const List&) {
                   tell(host, stock(host));
                   tell(host, Listed{all[host].disk.files});
                 },
                 [&](const Discard& discard) {
                   discards.push_back(discard.checkpoint);
                   std::erase_if(all[host].disk.files,
                                 [&](const auto& file) { return file.first.starts_with(discard.checkpoint.folder()); });
                 }},
      order.body);
}

void Hosts::prune(HostId host, Epoch epoch, const CheckpointId& keep, bool is_cut_short) {
  const auto& accepted = all[host].disk.vote.accepted;
  if (!accepted || accepted->manifest.id != keep) {
    return;
  }
  const Pruning pruning(accepted->manifest, epoch);
  std::erase_if(all[host].disk.files, [&](const auto& file) {
    const bool goes = pruning.removes(file.first) && (!is_cut_short || timeline_.random.chance(0.5));
    if (goes) {
      pruned.insert(file.first);
      if (auto& work = all[host].work) {
        work->copies.erase(file.first);
      }
    }
    return goes;
  });
}

void Hosts::hang_up(HostId host, uint64_t connection) {
  all[host].callers.leave(connection);
  if (auto& work = all[host].work; work && work->connection == connection) {
    work.reset();
  }
}

void Hosts::obtain(HostId host, const Obtain& request) {
  if (request.purpose == Obtain::Purpose::kNewCheckpoint && all[host].lacks_room) {
    return tell(host, Obtained{.id = request.id, .fits = false});
  }
  if (request.purpose == Obtain::Purpose::kReread) {
    const std::set<std::string> copies = all[host].work.value_or(Work{}).copies;
    const bool sound = std::ranges::all_of(
        request.files, [&](const Wanted& log) { return !copies.contains(log.file.name) || has(host, log.file); });
    Obtained answer{.id = request.id, .read = {kScenarioFiles}};
    for (const Wanted& wanted : request.files) {
      if (copies.contains(wanted.file.name)) {
        answer.read.push_back(wanted.file.name);
      }
    }
    return sound ? tell(host, answer) : report(host, Trouble::Kind::kDisk);
  }
  if (request.purpose == Obtain::Purpose::kShed) {
    // An agent answers only once it has finished pruning.
    if (const Work work = all[host].work.value_or(Work{}); work.pruned_to) {
      prune(host, work.epoch, *work.pruned_to, false);
    }
    for (const Wanted& wanted : request.files) {
      if (!all[host].work.value_or(Work{}).copies.contains(wanted.file.name)) {
        files_shed += all[host].disk.files.erase(wanted.file.name);
      }
    }
    return tell(host, Obtained{request.id});
  }
  for (const Wanted& wanted : request.files) {
    const bool is_new = request.purpose == Obtain::Purpose::kNewCheckpoint;
    if (request.purpose != Obtain::Purpose::kLiveLog &&
        !fits(host, {wanted.file}, is_new ? kDiskReserve : kLastDiskReserve)) {
      refusals += is_new ? 0 : 1;
      return tell(host, Obtained{.id = request.id, .fits = false});
    }
    std::vector<HostId> sources = wanted.sources;
    sources.insert(sources.end(), wanted.outsiders.begin(), wanted.outsiders.end());
    const auto reachable = [&](HostId source) {
      return (source == kResultsFolder || all[source].up) &&
             (std::ranges::count(wanted.outsiders, source) > 0 || !cuts.contains(std::minmax(host, source)));
    };
    if (!has(host, wanted.file) &&
        std::ranges::none_of(sources, [&](HostId each) { return reachable(each) && has(each, wanted.file); })) {
      const auto silent = std::ranges::find_if_not(sources, reachable);
      return silent == sources.end() ? tell(host, Obtained{request.id, wanted.file.name})
                                     : report(host, Trouble::Kind::kPeer, *silent);
    }
    if (!store(host, wanted.file, request.purpose != Obtain::Purpose::kRestore)) {
      return;
    }
  }
  tell(host, Obtained{request.id});
}

// Its files are left for the epoch to fetch, and its workers only remember what they were told.
void Hosts::rehearse(HostId host, Work& rehearsal, const Order& order) {
  if (const auto* request = std::get_if<Obtain>(&order.body)) {
    const bool is_whole = all[host].disk.damaged.empty();
    rehearsal.reply({order.epoch, Obtained{request->id, is_whole ? std::nullopt : std::optional("a piece")}});
  } else if (const auto* start = std::get_if<Start>(&order.body); start != nullptr && start->hold_at) {
    rehearsal.rehearsed = *start;
  }
}

void Hosts::start(HostId host, const Start& order) {
  auto& work = all[host].work;
  if (!work || work->start) {
    return;
  }
  if (order.hold_at) {
    work->rehearsed = order;
    return;
  }
  if (work->rehearsed) {
    EXPECT_EQ(work->rehearsed->from, order.from);
    EXPECT_EQ(encode(work->rehearsed->plan), encode(order.plan));
    ++rehearsals_taken_over;
  }
  std::vector<std::string> needed;
  for (const engine::WorkerSummary& worker : order.plan.workers) {
    for (const uint32_t piece : engine::PieceFinder(order.labels).pieces_for(worker.territory)) {
      if (worker.host == host) {
        needed.push_back(order.from.folder() + "/" + engine::network_piece_name(piece));
      }
    }
    for (const GuestId guest : worker.host == host ? worker.guests : std::vector<GuestId>{}) {
      for (const std::string& pack : packs_needed[order.from][guest]) {
        EXPECT_NE(std::ranges::find(order.packs, pack), order.packs.end());
        needed.push_back(pack);
      }
    }
  }
  for (const std::string& piece : needed) {
    EXPECT_TRUE(ever_synced[piece].contains(host)) << "started without " << piece;
  }
  restores += needed.empty() ? 0 : 1;
  work->start = order;
  work->clock = order.from.at;
  work->permitted_until = order.permitted_until;
  const auto is_here = [&](const engine::WorkerSummary& worker) { return worker.host == host; };
  if (all[host].workers_stall_for > 0s && std::ranges::any_of(order.plan.workers, is_here)) {
    timeline_.after(all[host].workers_stall_after, [this, host, epoch = work->epoch] { stall_workers(host, epoch); });
  }
  step(host);
}

void Hosts::stall_workers(HostId host, Epoch epoch) {
  auto& work = all[host].work;
  if (!work || work->epoch != epoch) {
    return;
  }
  work->stopped_since = timeline_.now;
  timeline_.after(all[host].workers_stall_for, [this, host, epoch, &work] {
    if (work && work->epoch == epoch) {
      work->stopped_since.reset();
      step(host);
    }
  });
}

void Hosts::step(HostId host) {
  auto& work = all[host].work;
  if (!work || work->clock >= kEnd || work->stopped_since) {
    return;
  }
  if (work->checkpoint_at == work->clock) {
    write_checkpoint(host);
    work->checkpoint_at.reset();
  } else if (!work->rounds.current() && may_advance(host)) {
    record_interval(host);
    if (work && work->clock >= work->permitted_until) {
      tell(host, engine::PermitWanted{work->clock + records::kInterval});
    }
  }
  timeline_.after(time_for_interval, [this, host, epoch = work->epoch] {
    if (const auto& now = all[host].work; now && now->epoch == epoch) {
      later(host, [this, host] { step(host); });
    }
  });
}

// No worker leads another by more than an interval.
bool Hosts::may_advance(HostId host) {
  const Work mine = all[host].work.value_or(Work{});
  for (const engine::WorkerSummary& worker : mine.start.value_or(Start{}).plan.workers) {
    const auto& other = all[worker.host].work;
    if (cuts.contains(std::minmax(host, worker.host)) || !all[worker.host].up) {
      report(host, Trouble::Kind::kPeer, worker.host);
      return false;
    }
    if (!other || other->epoch != mine.epoch || !other->start || other->clock < mine.clock) {
      return false;
    }
  }
  return mine.clock < mine.permitted_until;
}

void Hosts::record_interval(HostId host) {
  auto& work = all[host].work;
  if (!work || !work->start) {
    return;
  }
  const std::vector<engine::WorkerSummary>& workers = work->start->plan.workers;
  const std::string name = log_name(work->epoch, host);
  workers_in_epoch_of[name] = workers.size();
  const int64_t interval = work->clock.time_since_epoch() / records::kInterval;
  const Instant from = std::exchange(work->clock, work->clock + records::kInterval);
  const bool last = work->clock == kEnd;
  for (uint32_t worker = 0; worker < workers.size(); ++worker) {
    records::SegmentSummary summary{from, last ? kNever : work->clock};
    summary.unresolved[interval] += worker == 0 && !last ? 1 : 0;
    summary.unresolved[interval - 1] -= worker + 1 == workers.size() && interval > 0 ? 1 : 0;
    if (workers[worker].host == host) {
      log_contents[name].push_back({worker, summary});
    }
  }
  if (const StoredFile log{name, log_contents[name].size()}; store(host, log, true)) {
    tell(host, Logged{log});
  }
  if (last) {
    tell(host, Done{{.end = kEnd}});
  }
}

void Hosts::write_checkpoint(HostId host) {
  const Work work = all[host].work.value_or(Work{});
  const std::vector<engine::WorkerSummary> workers = work.start.value_or(Start{}).plan.workers;
  const std::string folder = CheckpointId{work.epoch, work.clock}.folder() + "/";
  Checkpointed answer{work.clock};
  for (uint32_t worker = 0; worker < workers.size(); ++worker) {
    if (workers[worker].host == host) {
      answer.pieces.push_back({folder + engine::network_piece_name(worker), 1});
      answer.labels[worker] = {workers[worker].territory};
      for (const GuestId guest : workers[worker].guests) {
        std::set<std::string>& needed = packs_needed[{work.epoch, work.clock}][guest];
        std::ranges::copy_if(packs_needed[work.builds_on][guest], std::inserter(needed, needed.end()),
                             [this](const std::string&) { return timeline_.random.chance(0.7); });
        if (needed.empty() || timeline_.random.chance(0.5)) {
          answer.pieces.push_back({folder + engine::pack_name(timeline_.random.next()), pack_bytes});
          needed.insert(answer.pieces.back().name);
        }
        for (const std::string& pack : needed) {
          answer.packs[guest].insert(engine::pack_at(pack).value_or(0));
        }
      }
    }
  }
  later(host, [this, host, answer] {
    if (all[host].lacks_room || !fits(host, answer.pieces, kDiskReserve)) {
      tell(host, Checkpointed{.at = answer.at, .fits = false});
    } else if (std::ranges::all_of(answer.pieces, [&](const StoredFile& piece) { return store(host, piece, true); })) {
      tell(host, answer);
    }
  });
}

}  // namespace simclock::cluster::model
