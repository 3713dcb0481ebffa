#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "cluster/transport/greeting.h"

namespace simclock::cluster {

// Keeps one agent from becoming two hosts, by whatever names it is reached. Any thread may call it.
class HostNumbers {
 public:
  // For an agent that the survey has numbered.
  void assign(HostId host, const Facts& facts) {
    const std::scoped_lock lock(mutex_);
    by_instance_[facts.instance] = host;
    disks_[host] = facts.vote.disk;
  }

  // For one that answers later. Returns why it cannot be this host, if so.
  std::optional<std::string> claim(HostId host, const Facts& facts) {
    const std::scoped_lock lock(mutex_);
    const HostId its = by_instance_.try_emplace(facts.instance, number_of(facts, host)).first->second;
    if (its == host) {
      disks_[host] = facts.vote.disk;
    }
    return its == host ? std::nullopt : std::optional("its agent is " + host_name(its) + " of this run");
  }

  void reserve(HostId host, uint64_t disk) {
    const std::scoped_lock lock(mutex_);
    disks_[host] = disk;
  }

  // A drained host that has been wiped is known only by its machine.
  void note_drained_machines(const std::vector<ListedHost>& hosts) {
    const std::scoped_lock lock(mutex_);
    is_drained_.clear();
    for (const ListedHost& host : hosts) {
      is_drained_.try_emplace(host.machine_id, true).first->second &= host.is_drained;
    }
  }

  bool is_drained_and_wiped(const Facts& facts) {
    const std::scoped_lock lock(mutex_);
    const auto found = is_drained_.find(facts.machine_id);
    return !facts.vote.accepted && found != is_drained_.end() && found->second;
  }

  void free(HostId host) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(by_instance_, [&](const auto& each) { return each.second == host; });
    disks_.erase(host);
  }

 private:
  // The survey could only guess the number of a host that did not answer. The guess stands, since a seat goes by disk.
  [[nodiscard]] HostId number_of(const Facts& facts, HostId called_as) const {
    const auto is_its = [&](const auto& each) { return each.second == facts.vote.disk; };
    if (const auto last = disks_.find(called_as); last != disks_.end() && is_its(*last)) {
      return called_as;
    }
    const auto known = std::ranges::find_if(disks_, is_its);
    return known != disks_.end() ? known->first : called_as;
  }

  std::mutex mutex_;
  std::map<uint64_t, HostId> by_instance_;
  std::map<HostId, uint64_t> disks_;     // As each host last answered.
  std::map<uint64_t, bool> is_drained_;  // By machine.
};

}  // namespace simclock::cluster
