#include "cluster/protocol/watermark.h"

#include <algorithm>
#include <utility>

namespace simclock::cluster {
namespace {

void add_to(Unresolved& sum, const Unresolved& more) {
  for (const auto& [interval, packets] : more) {
    if ((sum[interval] += packets) == 0) {
      sum.erase(interval);
    }
  }
}

}  // namespace

Instant settled_until(Instant frontier, const Unresolved& unresolved) {
  return unresolved.empty() ? frontier : std::min(frontier, kStart + unresolved.begin()->first * records::kInterval);
}

Watermark::Watermark(const CheckpointManifest& restored, size_t workers)
    : began_at_(restored.id.at),
      reached_(workers, restored.id.at),
      in_order_(reached_.begin(), reached_.end()),
      unresolved_(restored.unresolved) {}

void Watermark::add(uint32_t worker, const records::SegmentSummary& segment) {
  // The tape of a worker that has survived a fault may begin before the checkpoint.
  if (segment.from < began_at_) {
    return;
  }
  in_order_.extract(std::exchange(reached_.at(worker), segment.until));
  in_order_.insert(segment.until);
  add_to(unresolved_, segment.unresolved);
  if (segment.from < cut_) {
    add_to(unresolved_at_cut_, segment.unresolved);
  }
}

Instant Watermark::frontier() const { return in_order_.empty() ? kNever : *in_order_.begin(); }

void Watermark::mark(Instant cut) {
  cut_ = cut;
  unresolved_at_cut_ = unresolved_;
}

}  // namespace simclock::cluster
