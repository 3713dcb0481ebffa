#include "cluster/protocol/vote.h"

#include <algorithm>

#include "cluster/protocol/sealed_past.h"

namespace simclock::cluster {
namespace {

const Ledger kNoLedger;

// Any two of the quorums that this gives have a host in common: either one has both voters, or both are quorums of all.
Electorate seats_to_count(const Ledger& ledger, size_t position, const Electorate& voters) {
  Electorate seats = ledger.electorates[position];
  if (ledger.absentees.contains(position) && seat_voters(seats, voters).size() == 1) {
    seats.merge(ledger.absentees_of(position));
  }
  return seats;
}

}  // namespace

const Ledger& Vote::ledger() const { return accepted ? accepted->ledger : kNoLedger; }

bool Vote::promise(Epoch epoch) {
  promised = std::max(promised, epoch);
  return promised == epoch;
}

bool Vote::accept(const Ledger& ledger, const std::optional<CheckpointManifest>& manifest) {
  if (ledger.version.epoch != promised || (accepted && ledger.version < accepted->ledger.version)) {
    return false;
  }
  std::optional<Ledger> whole = unsealed(ledger, accepted ? accepted->ledger : Ledger{});
  if (whole && manifest && manifest->id == ledger.checkpoint) {
    accepted = History{std::move(*whole), *manifest};
    return true;
  }
  if (whole && accepted && accepted->manifest.id == ledger.checkpoint) {
    accepted->ledger = std::move(*whole);
    return true;
  }
  return false;
}

bool fills_seat(const Electorate& voters, const Electorate::value_type& seat) {
  const auto voter = voters.find(seat.first);
  return voter != voters.end() && (seat.second == kAnyDisk || voter->second == seat.second);
}

std::map<HostId, HostId> seat_voters(const Electorate& electorate, const Electorate& voters) {
  std::map<HostId, HostId> seated;
  for (const auto& seat : electorate) {
    if (fills_seat(voters, seat)) {
      seated.emplace(seat.first, seat.first);
      continue;
    }
    // Copies of one disk may have a seat each, and one of them must not fill both.
    if (const auto voter = std::ranges::find(voters, seat.second, &Electorate::value_type::second);
        voter != voters.end() && std::ranges::count(electorate, seat.second, &Electorate::value_type::second) == 1) {
      seated.emplace(seat.first, voter->first);
    }
  }
  return seated;
}

bool has_quorum(const std::vector<Electorate>& electorates, const Electorate& voters) {
  return std::ranges::all_of(electorates, [&](const Electorate& electorate) {
    const std::map<HostId, HostId> seated = seat_voters(electorate, voters);
    const size_t count = seated.size();
    return 2 * count > electorate.size() ||
           (count > 0 && 2 * count == electorate.size() && seated.contains(electorate.begin()->first));
  });
}

std::optional<Electorate> unmet_electorate(const Ledger& ledger, const Electorate& voters) {
  for (size_t position = 0; position < ledger.electorates.size(); ++position) {
    if (Electorate seats = seats_to_count(ledger, position, voters); !has_quorum({seats}, voters)) {
      return seats;
    }
  }
  return std::nullopt;
}

Hosts electors_among(const Ledger& ledger, const Electorate& voters) {
  Hosts electors;
  for (size_t position = 0; position < ledger.electorates.size(); ++position) {
    for (const auto& [seat, voter] : seat_voters(seats_to_count(ledger, position, voters), voters)) {
      electors.insert(voter);
    }
  }
  return electors;
}

Electorate voters_of(const std::map<HostId, Vote>& votes) {
  Electorate voters;
  for (const auto& [host, vote] : votes) {
    voters.emplace(host, vote.disk);
  }
  return voters;
}

}  // namespace simclock::cluster
