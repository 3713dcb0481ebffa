#pragma once

#include <deque>
#include <functional>
#include <unordered_map>
#include <vector>

#include "records/analysis/journeys.h"

namespace simclock::records {

// Records without turns do not tell in which order a guest sent to several connections at one instant, so a replay of
// them can go wrong. This takes the hops from each journey that the trace does not vouch for.
class Doubts {
 public:
  Doubts(network::PortNumbering ports, std::function<void(const Journey&)> take)
      : ports_(ports), take_(std::move(take)) {}

  // Every packet of the run, in the order in which they were sent.
  void add(const Journey& journey);
  void finish();

 private:
  void judge_burst();
  void doubt(Journey& journey);
  void pass_on_before(Instant sent);

  network::PortNumbering ports_;
  std::function<void(const Journey&)> take_;
  std::vector<Journey> burst_;
  std::deque<Journey> under_way_;  // A packet that is sent later may still meet them.
  // Until when a packet in doubt may have been at each port, or at any.
  std::unordered_map<network::PortId, Instant> doubted_until_;
  Instant all_doubted_until_ = Instant::min();
};

}  // namespace simclock::records
