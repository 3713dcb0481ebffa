#include "cluster/coordinator/bulk_meter.h"

#include <algorithm>

namespace simclock::cluster {
namespace {

// A host keeps its own guests' packs, and what the next checkpoint adds. Second copies go wherever there is room.
constexpr double kDiskForAStoredByte = 1.25;
constexpr uint64_t kLargeBytesOnAHost = 250'000'000;
// Until they are measured: of an image, the part that is memory, and the part that is left once it is compressed.
constexpr double kAssumedShareInMemory = 0.5;
constexpr double kAssumedShareStored = 0.5;

}  // namespace

void BulkMeter::begin_epoch(const engine::Plan& plan) {
  memory_ = memory_by_guest();
  held_.clear();
  guests_.clear();
  for (const engine::WorkerSummary& worker : plan.workers) {
    std::ranges::copy(worker.guests, std::back_inserter(guests_[worker.host]));
  }
}

void BulkMeter::note_checkpoint(BulkByGuest stored) {
  stored_ = std::move(stored);
  stored_bytes_ = 0;
  for (const auto& [guest, bulk] : stored_) {
    stored_bytes_ += bulk.stored_bytes;
  }
}

bool BulkMeter::is_large() const { return stored_bytes_ > kLargeBytesOnAHost * guests_.size(); }

// A host's memory is shared out by the sizes of its guests' images. While it is restoring them it holds too little.
std::vector<uint64_t> BulkMeter::memory_by_guest() const {
  const auto weight_of = [this](GuestId guest) {
    return stored_.contains(guest) ? stored_.at(guest).image_bytes + 1 : 1;
  };
  std::vector<uint64_t> memory = memory_;
  for (const auto& [host, guests] : guests_) {
    double weights = 0;
    uint64_t before = 0;
    for (const GuestId guest : guests) {
      weights += weight_of(guest);
      before += memory_[guest];
    }
    if (const auto held = held_.find(host); held != held_.end()) {
      for (const GuestId guest : guests) {
        memory[guest] = std::max(held->second, before) * (weight_of(guest) / weights);
      }
    }
  }
  return memory;
}

std::vector<engine::Bulk> BulkMeter::estimate() const {
  if (guests_.empty() && stored_.empty()) {
    return {};
  }
  const std::vector<uint64_t> memory = memory_by_guest();
  std::vector<engine::Bulk> bulk(memory.size());
  for (const auto& [guest, stored] : stored_) {
    bulk.at(guest) = stored;
  }
  for (const auto& [host, guests] : guests_) {
    std::ranges::for_each(guests, [&, host = host](GuestId guest) { bulk[guest].last_host = host; });
  }
  for (GuestId guest = 0; guest < bulk.size(); ++guest) {
    engine::Bulk& its = bulk[guest];
    its.memory_bytes = memory[guest] > 0 ? memory[guest] : its.image_bytes * kAssumedShareInMemory;
    const uint64_t image_now = std::max(its.image_bytes, its.memory_bytes);
    const double share_stored =
        its.image_bytes > 0 ? static_cast<double>(its.stored_bytes) / its.image_bytes : kAssumedShareStored;
    its.disk_bytes = image_now - its.memory_bytes + kDiskForAStoredByte * share_stored * image_now;
  }
  return bulk;
}

}  // namespace simclock::cluster
