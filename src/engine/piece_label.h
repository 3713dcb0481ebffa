#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "engine/planner.h"
#include "events/decisions.h"

namespace simclock::engine {

// All that must be known of one worker's piece of a checkpoint by those who do not read it.
struct PieceLabel {
  Territory territory;
  Instant first_packet = kNever;  // In true time.
  Instant settled = kNever;       // When the last of its guests settled.
  Instant failed = kNever;        // When the first of them failed.
  std::map<events::Topic, events::Sighting> sightings;
  // As guest::Prospect has them, for all its guests and packets.
  Instant foreseen_until;
  bool is_at_rest = true;
  SIMCLOCK_FIELDS(territory, first_packet, settled, failed, sightings, foreseen_until, is_at_rest)
};

// By the worker that wrote the piece.
using PieceLabels = std::map<uint32_t, PieceLabel>;

// Finds the network pieces that a worker of any plan must read.
class PieceFinder {
 public:
  explicit PieceFinder(const PieceLabels& labels);

  // Only those whose writers had the same ports, if there are any. That is one, or each copier's.
  [[nodiscard]] std::set<uint32_t> pieces_for(const Territory& territory) const;

 private:
  struct Entry {
    Territory::Stretch stretch;
    uint32_t piece;
    uint32_t reach = 0;  // The furthest end of this one and those before it.
  };

  std::unordered_map<uint64_t, std::set<uint32_t>> by_hash_;
  std::vector<Entry> entries_;  // In order.
};

// Under that plan, no packet of the checkpoint is due before this shifted time, unless it was under the old one too.
Instant first_moved_packet(const PieceLabels& labels, const Plan& plan);

}  // namespace simclock::engine
