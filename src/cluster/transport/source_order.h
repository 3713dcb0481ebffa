#pragma once

#include <algorithm>
#include <mutex>
#include <vector>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// Puts the hosts that were last out of reach last, since each try may take a timeout. Any thread may call it.
class SourceOrder {
 public:
  std::vector<HostId> sorted(std::vector<HostId> hosts) {
    const std::scoped_lock lock(mutex_);
    for (const HostId host : out_of_reach_) {
      if (std::erase(hosts, host) > 0) {
        hosts.push_back(host);
      }
    }
    return hosts;
  }

  void note_out_of_reach(HostId host) {
    const std::scoped_lock lock(mutex_);
    std::erase(out_of_reach_, host);
    out_of_reach_.push_back(host);
  }

 private:
  std::mutex mutex_;
  std::vector<HostId> out_of_reach_;
};

}  // namespace simclock::cluster
