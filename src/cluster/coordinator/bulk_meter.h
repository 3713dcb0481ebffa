#pragma once

#include <map>
#include <vector>

#include "cluster/protocol/protocol_io.h"

namespace simclock::cluster {

// Estimates the room that each guest needs, from the last checkpoint and from what its host's workers have held since.
class BulkMeter {
 public:
  explicit BulkMeter(size_t guests) : memory_(guests) {}

  void begin_epoch(const engine::Plan& plan);
  void note_memory(HostId host, uint64_t bytes) { held_[host] = std::max(held_[host], bytes); }
  void note_checkpoint(BulkByGuest stored);

  [[nodiscard]] bool has_checkpoint() const { return !stored_.empty(); }
  [[nodiscard]] uint64_t stored_bytes() const { return stored_bytes_; }
  // Whether it takes seconds to copy a host's packs.
  [[nodiscard]] bool is_large() const;
  // By guest; empty while nothing is known.
  [[nodiscard]] std::vector<engine::Bulk> estimate() const;

 private:
  [[nodiscard]] std::vector<uint64_t> memory_by_guest() const;

  BulkByGuest stored_;
  uint64_t stored_bytes_ = 0;
  std::map<HostId, std::vector<GuestId>> guests_;
  std::map<HostId, uint64_t> held_;  // The most in this epoch.
  std::vector<uint64_t> memory_;     // By guest, in the last epoch that showed it.
};

}  // namespace simclock::cluster
