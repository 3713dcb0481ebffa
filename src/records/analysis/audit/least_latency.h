#pragma once

// Holds packets against the topology. It works the shortest paths out for itself, so that it does not share the
// simulator's mistakes.

#include <vector>

#include "records/analysis/audit/findings.h"
#include "records/analysis/audit/shortest_paths.h"
#include "records/analysis/saved_run.h"

namespace simclock::records {

// For one destination: the quickest packet from each source.
class QuickestPackets {
 public:
  struct Entry {
    GuestId source = 0;
    Duration between_routers = kForever;  // Its latency, less both access links' share.
    Instant sent;
  };

  void prefetch(uint32_t flow) const {
    if (flow < by_flow_.size()) {
      __builtin_prefetch(&by_flow_[flow]);
    }
  }

  void note(uint32_t flow, const Entry& packet) {
    if (flow >= by_flow_.size()) {
      by_flow_.resize(flow + 1, {.source = packet.source});
    }
    Entry& entry = by_flow_[flow];
    if (entry.source != packet.source) [[unlikely]] {
      retire(entry);
      entry = packet;
    } else if (packet.between_routers < entry.between_routers) {
      entry = packet;
    }
  }

  // One for each source.
  const std::vector<Entry>& finish();

 private:
  void retire(const Entry& entry);
  void compact();

  std::vector<Entry> by_flow_;
  std::vector<Entry> retired_;  // From flow numbers that have since been given to other flows.
  size_t compacted_ = 0;
};

// Each link at the best that it ever is, for the smallest packet.
ShortestPaths best_case_paths(const scenario::Network& network);

// `quickest` is by destination.
void check_least_latency(const SavedRun& run, const ShortestPaths& paths, const std::vector<QuickestPackets*>& quickest,
                         Findings& findings);

}  // namespace simclock::records
