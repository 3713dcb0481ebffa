// The Storm's part that deals faults, and knows which of them a run is promised to outlast.

#include <fmt/format.h>

#include "schedules/storm/storm.h"

namespace simclock::schedules {

// Faults matter most where something else is going on.
HostId Storm::pick_host() {
  const auto coordinator = std::ranges::find(hosts_, chronicle_.coordinator);
  if (coordinator != hosts_.end() && random_.chance(0.25)) {
    last_picked_ = coordinator - hosts_.begin();
  } else if (random_.chance(0.55)) {
    last_picked_ = schedule_.any_host();
  }
  return last_picked_;
}

void Storm::trouble(HostId host) {
  troubled_.insert(host);
  disturbances_ += 2;
  is_mended_ = false;
}

bool Storm::is_bearable() const {
  Hosts sound = whole_;
  std::erase_if(sound, [this](HostId host) {
    return troubled_.contains(host) || leaving_.contains(host) || roles_.at(host) != Role::kMember;
  });
  const bool has_a_copy = troubled_.size() < std::max<size_t>(2, chronicle_.fewest_copies) ||
                          (chronicle_.fewest_racks > 1 && chronicle_.count_racks(troubled_) == 1);
  // An empty disk at a new address is a new host, and the old one counts as lost until it is drained.
  const size_t absent = troubled_.size() + chronicle_.count_former_seats(moved_);
  return !audit_.may_fork && chronicle_.deaths_of_workers < 3 &&
         (troubled_.empty() || (has_a_copy && !may_suspect_any_ && sound.size() > absent));
}

void Storm::strike_host() {
  const HostId host = pick_host();
  const Fault fault = schedule_.any_fault_before(kFirstLossOfData);
  trouble(host);
  chronicle_.may_lack_room |= fault == Fault::kDiskFull || fault == Fault::kCheckpointsDoNotFit;
  schedule_.inflict(fault, host);
}

void Storm::crash_host() {
  const HostId host = pick_host();
  trouble(host);
  schedule_.inflict(any_of(std::array{Fault::kCrash, Fault::kRestart, Fault::kPause}), host);
}

void Storm::cut_off(const Hosts& side, Duration lasting) {
  for (const HostId host : side) {
    trouble(host);
    for (HostId other = 0; other < hosts_.size(); ++other) {
      side.contains(other) ? void() : schedule_.cut(*hosts_[host], *hosts_[other], lasting);
    }
  }
}

void Storm::cut_hosts() {
  const HostId host = pick_host();
  trouble(host);
  schedule_.inflict(random_.chance(0.5) ? Fault::kCutFromOnePeer : Fault::kCutFromAllPeers, host);
}

// For longer than any coordinator waits.
void Storm::hang_host() {
  const HostId host = pick_host();
  trouble(host);
  schedule_.pause(*schedule_.agents[host], random_.chance(0.5) ? 1h : 1s + schedule_.up_to(4s));
}

// Four deaths without progress fail a run.
void Storm::kill_workers() {
  for (uint64_t left = 1 + random_.below(4); left > 0; --left) {
    const auto has_workers = [this](HostId host) { return schedule_.has_workers(host); };
    Hosts runners = hosts_that_are_not({});
    std::erase_if(runners, std::not_fn(has_workers));
    const HostId host = runners.empty() ? pick_host() : any_of(runners);
    trouble(host);
    schedule_.inflict(Fault::kWorkerDies, host);
    schedule_.run_until([&] { return left == 1 || !guests_.faults[hosts_[host]].breakdown; }, 1s);
  }
}

void Storm::strike_rack() {
  const HostId one = pick_host();
  const Fault fault = any_of(std::array{Fault::kCrash, Fault::kRestart, Fault::kPause});
  for (HostId host = 0; host < hosts_.size(); ++host) {
    if (chronicle_.count_racks({one, host}) == 1) {
      trouble(host);
      schedule_.inflict(fault, host);
    }
  }
}

void Storm::split_hosts() {
  const Duration lasting = random_.chance(0.3) ? 1h : schedule_.up_to(5s);
  std::array<std::vector<Machine*>, 2> sides;
  for (Machine& machine : world_.machines) {
    sides[random_.below(2)].push_back(&machine);
  }
  for (Machine* one : sides[0]) {
    std::ranges::for_each(sides[1], [&](Machine* other) { schedule_.cut(*one, *other, lasting); });
  }
  std::ranges::for_each(roles_, [this](const auto& each) { trouble(each.first); });
}

// The hosts come back one by one, and some of them late.
void Storm::black_out() {
  narrate([] { return "all hosts lose power"; });
  const std::vector<StoredFile> files = audit_.proposal().files();
  const Hosts late = files.empty() || random_.chance(0.5) ? Hosts{pick_host()} : audit_.holders_of(any_of(files));
  for (const auto& [host, role] : roles_) {
    trouble(host);
    world_.cut_power(*hosts_[host]);
    if (role != Role::kRetired && !late.contains(host)) {
      schedule_.after(schedule_.up_to(1s), [this, host = host] { schedule_.start_agent(host); });
    }
  }
  if (random_.chance(0.3)) {
    schedule_.run_up_to(15s);
  } else if (random_.chance(0.1)) {
    schedule_.run_for(30s);
  }
}

void Storm::fail_syncs() {
  const HostId host = pick_host();
  narrate([&] { return host_name(host) + " will fail to sync"; });
  trouble(host);
  hosts_[host]->disk.syncs_to_fail = 1 + random_.below(3);
}

void Storm::slow_disk() {
  const HostId host = pick_host();
  narrate([&] { return host_name(host) + "'s disk is slow"; });
  trouble(host);
  hosts_[host]->disk.added_sync_time = schedule_.up_to(random_.chance(0.7) ? 60ms : 2s);
}

// A second loss of data must wait until the first is made good.
bool Storm::may_harm(HostId host) {
  if (harmed_.value_or(host) != host) {
    return false;
  }
  harmed_ = host;
  trouble(host);
  return true;
}

void Storm::harm_disk() {
  if (const HostId host = pick_host(); may_harm(host)) {
    const Fault fault = random_.chance(0.6) ? Fault::kWipe : Fault::kRot;
    has_rot_ |= fault == Fault::kRot;
    schedule_.inflict(fault, host);
  }
}

void Storm::take_snapshots() {
  if (std::ranges::count(deeds_, &Storm::roll_back) > 0 &&
      (!snapshots_.contains(chronicle_.voters()) || random_.chance(0.2))) {
    const HostId host = random_.chance(0.6) ? *chronicle_.voters().begin() : schedule_.any_host();
    narrate([&] { return "a snapshot is taken of " + host_name(host); });
    snapshots_[chronicle_.voters()] = {host, hosts_[host]->disk.back_up(), world_.age(),
                                       undrained_hosts(Audit::vote_of(*hosts_[host]).ledger().charter).size() == 2};
  }
}

void Storm::roll_back() {
  const auto [host, files, taken_at, is_one_of_two] = any_of(snapshots_).second;
  const Version committed = schedule_.ledger().last_commit.value_or(Version{});
  // It can be a majority only by a tie, or beside a host that was left out.
  bool may_fork = is_one_of_two;
  for (HostId other = 0; other < hosts_.size(); ++other) {
    const Vote vote = Audit::vote_of(*hosts_[other]);
    may_fork |= other != host && vote.promised > Epoch{} &&
                (vote.version().epoch < committed.epoch || !chronicle_.voters().contains(other));
  }
  // After a fork the storm goes on in empty folders, which would lack what has been freed.
  if ((may_fork && (archives_ > 0 || !running({Verb::kFree}).empty())) || !may_harm(host)) {
    return;
  }
  narrate([&, host = host, at = taken_at] { return fmt::format("host{} goes back to {} s", host, in_seconds(at)); });
  const uint64_t disk = Audit::vote_of(*hosts_[host]).disk;
  schedule_.roll_back(host, files);
  // The snapshot is from before a wipe, whose empty disk may have retired it.
  chronicle_.may_displace_hosts |= Audit::vote_of(*hosts_[host]).disk != disk;
  audit_.may_fork |= may_fork;
  schedule_.start_agent(host);
  if (random_.chance(0.6)) {
    Hosts backward = hosts_that_are_not(Role::kRetired);
    std::erase_if(backward,
                  [&, host = host](HostId each) { return each != host && chronicle_.voters().contains(each); });
    cut_off(backward, 1s + schedule_.up_to(5s));
    std::ranges::for_each(backward, [this](HostId each) { schedule_.start_agent(each); });
    schedule_.run_up_to(5s);
  }
}

void Storm::strike_command() {
  using enum Verb;
  const std::vector<Command*> commands = running({kCoordinate, kDetach, kAttach, kStop, kCollect, kAdd, kDrain, kFree});
  if (commands.empty()) {
    return;
  }
  Command& command = *any_of(commands);
  disturbances_ += 2;
  struck_desks_.insert(&command.machine);
  may_be_halted_ |= !running({kCoordinate, kDetach}).empty();
  if (random_.chance(0.4)) {
    schedule_.crash(command);
  } else if (random_.chance(0.5)) {
    const Duration lasting = schedule_.up_to(6s);
    for (uint64_t left = 1 + random_.below(3); left > 0; --left) {
      trouble(pick_host());
      schedule_.cut(command.machine, *hosts_[last_picked_], lasting, true);
    }
  } else {
    // A coordinator that wakes may take sound hosts for silent, before its connections have recovered.
    may_suspect_any_ = true;
    schedule_.pause(*command.process, schedule_.up_to(4s));
  }
}

void Storm::strike_results_disk() {
  const std::vector<Command*> commands = running({Verb::kCoordinate, Verb::kAttach});
  if (commands.empty()) {
    return;
  }
  Machine& desk = any_of(commands)->machine;
  narrate([&] { return "the disk of " + desk.name + " is struck"; });
  disturbances_ += 2;
  struck_desks_.insert(&desk);
  may_be_halted_ |= !running({Verb::kCoordinate}).empty();
  if (random_.chance(0.5)) {
    desk.disk.syncs_to_fail = 1 + random_.below(12);
  } else {
    desk.disk.added_sync_time = schedule_.up_to(5s);
  }
}

std::string Storm::new_address_for(const Machine& host) const {
  std::string name = host.name;
  while (std::ranges::count(hosts_, name, &Machine::name) > 0) {
    name += 'x';
  }
  return name;
}

// The cluster is switched off, and two hosts come back with each other's addresses, or some with new ones.
void Storm::change_addresses() {
  const Hosts drained = hosts_that_are(Role::kDrained);
  const HostId one = pick_host();
  const HostId other = drained.empty() ? schedule_.any_host() : any_of(drained);
  may_be_halted_ |= !running({Verb::kCoordinate, Verb::kDetach}).empty();
  std::ranges::for_each(errands_, [this](Errand& each) { world_.kill(*each.command.process); });
  for (const auto& [host, role] : roles_) {
    trouble(host);
    world_.cut_power(*hosts_[host]);
  }
  narrate([&] { return fmt::format("{} and {} change addresses", hosts_[one]->name, hosts_[other]->name); });
  chronicle_.may_displace_hosts = true;
  std::swap(hosts_[one]->name, hosts_[other]->name);
  for (const double chance = one == other ? 0.7 : 0; Machine * host : hosts_) {
    host->name = random_.chance(chance) ? new_address_for(*host) : host->name;
  }
  stays_at_home_ = false;
  schedule_.start_agent(roles_[other] == Role::kDrained ? other : *hosts_that_are_not(Role::kRetired).begin());
  mend();
  // Only a command can tell the hosts.
  chronicle_.ledger_on_disks().custody.is_with_hosts() && random_.chance(0.5) ? attach() : resume();
  schedule_.run_for(1s);
}

// One host comes back at another address, perhaps a drained host's, while the run goes on.
void Storm::move_host() {
  const HostId host = pick_host();
  if (!troubled_.empty() || whole_.size() < 3 || !is_bearable() || is_being_changed(host) || leaving_.contains(host)) {
    return;
  }
  const bool was_disturbed = disturbances_ > 0;
  trouble(host);
  world_.cut_power(*hosts_[host]);
  Hosts drained = hosts_that_are(Role::kDrained);
  std::erase_if(drained, [&](HostId each) { return each == host || is_being_changed(each); });
  // A command that is under way may have yet to call that address, for which its file would then name a wrong rack.
  if (was_disturbed && names_racks_ && !chronicle_.racks.empty()) {
    std::erase_if(drained, [&](HostId each) { return chronicle_.racks.at(each) != chronicle_.racks.at(host); });
  }
  if (drained.empty()) {
    hosts_[host]->name = new_address_for(*hosts_[host]);
  } else {
    Machine& other = *hosts_[any_of(drained)];
    world_.cut_power(other);
    hosts_[host]->name = std::exchange(other.name, new_address_for(other));
  }
  moved_.insert(host);
  narrate([&] { return fmt::format("host{} moves to {}", host, hosts_[host]->name); });
  stays_at_home_ = false;
  roles_[host] = Role::kInDoubt;
  schedule_.start_agent(host);
  schedule_.run_up_to(2s);
  add_host(host);
}

// The run has said that it needs nothing of this host.
void Storm::destroy_released(HostId host) {
  if (harmed_ != host) {
    chronicle_.expect_released(host);
  }
  if (!audit_.may_fork && random_.chance(0.5)) {
    world_.cut_power(*hosts_[host]);
    schedule_.wipe(host);
  }
  perhaps_try_collecting(0.5);
}

// What "saved" promises, by the letter.
void Storm::perhaps_try_collecting(double chance) {
  if (!random_.chance(chance) || chronicle_.saved_until() == kStart) {
    return;
  }
  Hosts lost{harmed_.value_or(schedule_.any_host())};
  if (harmed_) {
    // A second history may have only this host's copy and another that is set aside.
    lost = random_.chance(0.5) || audit_.may_fork ? Hosts{} : lost;
  } else if (chronicle_.racks_promised > 1 && !chronicle_.racks.empty()) {
    std::ranges::copy_if(hosts_that_are_not(Role::kRetired), std::inserter(lost, lost.end()),
                         [&, one = *lost.begin()](HostId host) {
                           return chronicle_.count_racks({one, host}) == 1;
                         });
  } else if (chronicle_.copies_promised > 2) {
    lost.insert(schedule_.any_host());
  }
  const auto trial = [this, lost, was_adding = !running({Verb::kAdd}).empty()] {
    // A folder knows of a new host only once `add` has returned. Until then the operator must name that host.
    stays_at_home_ &= !was_adding;
    narrate([&] { return "a trial begins: all lose power, and all return but " + host_names(lost); });
    schedule_.end_faults();
    for (const auto& [host, role] : roles_) {
      const bool is_needed = role == Role::kMember || role == Role::kInDoubt || audit_.may_fork;
      if (!lost.contains(host) && (is_needed || random_.chance(0.5))) {
        schedule_.start_agent(host);
      }
    }
    schedule_.run_for(500ms);
    schedule_.finish(collect_at(audit_.may_fork || !archive_.empty() || random_.chance(0.7) ? nullptr : home_, true));
    narrate([] { return "the trial ends"; });
  };
  world_.scheduler.at_once([&] { if_all_lost_power(trial); });
}

}  // namespace simclock::schedules
