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

bool descends_from(const Ledger& ledger, const Version& commit) {
  return std::ranges::any_of(lineage_of(ledger), [&](const Version& version) {
    return version.epoch == commit.epoch && version.sequence >= commit.sequence;
  });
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

Ledger proven_part_of(Ledger ledger) {
  // Earlier formats prove nothing, and their coordinators announced a ledger as soon as it was committed.
  if (!ledger.last_commit || ledger.proves_its_standing()) {
    return ledger;
  }
  ledger.shown_until = ledger.committed.shown_until;
  ledger.saved_until = ledger.committed.saved_until;
  ledger.checkpoint = ledger.committed.checkpoint;
  if (ledger.checkpoint.at != kNever) {
    ledger.outcome.reset();
  }
  std::erase_if(ledger.logs_by_epoch,
                [last = ledger.last_commit->epoch.number](const EpochLogs& each) { return each.epoch > last; });
  return ledger;
}

Ledger saved_part_of(const Ledger& newest, const std::map<HostId, Vote>& votes) {
  std::vector<Ledger> held;
  for (const auto& [seat, voter] : seat_voters(newest.electorates.back(), voters_of(votes))) {
    held.push_back(votes.at(voter).accepted.value_or(History{}).ledger);
  }
  if (held.size() < newest.electorates.back().size()) {
    return proven_part_of(newest);
  }
  std::ranges::sort(held, std::greater{}, &Ledger::version);
  // A voter that is more than a step behind has been rolled back, and shows nothing.
  const bool is_second_sound = held.size() > 1 && !held[1].electorates.empty() &&
                               held[1].version >= last_proven_commit(newest).value_or(Version{});
  return proven_part_of(is_second_sound ? held[1] : newest);
}

Instant saved_beside_lone_host(const Ledger& ledger, const std::map<HostId, Vote>& others,
                               std::optional<Instant> announced) {
  Instant known = announced.value_or(ledger.announceable_until);
  for (const auto& [host, vote] : others) {
    known = std::max(known, proven_part_of(vote.accepted.value_or(History{}).ledger).saved_until);
  }
  return std::min(known, proven_part_of(ledger).saved_until);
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
  return commit && !newer.ancestors.empty() && !descends_from(newer, *commit);
}

std::optional<std::string> find_other_history(const Ledger& ledger, const std::map<HostId, Vote>& votes,
                                              bool repeatable) {
  std::vector<std::string> names;
  for (const auto& [host, vote] : votes) {
    const bool has_confirmed_another =
        Version{} < vote.confirmed && vote.confirmed < ledger.version && !descends_from(ledger, vote.confirmed);
    if (has_confirmed_another || (vote.accepted && have_parted(ledger, vote.accepted->ledger))) {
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
