#include "cluster/protocol/lineage.h"

#include <fmt/format.h>

#include <algorithm>

namespace simclock::cluster {
namespace {

std::vector<Version> lineage_of(const Ledger& ledger) {
  std::vector<Version> versions = ledger.ancestors;
  versions.push_back(ledger.version);
  return versions;
}

}  // namespace

std::optional<Version> last_proven_commit(const Ledger& ledger) {
  if (ledger.last_commit) {
    return ledger.last_commit == Version{} ? std::nullopt : ledger.last_commit;
  }
  // In earlier formats there is only the rule that ledgers are proposed one at a time.
  std::optional<Version> proven;
  for (const Version& version : lineage_of(ledger)) {
    proven = version.sequence > 1 ? Version{version.epoch, version.sequence - 1} : proven;
  }
  return proven;
}

bool was_never_committed(const Ledger& ledger, const std::map<HostId, Vote>& votes) {
  const Electorate voters = voters_of(votes);
  const Version proven = last_proven_commit(ledger).value_or(Version{});
  size_t have_it = 0;
  bool one_is_a_step_behind = false;
  for (const auto& seat : ledger.electorates.back()) {
    if (fills_seat(voters, seat) && votes.at(seat.first).accepted) {
      const Version its = votes.at(seat.first).accepted.value_or(History{}).ledger.version;
      have_it += its >= ledger.version ? 1 : 0;
      // One that is further behind has been rolled back, and proves nothing.
      one_is_a_step_behind |= proven <= its && its < ledger.version;
    }
  }
  return one_is_a_step_behind && 2 * have_it <= ledger.electorates.back().size();
}

History founding_history(uint32_t hosts) {
  History history;
  Electorate& everyone = history.ledger.electorates.emplace_back();
  for (HostId host = 0; host < hosts; ++host) {
    everyone.emplace(host, kAnyDisk);
  }
  return history;
}

bool have_parted(const Ledger& one, const Ledger& other) {
  const auto& [older, newer] = one.version < other.version ? std::tie(one, other) : std::tie(other, one);
  const std::optional<Version> commit = last_proven_commit(older);
  // Formats before the third list no ancestors.
  return commit && !newer.ancestors.empty() && std::ranges::none_of(lineage_of(newer), [&](const Version& version) {
           return version.epoch == commit->epoch && version.sequence >= commit->sequence;
         });
}

std::optional<std::string> find_other_history(const Ledger& ledger, const std::map<HostId, Vote>& votes,
                                              bool repeatable) {
  std::vector<std::string> names;
  for (const auto& [host, vote] : votes) {
    if (vote.accepted && have_parted(ledger, vote.accepted->ledger)) {
      names.push_back(host_name(host));
    }
  }
  if (names.empty()) {
    return std::nullopt;
  }
  return fmt::format(
      "the run has two histories, since disks were rolled back: what {} saved is not what the others went on from. {}",
      fmt::join(names, ", "),
      repeatable ? "The run repeats exactly, so this changes no result"
                 : "With `cpu: measured` they differ; `simclock resume --as-new-run` goes on from one of them");
}

}  // namespace simclock::cluster
