#pragma once

#include <map>

#include "cluster/protocol/holdings.h"

namespace simclock::cluster {

// Chooses the two members that keep each file. The first is the one whose guests read it. A host's second copies stay
// together on one partner, which can then take over its guests without a fetch, until that partner is much fuller than
// another member.
class Keepers {
 public:
  struct Repair {
    Shipment kept;     // What each member must check or fetch.
    Shipment surplus;  // Copies of packs that are needless once it has.
  };

  // Both must outlive it. It enters its choices in `holdings`.
  Keepers(const Team& team, Holdings& holdings) : team_(team), holdings_(holdings) {}

  // Puts every file of `history` on two members.
  Repair repair(const History& history, const engine::Plan& plan, WallTime now);
  // The second copies of a checkpoint's new pieces.
  Shipment copy(HostId owner, const std::vector<StoredFile>& pieces);

 private:
  [[nodiscard]] double fill_of(HostId host) const;
  [[nodiscard]] HostId emptiest_of(const Hosts& hosts) const;
  [[nodiscard]] Hosts may_partner(HostId first) const;
  HostId partner_for(HostId first);

  const Team& team_;
  Holdings& holdings_;
  std::map<HostId, HostId> partners_;
};

}  // namespace simclock::cluster
