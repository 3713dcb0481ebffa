#pragma once

#include <map>
#include <optional>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// That a ledger was committed, and what it called saved.
struct Proof {
  Version commit;
  Instant saved_until;
  SIMCLOCK_FIELDS(commit, saved_until)
};

// An agent's part in the agreement. After a change it must be on disk before the agent answers.
struct Vote {
  uint64_t disk = 0;  // Drawn afresh whenever the agent finds no sound vote on its disk.
  Epoch promised;
  std::optional<History> accepted;
  Version confirmed;        // The last commit that this host has been told of apart from its ledger.
  Instant confirmed_until;  // What that one called saved.

  // Both are empty if it has accepted none.
  [[nodiscard]] const Ledger& ledger() const;
  [[nodiscard]] Version version() const { return ledger().version; }

  // Both return whether the agent agrees.
  bool promise(Epoch epoch);
  // `manifest` may be left out if the ledger's checkpoint is that of the last one accepted, and likewise its past.
  bool accept(const Ledger& ledger, const std::optional<CheckpointManifest>& manifest);

  SIMCLOCK_FIELDS(disk, promised, accepted, confirmed, confirmed_until)
};

// Under the seat's own number.
bool fills_seat(const Electorate& voters, const Electorate::value_type& seat);

// For each seat that is filled, the number that its voter has now. Promises are kept by disks, so a seat stays with its
// disk even if that has had to leave its number to a successor.
std::map<HostId, HostId> seat_voters(const Electorate& electorate, const Electorate& voters);

// Whether, in each electorate, `voters` are a majority, or exactly half with its lowest-numbered host.
bool has_quorum(const std::vector<Electorate>& electorates, const Electorate& voters);

// The first in which `voters` lack the quorum that the ledger asks for. Of two voters with absentees, the
// lower-numbered has no casting vote. Either one will do instead, among a quorum of the two and the absentees.
std::optional<Electorate> unmet_electorate(const Ledger& ledger, const Electorate& voters);

// Those of `voters` whose word counts in the ledger's electorates. An absentee's does only while there is a tie.
Hosts electors_among(const Ledger& ledger, const Electorate& voters);

Electorate voters_of(const std::map<HostId, Vote>& votes);

}  // namespace simclock::cluster
