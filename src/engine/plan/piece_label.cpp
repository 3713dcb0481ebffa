#include "engine/piece_label.h"

#include <algorithm>
#include <unordered_set>

namespace simclock::engine {

PieceFinder::PieceFinder(const PieceLabels& labels) {
  for (const auto& [piece, label] : labels) {
    if (label.territory.hash != 0) {
      by_hash_[label.territory.hash].insert(piece);
    }
    for (const Territory::Stretch& stretch : label.territory.stretches) {
      entries_.push_back({stretch, piece});
    }
  }
  std::ranges::sort(entries_, {}, &Entry::stretch);
  for (uint32_t reach = 0; Entry & entry : entries_) {
    entry.reach = reach = std::max(reach, entry.stretch.second);
  }
}

std::set<uint32_t> PieceFinder::pieces_for(const Territory& territory) const {
  if (const auto same = by_hash_.find(territory.hash); same != by_hash_.end()) {
    return same->second;
  }
  std::set<uint32_t> pieces;
  for (const auto& [first, end] : territory.stretches) {
    for (auto entry = std::ranges::upper_bound(entries_, first, {}, &Entry::reach);
         entry != entries_.end() && entry->stretch.first < end; ++entry) {
      if (entry->stretch.second > first) {
        pieces.insert(entry->piece);
      }
    }
  }
  return pieces;
}

Instant first_moved_packet(const PieceLabels& labels, const Plan& plan) {
  std::unordered_set<uint64_t> hashes;
  Duration greatest_offset{};
  for (const WorkerSummary& worker : plan.workers) {
    hashes.insert(worker.territory.hash);
    greatest_offset = std::max(greatest_offset, worker.territory.greatest_offset);
  }
  Instant first = kNever;
  for (const auto& [piece, label] : labels) {
    if (label.first_packet < kNever && !hashes.contains(label.territory.hash)) {
      first = std::min(first, std::max(label.first_packet - greatest_offset, kStart));
    }
  }
  return first;
}

}  // namespace simclock::engine
