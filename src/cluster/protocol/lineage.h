#pragma once

// Disks that are rolled back forget their promises, and the run may then go on without what was committed. No protocol
// can prevent that, but any two ledgers show it.

#include <map>
#include <optional>
#include <string>

#include "cluster/protocol/vote.h"

namespace simclock::cluster {

// That a host accepted a ledger does not show that it was committed. This is the newest that it does show to be.
std::optional<Version> last_proven_commit(const Ledger& ledger);

// `ledger`, less what it does not itself prove to have been committed.
Ledger proven_part_of(Ledger ledger);

// What a command that commits nothing may call saved, if `newest` is the newest of `votes`. It is no less than a
// coordinator has announced, if any voter of that time answers. If all answer, as many can prove it as keep a copy.
// Before the command says so, it must give proof_in the result to each host that lacks_proof. If two then
// have it, it must also give that to each that may_forget_proof.
Ledger saved_part_of(const Ledger& newest, const std::map<HostId, Vote>& votes);

// Nothing if the ledger proves no commit, or is of a format that does not say what that saved.
std::optional<Proof> proof_in(const Ledger& ledger);

// Whether the vote has the ledger that was committed, or a later one, but does not show by itself that it is saved.
bool lacks_proof(const Vote& vote, const Ledger& saved);
// Whether it does show that.
bool has_proof(const Vote& vote, const Ledger& saved);
// Whether it does, but does not know that another host can too. It would call less saved if it went on alone.
bool may_forget_proof(const Vote& vote, const Ledger& saved);

// Whether the ledger is that commit's own, or goes on from it.
bool descends_from(const Ledger& ledger, const Version& commit);

// What stays saved when one host goes on alone from `ledger`, which the others may lack. What only the lone host can
// prove is not saved.
Instant saved_beside_lone_host(const Ledger& ledger, const std::map<HostId, Vote>& others);

// What a run of so many hosts starts from. Its first ledger needs a quorum of them, as any other does of the last.
History founding_history(uint32_t hosts);

// Whether the newer of the two lacks a commit that the older one proves.
bool have_parted(const Ledger& one, const Ledger& other);

// Whether `one` is to be gone on from rather than `other`. In one history that is the newer. Of two histories it is the
// one that was saved further, whatever its epoch.
bool prevails(const Ledger& one, const Ledger& other);

// The one that prevails among what `votes` have accepted and `known`.
std::optional<History> newest_history(const std::map<HostId, Vote>& votes, const std::optional<History>& known = {});

// Whether some of `votes` know of a newer commit in the ledger's history. Only clerks, or the results folder, have
// that.
bool is_behind(const Ledger& ledger, const std::map<HostId, Vote>& votes);

bool is_of_other_history(const Vote& vote, const Ledger& ledger);

// How far the vote shows another history than the ledger's to be saved, if that is beyond where the two parted.
std::optional<Instant> saved_apart_from(const Ledger& ledger, const Vote& vote);

struct OtherHistory {
  std::string text;
  bool is_fatal = false;  // It has saved records that the run would not give again.
};

// Says which of `votes` hold another history than `ledger`, if any do.
std::optional<OtherHistory> find_other_history(const Ledger& ledger, const std::map<HostId, Vote>& votes,
                                               bool repeatable);

}  // namespace simclock::cluster
