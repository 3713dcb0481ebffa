#pragma once

#include <cstdint>
#include <string_view>

#include "base/random.h"

namespace simclock::guest {

// Decides which requests fail. It is handed `fault_seed` at each throw, so that a state which is saved before the first
// one serves every such seed.
class FaultDice {
 public:
  FaultDice() = default;
  explicit FaultDice(std::string_view owner) : throws_(0, owner) {}

  bool strikes(double chance, uint64_t fault_seed) {
    return chance > 0 && Random(fault_seed, as_text(bytes_of(throws_.next()))).chance(chance);
  }

 private:
  Random throws_;
};

}  // namespace simclock::guest
