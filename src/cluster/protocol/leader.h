#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cluster/protocol/cut_search.h"
#include "cluster/protocol/election.h"
#include "cluster/protocol/membership.h"
#include "cluster/protocol/recovery_log.h"
#include "cluster/protocol/recovery_policy.h"
#include "cluster/protocol/rehearsal.h"

namespace simclock::cluster {

// A guest that never makes a call keeps its worker from holding for a checkpoint, and a host may be slow to join.
inline constexpr Duration kPatienceAfterInterrupt = 5s;
// A checkpoint is up to 100 ms ahead, which can take slow guests minutes.
inline constexpr Duration kTimeToReachLastCheckpoint = 15s;
// A partition or a reboot often ends within this many host timeouts.
inline constexpr int kTimeoutsToAwaitSilent = 12;

// Reaching the hosts takes a coordinator a few timeouts, in which it gives no sign.
inline constexpr int kTimeoutsOfSilence = 6;

// For one that is starting, or taking over from one that was lost.
inline Duration time_to_await_coordinator(Duration host_timeout) {
  return std::max<Duration>(kTimeoutsToAwaitSilent * host_timeout, 15s);
}

// A coordinator's side of the protocol, without I/O: it holds the elections that begin epochs, and carries out what
// the RecoveryPolicy makes of each fault. After any call, look at verdict().
class Leader {
 public:
  Leader(const Policy& policy, ProtocolIo& io, WallTime now) : policy_(policy), io_(io), now_(now) {}

  // Before each on_connected, unless neither holds. See HostStanding.
  void describe(HostId host, const std::string& rack, bool is_unlike) {
    roster_.put_in_rack(host, rack);
    roster_.of(host).is_unlike = is_unlike;
  }
  void expect_racks() { roster_.expect_racks(); }
  // Of a host that is connected. Call it only while the driver is settled.
  void move_to_rack(HostId host, const std::string& rack) {
    roster_.put_in_rack(host, rack);
    driver_.value().place_copies_anew(now_);
  }
  // `vote` is what the host had on its disk when it was reached.
  void on_connected(HostId host, uint32_t machine, const Vote& vote);

  // A host could not be reached, or could not join. `problem` is empty for a number that no listed host has.
  void on_refused(HostId host, const std::string& problem) {
    roster_.of(host).is_listed |= !problem.empty();
    roster_.of(host).refusal = problem;
  }

  // Call one of these once every host has been tried. `seed` is the founding history of a new run, or is taken
  // from another run, less its electorates, to go on under a new id.
  void found(History seed);
  // `reached`: how far the last coordinator is known to have come. Nothing if it handed the run over, which is no
  // fault.
  // `recalled` is a ledger that the last coordinator proposed, if the votes are behind and one was found elsewhere.
  void resume(std::optional<Instant> reached, std::optional<History> recalled = {});

  void on_notice(HostId host, const Notice& notice);
  void on_gathered(const Gathered& gathered);
  void on_caught_up();
  // The clock of the slowest worker of the present epoch.
  void on_progress(Instant clock) { recoveries_.reached(clock, now_); }
  // Call it many times in each host timeout.
  void tick(WallTime now);

  // The connection broke, or the host is of no use.
  void lose(HostId host, const std::string& cause, bool has_spoilt_log = false);
  // It takes a checkpoint first, so that no work is lost.
  void interrupt();
  // Moves guests to where a plan would now put them, while the run goes on.
  void replan();
  // No move, and nothing else that would stand in the way of one, is under way.
  [[nodiscard]] bool can_move() const;
  // Makes that plan at once, and moves guests only if it proves to be worth it. Call it only if can_move().
  bool move_if(const std::function<bool(const engine::Plan&)>& is_worth_it);
  // Ends the run as `interrupt` does, but is not cut short by a fault. It must then be called again in the next epoch.
  void stop_at_checkpoint();
  // Call it until it is no longer under way. Once it is done, the host counts as neither connected nor listed.
  HostAnswer drain(HostId host);
  // For a request of the kind kSeal or kArchive. Call it until it is no longer under way.
  HostAnswer shelve(const HostRequest& request);
  // Ends a drain that is under way. The host becomes a member again.
  void keep_back(HostId host, const std::string& why) { roster_.of(host).keep_back(why, now_); }
  // Drains at once a host that the epoch does not depend on.
  void forget(HostId host);
  // The user wants the host used. Returns why it could not join, if it has been tried.
  const std::string& expect(HostId host) {
    roster_.of(host).was_asked_for = true;
    return roster_.of(host).refusal;
  }
  void end(Verdict verdict);

  [[nodiscard]] const std::optional<Verdict>& verdict() const { return verdict_; }
  [[nodiscard]] const std::vector<Recovery>& recoveries() const { return recoveries_.entries(); }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] const StockBook& stocks() const { return roster_.stocks(); }
  [[nodiscard]] bool is_interrupted() const { return interrupted_at_ || stops_; }
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] uint32_t id() const { return policy_.coordinator; }
  // Whether it has ever won an election, and so knows the run's history.
  [[nodiscard]] bool has_led() const { return latest_.has_value(); }
  // Of the connected hosts, and for how long.
  [[nodiscard]] std::optional<std::pair<HostId, Duration>> longest_silent() const;
  // The only host whose vote is still awaited, and for how long it has been.
  [[nodiscard]] std::optional<std::pair<HostId, Duration>> last_to_vote() const;
  [[nodiscard]] const Stall* stall_of(HostId host) const { return roster_.stall_of(host, now_); }
  // Why the run cannot go on until a lost host returns; or empty.
  [[nodiscard]] const std::string& awaiting() const { return awaiting_; }
  // Of the saved records, if anything is known. A lack that has been found counts until it is repaired.
  [[nodiscard]] std::optional<CopyCount> count_copies() const;
  // Null during an election.
  [[nodiscard]] const EpochDriver* driver() const { return driver_ ? &*driver_ : nullptr; }

 private:
  void dispatch(HostId host, const Notice& notice);
  [[nodiscard]] Scene scene() const;
  void act(const Decision& decision);
  void leave_out(const LeaveOut& decision, bool was_plain);
  void note_copies_left(uint32_t copies) { copies_left_ = std::min(copies, copies_left_.value_or(copies)); }
  void note_lack_of_copies(const Holdings& holdings, const Ledger& ledger);
  void note_fault(const std::string& lost, const std::string& cause, WallTime since);
  // And for how long they have been.
  [[nodiscard]] std::pair<Hosts, Duration> awaited_voters() const;
  [[nodiscard]] size_t hosts_to_search() const;
  // Returns whether the host may stay.
  bool meet(HostId host, const Vote& vote, const Ledger& own);
  void keep_out(HostId host, const std::string& why);
  void give_way_to(Epoch rival);
  void compare_histories(const Ledger& ledger, const std::map<HostId, Vote>& votes);
  [[nodiscard]] Duration time_to_suspect() const;
  void consider_rehearsing(const EpochDriver& driver);
  void review_rehearsal(const Rehearsal& rehearsal, const EpochDriver& driver);
  [[nodiscard]] std::optional<Survivors> survivors_of(const EpochDriver& driver) const;
  void stand_still_soon();
  void prepare_move(EpochDriver& driver);
  // Nothing if the workers that the election has kept are in the way.
  std::optional<Deployment> deploy(const Team& team, const CheckpointManifest& from);
  [[nodiscard]] bool awaits_last_checkpoint(Duration waited) const;
  // `keeps_workers`: if the next epoch can go on with them.
  void call_election(bool keeps_workers = false);
  void ask_for_promise(HostId host);
  void advance();
  void advance_election(const Election& election);
  [[nodiscard]] bool awaits_missing_hosts(const Obstacle& obstacle);
  void fail_for(const Obstacle& obstacle, const std::string& advice);
  // More hosts are a remedy only while some are away.
  void give_up(Verdict verdict);
  // Why this coordinator must not go on from another's ledger, if so.
  [[nodiscard]] std::optional<Verdict> objection_to(const Ledger& ledger) const;
  void start_driver(const Election& election, History history);
  void advance_driver(EpochDriver& driver);
  void keep_back_leavers(const std::string& why);
  void after_checkpoint(EpochDriver& driver);

  Policy policy_;
  ProtocolIo& io_;
  WallTime now_;
  WallTime back_at_;    // When this coordinator last woke from being stopped.
  WallTime rested_at_;  // When hosts that were left out for their own trouble are first called again.
  std::map<HostId, WallTime>
      called_again_;  // Those whose connections broke before it had led, and until when each is awaited.
  Roster roster_{policy_.host_timeout};
  RecoveryPolicy recovery_{policy_, io_, roster_};
  std::optional<uint32_t> copies_left_;  // Of a log that has been found to have too few.
  Hosts away_with_copies_;               // Lost since the last repair, and not back with an empty disk.
  RecoveryLog recoveries_;
  std::optional<Verdict> verdict_;

  std::map<HostId, Vote> votes_at_start_;
  uint32_t highest_epoch_ = policy_.epochs_used;
  Epoch epoch_;
  WallTime epoch_began_;
  std::optional<History> recalled_;
  std::optional<History> latest_;  // The last that this coordinator proposed, or its seed.
  std::optional<Election> election_;
  std::optional<CutSearch> cut_search_;  // Only in an election.
  std::optional<EpochDriver> driver_;
  // One of two hosts, which is left out once the other has its files, and it has voted for that one to go on alone.
  std::optional<LeaveOut> handing_over_;
  std::optional<Survivors> survivors_;            // During an election.
  std::optional<Move::Destination> destination_;  // Likewise.
  std::optional<Membership> membership_;          // Of that driver.
  std::optional<Rehearsal> rehearsal_;
  std::optional<CheckpointId> no_replay_from_;  // Its rehearsal has failed.
  std::string no_replay_because_;
  Backoff suspicion_;  // It grows with each rehearsal that was not needed.
  WallTime next_rehearsal_;
  uint64_t rounds_seen_ = 0;
  enum class Reading : uint8_t { kNotAsked, kAsked, kCaughtUp } reading_ = Reading::kNotAsked;
  bool is_new_run_ = false;
  bool adopts_ = false;  // It goes on from another run.

  std::optional<WallTime> interrupted_at_;
  bool stops_ = false;
  bool wants_new_plan_ = false;
  std::map<uint32_t, Instant> seals_asked_at_;  // By the last epoch that they are for.

  std::string last_cause_;
  std::string awaiting_;
};

}  // namespace simclock::cluster
