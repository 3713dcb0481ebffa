#include "cluster/protocol/lineage.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>

namespace simclock::cluster {
namespace {

std::vector<Version> lineage_of(const Ledger& ledger) {
  std::vector<Version> versions = ledger.ancestors;
  versions.push_back(ledger.version);
  return versions;
}

// What both histories have recorded before this is the same, in the same logs.
Instant parting_instant(const Ledger& one, const Ledger& other) {
  Instant parting = kNever;
  for (const auto& [own, others] : {std::tie(one, other), std::tie(other, one)}) {
    const std::vector<Version> lineage = lineage_of(own);
    const std::vector<Version> foreign = lineage_of(others);
    const auto first_own = std::ranges::mismatch(lineage, foreign, {}, &Version::epoch, &Version::epoch).in1;
    if (first_own == lineage.end()) {
      continue;
    }
    const auto logs = std::ranges::lower_bound(own.logs_by_epoch, first_own->epoch.number, {}, &EpochLogs::epoch);
    parting = std::min(parting, logs == own.logs_by_epoch.end() ? own.final_until() : logs->takes_over_at);
  }
  return parting;
}

// The ledger, knowing of the commit that the vote's host has been told of.
Ledger with_confirmation(Ledger ledger, const Vote& vote) {
  if (!ledger.last_commit || vote.confirmed <= *ledger.last_commit || !descends_from(ledger, vote.confirmed)) {
    return ledger;
  }
  ledger.last_commit = vote.confirmed;
  if (Standing& committed = ledger.committed; vote.confirmed == ledger.version) {
    committed = ledger.standing();
  } else {
    committed.saved_until = std::max(committed.saved_until, std::min(vote.confirmed_until, ledger.shown_until));
    committed.shown_until = std::max(committed.shown_until, committed.saved_until);
  }
  return ledger;
}

// What the ledger and the votes prove together.
Ledger proven_with(Ledger ledger, std::span<const Vote* const> votes) {
  for (const Vote* vote : votes) {
    ledger = with_confirmation(std::move(ledger), *vote);
  }
  ledger = proven_part_of(std::move(ledger));
  // A host that goes on alone calls saved only what it knew the other to prove. So an older proof may say more, and a
  // command may have gone by it.
  const auto heed = [&, last = ledger.last_commit](const std::optional<Proof>& proof) {
    const bool says_more = proof && proof->commit <= last && proof->saved_until > ledger.saved_until &&
                           proof->saved_until <= ledger.shown_until && descends_from(ledger, proof->commit);
    if (says_more) {
      ledger.last_commit = proof->commit;
      ledger.saved_until = ledger.committed.saved_until = proof->saved_until;
    }
    return says_more;
  };
  for (const Vote* vote : votes) {
    // A host is told of a commit only if another can prove it too.
    if (heed(Proof{vote->confirmed, vote->confirmed_until})) {
      ledger.announceable_until = ledger.saved_until;
    }
  }
  for (const Vote* vote : votes) {
    heed(proof_in(vote->ledger()));
  }
  return ledger;
}

// That which as many voters have reached as keep a copy, if all of them answer. Otherwise an earlier command may have
// gone by a voter that is silent now, so it is the newest.
Ledger ledger_to_go_by(const Ledger& newest, const std::map<HostId, Vote>& votes) {
  std::vector<Ledger> held;
  for (const auto& [seat, voter] : seat_voters(newest.electorates.back(), voters_of(votes))) {
    held.push_back(votes.at(voter).ledger());
  }
  if (held.size() < newest.electorates.back().size()) {
    return newest;
  }
  // An epoch's first ledger proves no more than the one that it went on from, which need not have been the newest.
  std::ranges::sort(held, std::greater{},
                    [](const Ledger& each) { return std::pair(last_proven_commit(each), each.version); });
  // A voter that is more than a step behind has been rolled back, and shows nothing.
  std::erase_if(held, [proven = last_proven_commit(newest).value_or(Version{})](const Ledger& each) {
    return each.electorates.empty() || each.version < proven;
  });
  const size_t copies = std::min<size_t>(held.size(), newest.wanted_copies);
  return copies > 1 ? held[copies - 1] : newest;
}

}  // namespace

bool descends_from(const Ledger& ledger, const Version& commit) {
  return std::ranges::any_of(lineage_of(ledger), [&](const Version& version) {
    return version.epoch == commit.epoch && version.sequence >= commit.sequence;
  });
}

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
  if (newest.electorates.empty()) {
    return newest;
  }
  std::vector<const Vote*> all;
  std::ranges::transform(votes, std::back_inserter(all), [](const auto& each) { return &each.second; });
  return proven_with(ledger_to_go_by(newest, votes), all);
}

std::optional<Proof> proof_in(const Ledger& ledger) {
  return ledger.last_commit > Version{} ? std::optional(Proof{*ledger.last_commit, ledger.committed.saved_until})
                                        : std::nullopt;
}

bool has_proof(const Vote& vote, const Ledger& saved) {
  const Ledger own = proven_with(vote.ledger(), std::array{&vote});
  return own.saved_until >= saved.saved_until && (own.outcome || !saved.outcome) && !have_parted(own, saved);
}

bool lacks_proof(const Vote& vote, const Ledger& saved) {
  const std::optional<Proof> proof = proof_in(saved);
  return proof && descends_from(vote.ledger(), proof->commit) && !has_proof(vote, saved);
}

bool may_forget_proof(const Vote& vote, const Ledger& saved) {
  return has_proof(vote, saved) && std::max(vote.ledger().announceable_until, vote.confirmed_until) < saved.saved_until;
}

Instant saved_beside_lone_host(const Ledger& ledger, const std::map<HostId, Vote>& others) {
  Instant known = ledger.announceable_until;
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

bool prevails(const Ledger& one, const Ledger& other) {
  const auto merit = [](const Ledger& ledger) {
    const Ledger proven = proven_part_of(ledger);
    const bool has_saved_end = proven.outcome && proven.saved_until >= proven.outcome->end;
    return std::tuple(proven.saved_until, has_saved_end, ledger.members().size() > 1, ledger.version);
  };
  return have_parted(one, other) ? merit(one) > merit(other) : one.version > other.version;
}

std::optional<History> newest_history(const std::map<HostId, Vote>& votes, const std::optional<History>& known) {
  std::vector<const History*> histories(known ? 1 : 0, known ? &*known : nullptr);
  for (const auto& [host, vote] : votes) {
    if (vote.accepted) {
      histories.push_back(&*vote.accepted);
    }
  }
  // So each history is first met at its newest ledger, and no older one of the same can displace that.
  std::ranges::stable_sort(histories, std::greater{}, [](const History* each) { return each->ledger.version; });
  const History* best = nullptr;
  for (const History* each : histories) {
    best = best == nullptr || prevails(each->ledger, best->ledger) ? each : best;
  }
  return best == nullptr ? std::nullopt : std::optional(*best);
}

bool is_behind(const Ledger& ledger, const std::map<HostId, Vote>& votes) {
  return std::ranges::any_of(votes, [&](const auto& each) {
    const Vote& vote = each.second;
    return is_of_other_history(vote, ledger) ? vote.confirmed_until > ledger.shown_until
                                             : vote.confirmed > ledger.version;
  });
}

bool is_of_other_history(const Vote& vote, const Ledger& ledger) {
  const bool has_confirmed_another =
      Version{} < vote.confirmed && vote.confirmed < ledger.version && !descends_from(ledger, vote.confirmed);
  return has_confirmed_another || (vote.accepted && have_parted(ledger, vote.accepted->ledger));
}

std::optional<Instant> saved_apart_from(const Ledger& ledger, const Vote& vote) {
  if (!is_of_other_history(vote, ledger)) {
    return std::nullopt;
  }
  if (!vote.accepted) {
    return vote.confirmed_until;
  }
  const Ledger& other = vote.accepted->ledger;
  const Instant saved = std::max(vote.confirmed_until, proven_part_of(other).saved_until);
  // Formats before the fourth do not say where an epoch took over.
  const Instant parting = parting_instant(ledger, other);
  return saved > parting || parting == kNever ? std::optional(saved) : std::nullopt;
}

std::optional<OtherHistory> find_other_history(const Ledger& ledger, const std::map<HostId, Vote>& votes,
                                               bool repeatable) {
  Hosts hosts;
  bool has_saved = false;
  for (const auto& [host, vote] : votes) {
    if (is_of_other_history(vote, ledger)) {
      hosts.insert(host);
      has_saved |= saved_apart_from(ledger, vote).has_value();
    }
  }
  if (hosts.empty()) {
    return std::nullopt;
  }
  const char* upshot = repeatable ? "The run repeats exactly, so this changes no result"
                       : has_saved
                           ? "With `cpu: measured` they differ; `simclock resume --as-new-run` goes on from one of them"
                           : "None of that was saved, so this changes no result";
  return OtherHistory{
      fmt::format(
          "the run has two histories, since disks were rolled back: what {} {} is not what the others went on from. {}",
          host_names(hosts), has_saved ? "saved" : "recorded", upshot),
      has_saved && !repeatable};
}

}  // namespace simclock::cluster
