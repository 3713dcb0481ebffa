#include "schedules/storm/chronicle.h"

#include "cluster/protocol/host_table.h"
#include "cluster/protocol/lineage.h"

namespace simclock::schedules {
namespace {

Hosts common(const Hosts& one, const Hosts& other) {
  Hosts both;
  std::ranges::set_intersection(one, other, std::inserter(both, both.end()));
  return both;
}

}  // namespace

Hosts Chronicle::hosts_in(const Electorate& electorate) const {
  Hosts hosts;
  for (const auto& [number, disk] : electorate) {
    if (const auto found = hosts_by_disk_.find(disk); found != hosts_by_disk_.end()) {
      hosts.insert(found->second);
    }
  }
  return hosts;
}

Hosts Chronicle::voters() const { return last_.electorates.empty() ? Hosts{} : hosts_in(last_.electorates.back()); }

Hosts Chronicle::members() const {
  Electorate seats = last_.electorates.empty() ? Electorate{} : last_.electorates.back();
  std::erase_if(seats, [this](const auto& seat) { return last_.witnesses.contains(seat.first); });
  return hosts_in(seats);
}

Ledger Chronicle::ledger_on_disks() const {
  std::map<HostId, Vote> votes;
  for (HostId host = 0; host < schedule_.hosts.size(); ++host) {
    votes[host] = Audit::vote_of(*schedule_.hosts[host]);
  }
  return newest_history(votes).value_or(History{}).ledger;
}

size_t Chronicle::count_former_seats(const Hosts& machines) const {
  size_t former = 0;
  for (const HostId machine : machines) {
    // An empty disk that has not voted yet is known only by its address.
    const auto seats = std::ranges::count_if(undrained_hosts(last_.charter), [&](const auto& seat) {
      return hosts_in({seat}).contains(machine) ||
             (hosts_in({seat}).empty() &&
              last_.charter.hosts[seat.first].address.host == schedule_.hosts[machine]->name);
    });
    former += seats > 1 ? seats - 1 : 0;
  }
  return former;
}

size_t Chronicle::count_racks(const Hosts& hosts) const {
  std::set<std::string> names;
  for (const HostId host : hosts) {
    names.insert(racks.contains(host) ? racks.at(host) : host_name(host));
  }
  return names.size();
}

bool Chronicle::has_copies(size_t copies) const {
  return std::ranges::all_of(schedule_.audit.proposal().files(), [&](const StoredFile& file) {
    return common(schedule_.audit.holders_of(file), voters()).size() >= copies;
  });
}

void Chronicle::expect_nothing_forgotten() const {
  EXPECT_GE(ledger_on_disks().shown_until, saved_until()) << "the ledger that prevails lacks what was saved";
}

void Chronicle::note_leaving(HostId host) {
  const uint64_t disk = Audit::vote_of(*schedule_.hosts[host]).disk;
  unreleased_.erase(host);
  if (std::ranges::count(last_.electorates.back(), disk, &Electorate::value_type::second) > 0) {
    unreleased_.insert(host);
  }
}

void Chronicle::expect_released(HostId host) const {
  EXPECT_TRUE(!unreleased_.contains(host) || schedule_.audit.may_fork)
      << host_name(host) << " is let go, and still votes";
}

void Chronicle::note_drained(HostId host) {
  for (const auto& [disk, its_host] : hosts_by_disk_) {
    if (its_host == host) {
      drained_disks_.insert(disk);
    }
  }
}

void Chronicle::allow_back(HostId host) {
  std::erase_if(drained_disks_, [&](uint64_t disk) { return hosts_by_disk_.at(disk) == host; });
}

void Chronicle::note_stopped(const Ledger& ledger) { stopped_ = ledger; }

void Chronicle::on_sent(const Notice& notice) {
  if (const auto* trouble = std::get_if<Trouble>(&notice.body)) {
    deaths_of_workers += trouble->kind == Trouble::Kind::kWorker ? 1 : 0;
  }
  if (const auto* promise = std::get_if<Promised>(&notice.body)) {
    const std::vector<Machine*>& hosts = schedule_.hosts;
    hosts_by_disk_[promise->vote.disk] = std::ranges::find(hosts, &world().machine()) - hosts.begin();
  }
}

void Chronicle::on_sent(const Order& order) {
  if (const auto* commit = std::get_if<Commit>(&order.body)) {
    proposers_.insert(&world().scheduler.process());
    check_settings(commit->ledger);
    if (const Ledger& ledger = schedule_.ledger(); ledger.version != last_.version) {
      on_proposed(ledger);
    }
  }
}

// A deputy must keep those of the last command before it.
void Chronicle::check_settings(const Ledger& ledger) {
  if (copies_by_epoch_.contains(ledger.version.epoch)) {
    return;
  }
  uint32_t copies = 0;
  for (const Version& ancestor : ledger.ancestors) {
    copies = copies_by_epoch_.contains(ancestor.epoch) ? copies_by_epoch_.at(ancestor.epoch) : copies;
  }
  const auto asked = copies_asked.find(&world().scheduler.process());
  EXPECT_EQ(ledger.wanted_copies, asked != copies_asked.end() ? asked->second : copies) << "a setting is forgotten";
  copies_by_epoch_[ledger.version.epoch] = ledger.wanted_copies;
}

Hosts Chronicle::check_racks(const Ledger& ledger) {
  Hosts sure = members();
  const bool is_first = first_disks_.empty();
  for (const auto& [number, disk] : racks.empty() ? Electorate{} : ledger.electorates.back()) {
    if (is_first && ledger.version.epoch.number == 1) {
      first_disks_.insert(disk);
    }
    const std::optional<HostId> listed = host_with_disk(ledger.charter.hosts, disk);
    if (!listed || !hosts_by_disk_.contains(disk)) {
      continue;  // Another disk has its address, and it is about to be voted out.
    }
    const HostId host = hosts_by_disk_.at(disk);
    if (const std::string& rack = ledger.charter.hosts[*listed].rack(); !rack.empty()) {
      EXPECT_EQ(rack, racks.at(host)) << host_name(host) << " is taken for a host of another rack";
    } else {
      EXPECT_EQ(schedule_.stated_racks[host], "") << host_name(host) << " is not heard";
      EXPECT_TRUE(!first_disks_.contains(disk) || may_displace_hosts) << host_name(host) << " has lost its rack";
      with_unsure_host_.insert(&world().scheduler.process());
      sure.erase(host);
    }
  }
  return sure;
}

void Chronicle::on_proposed(const Ledger& ledger) {
  const Ledger before = std::exchange(last_, ledger);
  has_shown_unsaved |= members().size() < 2;
  coordinator = &world().machine();
  members_since_asked.merge(members());
  unreleased_ = common(unreleased_, voters());
  const size_t copies = std::min<size_t>(voters().size(), ledger.wanted_copies);
  const size_t sure_racks = std::max<size_t>(count_racks(check_racks(ledger)), 1);
  const size_t racks_at_hand = may_lack_room ? 1 : std::min(copies, sure_racks);
  copies_promised = std::min(copies_promised, copies);
  racks_promised = std::min(racks_promised, racks_at_hand);
  fewest_copies = std::min(fewest_copies, copies);
  fewest_racks = std::min(fewest_racks, racks_at_hand);
  if (ledger.last_commit != before.version || ledger.version.epoch != before.version.epoch) {
    return;
  }
  saved_until_ = std::max(saved_until_, before.announceable_until);
  if (ledger.saved_until > before.saved_until) {
    copies_promised = std::max<size_t>(copies, 2);
    racks_promised = racks_at_hand;
    check_copies(ledger);
    if (count_racks(voters()) == 1) {
      in_one_rack_.insert(&world().scheduler.process());
    }
  }
  if (schedule_.audit.may_fork) {
    return;
  }
  for (const auto& [number, disk] : ledger.electorates.back()) {
    EXPECT_FALSE(drained_disks_.contains(disk)) << host_name(number) << " was drained, and votes again";
  }
  EXPECT_FALSE(ledger.custody.is_with_hosts() && ledger.custody.term <= stopped_.custody.term &&
               ledger.version > stopped_.version)
      << "a run that was stopped goes on";
}

void Chronicle::check_copies(const Ledger& ledger) const {
  const std::vector<Machine*> harmed = schedule_.audit.harmed_hosts();
  for (const StoredFile& file : schedule_.audit.proposal().files()) {
    Hosts holders = voters();
    std::erase_if(holders, [&](HostId host) {
      const Machine* machine = schedule_.hosts[host];
      return std::ranges::count(harmed, machine) == 0 && !Audit::holds(*machine, file);
    });
    EXPECT_GE(holders.size(), copies_promised) << file.name << " lacks copies in " << ledger.version.epoch.name();
    EXPECT_GE(count_racks(holders), racks_promised) << file.name << " is only on " << host_names(holders);
  }
}

}  // namespace simclock::schedules
