#pragma once

#include <vector>

#include "cluster/protocol/ledger.h"
#include "records/segment.h"

namespace simclock::cluster {

// The latest instant, up to `frontier`, such that every packet sent before it has its fate recorded.
Instant settled_until(Instant frontier, const Unresolved& unresolved);

// Works out how far one epoch's segments reach.
class Watermark {
 public:
  Watermark(const CheckpointManifest& restored, size_t workers);

  // Each worker's segments come in order.
  void add(uint32_t worker, const records::SegmentSummary& segment);

  // Every worker's records before this have been added. kNever once all have finished.
  [[nodiscard]] Instant frontier() const;
  [[nodiscard]] Instant settled() const { return settled_until(frontier(), unresolved_); }

  // Starts to work out what is unresolved at `cut`, which no worker has passed yet.
  void mark(Instant cut);
  // Complete once the frontier has reached the cut.
  [[nodiscard]] const Unresolved& unresolved_at_cut() const { return unresolved_at_cut_; }

 private:
  Instant began_at_;
  std::vector<Instant> reached_;
  std::multiset<Instant> in_order_;
  Unresolved unresolved_;
  Instant cut_;
  Unresolved unresolved_at_cut_;
};

}  // namespace simclock::cluster
