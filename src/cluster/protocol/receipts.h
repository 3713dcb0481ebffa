#pragma once

#include <map>

#include "cluster/protocol/messages.h"
#include "cluster/protocol/pruning.h"

namespace simclock::cluster {

// What each host has itself said, in this epoch, that it has checked and synced. It knows nothing of where copies are
// meant to lie, so a ledger that is held against it does not rest on the code that places them.
class Receipts {
 public:
  void note(HostId host, const StoredFile& file);
  void on_ordered(HostId host, const Obtain& order);
  void on_obtained(HostId host, const Obtained& answer);

  void forget(HostId host);
  void forget(const Pruning& pruning);

  [[nodiscard]] Hosts holders_of(const StoredFile& file) const;

 private:
  std::map<HostId, std::map<uint64_t, std::vector<StoredFile>>> ordered_;  // By the order's id.
  std::map<std::string, std::map<HostId, uint64_t>> lengths_;
};

}  // namespace simclock::cluster
