#pragma once

#include <list>
#include <mutex>
#include <string>

#include "cluster/transport/greeting.h"

namespace simclock::cluster {

// Which host this agent is in each run that it has joined. Any thread may call it, and none waits for the disk.
class OwnNumbers {
 public:
  using Entries = std::list<std::pair<std::string, HostId>>;

  Entries::iterator add(const std::string& run, HostId host) {
    const std::scoped_lock lock(mutex_);
    return entries_.emplace(entries_.end(), run, host);
  }

  void remove(Entries::iterator entry) {
    const std::scoped_lock lock(mutex_);
    entries_.erase(entry);
  }

  JoinedAs in(const std::string& run) {
    const std::scoped_lock lock(mutex_);
    JoinedAs answer;
    for (const auto& [its_run, host] : entries_) {
      if (its_run == run) {
        answer.hosts.insert(host);
      }
    }
    return answer;
  }

 private:
  std::mutex mutex_;
  Entries entries_;
};

}  // namespace simclock::cluster
