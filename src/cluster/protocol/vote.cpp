#include "cluster/protocol/vote.h"

#include <algorithm>

namespace simclock::cluster {

bool Vote::promise(Epoch epoch) {
  promised = std::max(promised, epoch);
  return promised == epoch;
}

bool Vote::accept(const Ledger& ledger, const std::optional<CheckpointManifest>& manifest) {
  if (ledger.version.epoch != promised || (accepted && ledger.version < accepted->ledger.version)) {
    return false;
  }
  if (manifest && manifest->id == ledger.checkpoint) {
    accepted = History{ledger, *manifest};
    return true;
  }
  if (accepted && accepted->manifest.id == ledger.checkpoint) {
    accepted->ledger = ledger;
    return true;
  }
  return false;
}

bool fills_seat(const Electorate& voters, const Electorate::value_type& seat) {
  const auto voter = voters.find(seat.first);
  return voter != voters.end() && (seat.second == kAnyDisk || voter->second == seat.second);
}

bool has_quorum(const std::vector<Electorate>& electorates, const Electorate& voters) {
  const auto votes = [&](const Electorate::value_type& seat) { return fills_seat(voters, seat); };
  return std::ranges::all_of(electorates, [&](const Electorate& electorate) {
    const size_t count = std::ranges::count_if(electorate, votes);
    return 2 * count > electorate.size() || (count > 0 && 2 * count == electorate.size() && votes(*electorate.begin()));
  });
}

std::optional<History> newest_history(const std::map<HostId, Vote>& votes, std::optional<History> known) {
  for (const auto& [host, vote] : votes) {
    if (vote.accepted && (!known || vote.accepted->ledger.version > known->ledger.version)) {
      known = vote.accepted;
    }
  }
  return known;
}

Electorate voters_of(const std::map<HostId, Vote>& votes) {
  Electorate voters;
  for (const auto& [host, vote] : votes) {
    voters.emplace(host, vote.disk);
  }
  return voters;
}

}  // namespace simclock::cluster
