#pragma once

#include <thread>

#include "cluster/agent/agent.h"

namespace simclock::cluster {

// Rereads this host's copies of the guests' files of ended runs, and fetches those that are damaged or too few. They
// never change and the ledger has their checksums, so this needs no coordinator, and serves runs of any build.
class Mender {
 public:
  // An agent that is restarted every day must still get to it.
  static constexpr Duration kRestAtFirst = 1h;
  static constexpr Duration kRestBetweenRounds = 24h;

  explicit Mender(Agent& agent);

 private:
  void watch(const std::stop_token& stop);
  void mend_run(const std::string& run, const std::stop_token& stop);

  Agent& agent_;
  std::jthread thread_;
};

}  // namespace simclock::cluster
