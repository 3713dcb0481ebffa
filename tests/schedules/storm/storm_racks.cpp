// The Storm's part that carries machines between racks, and replaces and clones them.

#include <fmt/format.h>

#include "schedules/storm/storm.h"

namespace simclock::schedules {

void Storm::put_in_rack(HostId host, const std::string& rack) {
  chronicle_.racks[host] = rack;
  schedule_.stated_racks[host] = random_.chance(chance_of_a_stated_rack_) ? rack : "";
}

// No other command is then under way, whose cluster file would be untrue by the time that it is read.
bool Storm::may_change_racks(HostId host) const {
  return !chronicle_.racks.empty() && disturbances_ == 0 && !audit_.may_fork && whole_.size() > 2 &&
         whole_.contains(host) && leaving_.empty() && !is_being_changed(host) && !is_ending();
}

// No copy that the run counts on may change its rack unseen, so the machine is off until the run does without it.
bool Storm::switch_off_until_left_out(HostId host) {
  trouble(host);
  world_.cut_power(*hosts_[host]);
  const Instant saved = schedule_.ledger().shown_until;
  return schedule_.run_until(
      [&] {
        return !chronicle_.voters().contains(host) && schedule_.ledger().electorates.size() == 1 &&
               schedule_.ledger().announceable_until > saved;
      },
      8s);
}

// It keeps its disk and its address, so only its agent can tell.
void Storm::carry_to_other_rack() {
  const HostId host = pick_host();
  if (!may_change_racks(host) || !switch_off_until_left_out(host)) {
    return;
  }
  schedule_.stated_racks[host] = chronicle_.racks[host] = fmt::format("r{}", random_.below(3));
  narrate([&] { return fmt::format("host{} is carried to {}", host, chronicle_.racks[host]); });
  stays_at_home_ = false;
  roles_[host] = Role::kInDoubt;
  schedule_.start_agent(host);
  schedule_.run_up_to(2s);
  add_host(host);
}

// Another machine gets its address, empty or with a copy of its data folder, and nobody tells the run.
void Storm::replace_in_other_rack() {
  const HostId host = pick_host();
  if (!may_change_racks(host) || !switch_off_until_left_out(host) || !may_harm(host)) {
    return;
  }
  if (random_.chance(0.6)) {
    schedule_.wipe(host);
  } else {
    ++hosts_[host]->copies_made;
    chronicle_.may_displace_hosts = true;
  }
  // To restore one on the new machine would move the old disk without a word.
  std::erase_if(snapshots_, [&](const auto& each) { return each.second.host == host; });
  put_in_rack(host, fmt::format("r{}", random_.below(3)));
  narrate([&] { return fmt::format("host{} is replaced by a machine in {}", host, chronicle_.racks[host]); });
  schedule_.start_agent(host);
}

// A copy of a member's disk is refused while that member answers, in whatever rack it stands.
void Storm::clone_host() {
  const HostId original = pick_host();
  if (!may_change_racks(original) || hosts_.size() >= kMostHosts) {
    return;
  }
  const HostId clone = buy_host(schedule_.any_host());
  narrate([&] { return fmt::format("host{} is a clone of host{}", clone, original); });
  schedule_.roll_back(clone, hosts_[original]->disk.back_up());
  schedule_.start_agent(clone);
  schedule_.run_for(400ms);
  ++disturbances_;
  ask({HostRequest::Kind::kAdd, hosts_[clone]->name + ":7400", chronicle_.racks.at(clone)}, clone,
      [](const Summary& summary) { EXPECT_NE(summary.status, "done") << "one disk is two hosts"; });
  schedule_.finish(errands_.back().command);
  schedule_.wipe(clone);
}

}  // namespace simclock::schedules
