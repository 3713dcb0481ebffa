#pragma once

#include <algorithm>
#include <functional>
#include <limits>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// How many hosts and machines have a checked copy of the file that has fewest. Users are told of no more than these.
struct CopyCount {
  uint32_t hosts = std::numeric_limits<uint32_t>::max();
  uint32_t machines = std::numeric_limits<uint32_t>::max();

  void add_file(const Hosts& holders, const std::function<uint64_t(HostId)>& machine_of) {
    std::set<uint64_t> apart;
    std::ranges::transform(holders, std::inserter(apart, apart.end()), machine_of);
    hosts = std::min<uint32_t>(hosts, holders.size());
    machines = std::min<uint32_t>(machines, apart.size());
  }
};

}  // namespace simclock::cluster
