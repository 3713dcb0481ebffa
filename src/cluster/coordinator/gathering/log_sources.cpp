#include "cluster/coordinator/gathering/log_sources.h"

#include "cluster/transport/mailbox.h"

namespace simclock::cluster {

void LogSources::note_files(HostId host, const Inventory& inventory) {
  for (const auto& [name, length] : inventory) {
    holders_[name].insert(host);
  }
}

std::vector<HostId> LogSources::in_order(const std::string& log) {
  std::vector<HostId> hosts = hosts_;
  if (const auto holders = holders_.find(log); holders != holders_.end()) {
    std::stable_partition(hosts.begin(), hosts.end(), [&](HostId host) { return holders->second.contains(host); });
  }
  return order_.sorted(std::move(hosts));
}

bool LogSources::await(WallTime stuck_since, const std::stop_token& stop) {
  constexpr Duration kRest = 250ms;
  {
    const std::scoped_lock lock(mutex_);
    has_given_up_ |= WallClock::now() - stuck_since >= patience_;
    if (has_given_up_) {
      return false;
    }
  }
  return sleep_for(kRest, stop);
}

}  // namespace simclock::cluster
