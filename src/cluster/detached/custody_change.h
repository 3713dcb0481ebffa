#pragma once

#include "cluster/detached/canvass.h"

namespace simclock::cluster {

// Leaves a run to its hosts, or takes it from them, by an epoch of one ledger in which nothing else changes. That needs
// no files and no workers, and only a quorum, since any later election meets one of those.
struct CustodyChange {
  enum class Result : uint8_t { kCommitted, kDeclined, kNoQuorum };

  // As in an Epoch. It is that of the coordinator whose last word this is, if it is one's.
  uint32_t coordinator = 0;
  // What is to follow that ledger. Nothing if the change is not for it.
  std::function<std::optional<Custody>(const Ledger&)> decide;
  bool outbids = false;    // A coordinator that has called an election since the canvass.
  bool gives_way = false;  // To a command that has come since the canvass.

  // `found` is a canvass of `hosts`. No host is disturbed unless that shows a quorum, and a ledger that the change is
  // for. It may be tried again after kNoQuorum.
  Result commit(const AddressBook& hosts, const Canvass& found, const std::stop_token& stop = {}) const;
};

// Ends the hosts' custody in that term, whoever coordinates.
CustodyChange end_of_term(uint64_t term, Bulletin last_word, uint32_t coordinator = random_id());

}  // namespace simclock::cluster
