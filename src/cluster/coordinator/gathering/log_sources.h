#pragma once

#include <mutex>
#include <stop_token>
#include <vector>

#include "cluster/transport/source_order.h"

namespace simclock::cluster {

// The hosts that old logs are read from. Any thread may call it.
class LogSources {
 public:
  // `patience` is for hosts that are out of reach, once a log is found on no other.
  LogSources(const Hosts& hosts, Duration patience) : hosts_(hosts.begin(), hosts.end()), patience_(patience) {}

  // Before any log is read. A host that seems to have one is asked for it first.
  void note_files(HostId host, const Inventory& inventory);

  std::vector<HostId> in_order(const std::string& log);
  void note_out_of_reach(HostId host) { order_.note_out_of_reach(host); }

  // Rests, and returns whether they are worth another try for a log that has got no further since then.
  bool await(WallTime stuck_since, const std::stop_token& stop);

 private:
  std::mutex mutex_;
  std::vector<HostId> hosts_;
  std::map<std::string, Hosts> holders_;
  SourceOrder order_;
  Duration patience_;
  bool has_given_up_ = false;  // So that no other log waits as long again.
};

}  // namespace simclock::cluster
