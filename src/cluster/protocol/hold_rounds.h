#pragma once

#include <cstdint>
#include <optional>

namespace simclock::cluster {

// A host's side of one epoch's standstills. It obeys each round once: a checkpoint that was written a second time would
// no longer be the one that the ledger names.
class HoldRounds {
 public:
  // Each returns whether the order is to be carried out.
  bool begin(uint64_t round) {
    if (round <= latest_) {
      return false;
    }
    latest_ = round;
    is_open_ = true;
    return true;
  }
  bool end(uint64_t round) {
    if (current() != round) {
      return false;
    }
    is_open_ = false;
    return true;
  }

  // While the workers hold.
  [[nodiscard]] std::optional<uint64_t> current() const { return is_open_ ? std::optional(latest_) : std::nullopt; }

 private:
  uint64_t latest_ = 0;  // Rounds count from 1.
  bool is_open_ = false;
};

}  // namespace simclock::cluster
