#pragma once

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
    if (facts.host == host) {
      disks_[host] = facts.vote.disk;
    }
  }

  // For one that answers later. Returns why it cannot be this host, if so.
  std::optional<std::string> claim(HostId host, const Facts& facts) {
    const std::scoped_lock lock(mutex_);
    const auto holder = disks_.find(facts.host.value_or(host));
    const bool was_replaced = holder != disks_.end() && holder->second != facts.vote.disk;
    const HostId its =
        by_instance_.try_emplace(facts.instance, was_replaced ? host : facts.host.value_or(host)).first->second;
    return its == host ? std::nullopt : std::optional("its agent is " + host_name(its) + " of this run");
  }

 private:
  std::mutex mutex_;
  std::map<uint64_t, HostId> by_instance_;
  std::map<HostId, uint64_t> disks_;  // Of those that kept the number in their data.
};

}  // namespace simclock::cluster
