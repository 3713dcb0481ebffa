#pragma once

#include <optional>

#include "cluster/protocol/live_logs.h"
#include "cluster/protocol/sealed_past.h"

namespace simclock::cluster {

// Commits one ledger at a time. That takes an answer from every voter, and from a quorum of each earlier electorate
// that it names.
//
// All of them sync a ledger that changes the past or ends the run. Most others are synced only by a few *clerks*, and
// the rest just confirm that they still follow this epoch and have their logs. Every voter's ledger then names a log
// that only clerks keep, and each checkpoint that only they know of has such a piece. So whoever could go on has a
// clerk.
//
// A host cannot tell whether its last ledger was committed. So one that takes the run further is followed by another
// that says it was. Any one clerk can then prove all that users are told. The other voters sync just its version, so
// that any one of them shows if every clerk has forgotten it.
//
// A third follows, which says that the second was committed, and only that one is reported. So a voter that goes on
// alone knows what the others can prove, and one whose disk is sound shows that those who cannot were rolled back. Of
// two voters, the one that could go on alone gets the third first, so it never calls less saved than the other does.
class Committer {
 public:
  Committer(Team& team, const LiveLogs& logs, size_t clerks) : team_(team), logs_(logs), clerks_wanted_(clerks) {}

  // Fills in the version. Every voter gets all of it, unless it is a checkpoint that can be left to the clerks.
  void propose(History history, WallTime now);
  // The same, with the checkpoint of the last.
  void propose(Ledger ledger, WallTime now) { begin_round(std::move(ledger), Round::kNews, now); }
  // No host hears of the first proposal until release is called.
  void withhold() { is_withheld_ = true; }
  void release(WallTime now);
  // Returns whether this answer committed the proposal, and every clerk can prove it.
  bool on_accepted(HostId host, const Accepted& answer, WallTime now);

  [[nodiscard]] bool busy() const { return busy_; }
  [[nodiscard]] const History& proposal() const { return proposal_; }
  [[nodiscard]] WallTime proposed_at() const { return proposed_at_; }
  // When the last proposal was made that showed more.
  [[nodiscard]] WallTime moved_at() const { return moved_at_; }
  // Those who have yet to answer, while the proposal is not committed.
  [[nodiscard]] Hosts awaited() const { return busy_ && !is_withheld_ ? awaited_ : Hosts{}; }
  [[nodiscard]] bool involves(HostId host) const { return audience_.contains(host); }
  // Whether some voter may still know less than the last epoch's clerks. Until then it must get none of their logs.
  [[nodiscard]] bool is_briefing() const { return sequence_ <= 1 && busy_ && !is_withheld_; }

 private:
  enum class Round : uint8_t { kForAll, kCheckpoint, kNews, kProof };

  void begin_round(Ledger ledger, Round round, WallTime now);
  [[nodiscard]] Hosts find_audience() const;
  [[nodiscard]] Hosts choose_clerks() const;
  [[nodiscard]] bool is_lost_with_clerks(const CheckpointManifest& manifest) const;
  [[nodiscard]] bool is_accepted() const;

  Team& team_;
  const LiveLogs& logs_;
  size_t clerks_wanted_;
  History proposal_;
  PastSealer sealer_;
  std::optional<CheckpointId> known_to_all_;
  WallTime proposed_at_;
  WallTime moved_at_;
  uint64_t sequence_ = 0;
  bool busy_ = false;
  bool is_end_proven_ = false;
  bool is_withheld_ = false;
  Hosts audience_;
  Hosts clerks_;  // None while all of the audience syncs the proposal.
  Hosts awaited_;
  Electorate accepted_by_;
  std::optional<std::pair<HostId, Commit>> held_back_;  // Until the other of two voters has answered.
};

}  // namespace simclock::cluster
