#pragma once

// Most of a ledger is its *past*, which seldom changes within an epoch: the voters, the ancestors, the logs of earlier
// epochs and all but the last recovery. Whoever has had it once is given only its hash from then on.

#include <optional>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// For one series of ledgers, whose reader gets each of them or at least each whole one.
class PastSealer {
 public:
  // Sealed if the one before had the same past, and otherwise whole.
  Ledger next(Ledger ledger);

 private:
  uint64_t last_seal_ = 0;
};

// `ledger` made whole, if it is so already or `earlier` has its past.
std::optional<Ledger> unsealed(Ledger ledger, Ledger earlier);

}  // namespace simclock::cluster
