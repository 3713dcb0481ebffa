#pragma once

#include <optional>

#include "cluster/protocol/checkpoint_pace.h"
#include "cluster/protocol/checkpoint_round.h"
#include "cluster/protocol/committer.h"
#include "cluster/protocol/copy_count.h"
#include "cluster/protocol/deployment.h"
#include "cluster/protocol/final_files.h"
#include "cluster/protocol/holdings.h"
#include "cluster/protocol/live_logs.h"
#include "cluster/protocol/log_patrol.h"
#include "cluster/protocol/move.h"
#include "cluster/protocol/roll_call.h"
#include "cluster/protocol/shelver.h"
#include "cluster/protocol/shortages.h"
#include "cluster/protocol/tidying.h"

namespace simclock::cluster {

// In the cause of a recovery that only a bug can lead to.
inline constexpr const char* kAboutToBeSaved = "was about to be called saved";

// The coordinator's work in one epoch, from the election on: restore, run, make copies, take checkpoints, commit.
// It only goes forward. Hosts without guests may come and go. Any other fault ends it, and the leader starts another.
class EpochDriver {
 public:
  // A file that a host could not find a sound copy of.
  struct Loss {
    std::string file;
    // If the file is not in a ledger yet, the host whose disk failed it. Otherwise it is gone for good.
    std::optional<HostId> owner;
  };

  // The plan is empty if the history already has an outcome. `knows_files_read`: all that guests have read of their
  // hosts is known, so the workers need not wait for the records of earlier coordinators.
  EpochDriver(Team team, const Policy& policy, History inherited, Deployment deployment, Holdings holdings,
              bool knows_files_read, WallTime now);
  EpochDriver(const EpochDriver&) = delete;

  void on_accepted(HostId host, const Accepted& answer, WallTime now);
  std::optional<Loss> on_obtained(HostId host, const Obtained& answer);
  void on_logged(HostId host, const Logged& notice);
  void on_listed(HostId host, const Listed& answer);
  void on_workers_seen(HostId host, const WorkerUsage& usage);
  void on_permit_wanted(Instant until) { roll_call_.on_wanted(until); }
  void on_present(HostId host, Instant until) { roll_call_.on_present(host, until); }
  void on_held(HostId host, const Held& answer);
  void on_checkpointed(HostId host, const Checkpointed& answer);
  void on_done(HostId host, const Done& notice) { final_files_.on_done(host, notice.outcome); }
  void on_copying(WallTime now) { copying_until_ = now + policy_.host_timeout; }
  void on_merged(HostId host, const Merged& answer) { shelver_.on_merged(host, answer, plan_); }
  void on_replayed(HostId host) { replaying_.erase(host); }
  void on_gathered(const Gathered& gathered);

  // Takes whatever steps are due. `caught_up`: the records of earlier coordinators have been read.
  void advance(WallTime now, bool caught_up, const std::vector<Recovery>& recoveries);
  // Whether the workers can go on as they are if this host is left out.
  [[nodiscard]] bool can_dismiss(HostId host) const;
  // If not, this coordinator may be the one that is cut off. Fewer voters would then make the others need its host.
  [[nodiscard]] bool hears_quorum_without(HostId host, WallTime now) const;
  void dismiss(HostId host, WallTime now);
  [[nodiscard]] bool has_dismissed(HostId host) const { return dismissed_.contains(host); }
  // The workers run, and no change of members is under way. Only then may hosts be admitted or retired.
  [[nodiscard]] bool is_settled() const;
  // It has promised this epoch. `clock` is the slowest worker's.
  void admit(HostId host, uint64_t disk, Instant clock, WallTime now);
  // A member's rack has changed. Nothing more counts as saved until the copies lie where that calls for.
  void place_copies_anew(WallTime now);
  // It has no guests, and is voted out once the other members have its copies.
  void retire(HostId host, WallTime now);
  // For a request of the kind kArchive. Call it until it is no longer under way.
  HostAnswer archive(const HostRequest& request);
  // Those that cannot leave after all, and why.
  std::map<HostId, std::string> take_hosts_kept_back() { return std::exchange(kept_back_, {}); }

  // Guests are to move: soon, or else after the next checkpoint that comes by itself.
  void wish_move(bool soon) { wish_ = std::max(wish_, soon ? Wish::kSoon : Wish::kAfterCheckpoint); }
  [[nodiscard]] bool is_moving() const { return wish_ == Wish::kSoon; }
  // The leader must then give it a destination.
  [[nodiscard]] bool is_ready_to_move() const { return wish_ == Wish::kSoon && !stays_ && is_settled(); }
  void begin_move(Move::Destination destination);
  [[nodiscard]] const Move::Destination* destination() const { return move_ ? &move_->destination() : nullptr; }
  // Unless the workers are about to stand still. The wish stays.
  void drop_move();
  void forgo_move() { wish_ = Wish::kNone; }
  // The workers wait there, so that another plan can take over with nothing to repeat.
  void stay_at_next_checkpoint() { stays_ = true; }
  [[nodiscard]] bool stays_at_checkpoint() const { return roll_call_.stays_at() == proposal().ledger.checkpoint.at; }
  // They have written it themselves, so that a new plan can keep their guests.
  [[nodiscard]] bool stands_at_own_checkpoint() const {
    return stays_at_checkpoint() && proposal().ledger.checkpoint.epoch == team_.epoch;
  }
  // After a try at a checkpoint, if the epoch is not to end.
  void go_on() { roll_call_.stay_at(std::nullopt); }
  // Does nothing more if one is on its way.
  void checkpoint_soon() { next_checkpoint_ = {}; }

  // Hosts' refusals of files that the epoch cannot do without.
  [[nodiscard]] std::vector<Shortage> refusals() const;
  // After a shortage of disk. The epoch does nothing more but free what it can for the next.
  void make_room() { is_cramped_ = true; }
  [[nodiscard]] bool is_cramped() const { return is_cramped_; }
  [[nodiscard]] bool has_made_room() const { return tidying_ && tidying_->done(); }

  [[nodiscard]] Start start_order(const Deployment& deployment, const History& history) const;
  // Nothing if its workers cannot outlive it.
  [[nodiscard]] std::optional<Survivors> survivors() const;
  // Nothing if all are.
  [[nodiscard]] std::optional<uint64_t> guests_repeated() const { return guests_repeated_; }
  [[nodiscard]] const Team& team() const { return team_; }
  [[nodiscard]] const engine::Plan& plan() const { return plan_; }
  [[nodiscard]] bool depends_on(HostId host) const { return committer_.involves(host) || entering_.contains(host); }
  [[nodiscard]] const History& proposal() const { return committer_.proposal(); }
  [[nodiscard]] const Committer& committer() const { return committer_; }
  [[nodiscard]] bool has_committed() const { return has_committed_; }
  // Every file that it inherited has been checked, and is on as many members as it can be.
  [[nodiscard]] bool repaired() const { return has_all_copies() && entering_.empty(); }
  // Of the results. Nothing while there are none, or while a host that is away may have some that are being made again.
  [[nodiscard]] std::optional<CopyCount> count_copies() const;
  // What this epoch's own hosts had as the last repair began.
  [[nodiscard]] const std::optional<CopyCount>& copies_at_hand() const { return copies_at_hand_; }
  [[nodiscard]] const std::optional<std::string>& short_of_copies() const {
    return unclaimed_ ? unclaimed_ : patrol_.short_of_copies();
  }
  // Why a ledger was not proposed. This too must end the epoch, and so must a stall.
  [[nodiscard]] const std::optional<std::string>& broken_rule() const { return broken_rule_; }
  [[nodiscard]] bool has_saving_stalled(Duration patience) const;
  // A checkpoint that is asked for now waits for no replay, first commit or repair.
  [[nodiscard]] bool can_checkpoint() const { return started_ && replaying_.empty() && has_committed_ && repaired(); }
  [[nodiscard]] bool running() const { return started_; }
  // Some host's workers have come to the run's end.
  [[nodiscard]] bool finishing() const { return final_files_.hosts_done() > 0; }
  [[nodiscard]] bool holding() const { return round_ && round_->holding(); }
  // `clock` is the slowest worker's.
  [[nodiscard]] bool is_short_of_checkpoint(Instant clock) const {
    return writing_checkpoint() && clock < round_->id().at;
  }
  [[nodiscard]] bool checkpointing() const { return round_.has_value(); }
  [[nodiscard]] bool writing_checkpoint() const { return round_ && !round_->written(); }
  [[nodiscard]] bool is_committing_checkpoint() const {
    return round_ && round_->written() && round_->id() == proposal().ledger.checkpoint;
  }
  // Checkpoints that were committed or called off.
  [[nodiscard]] uint64_t rounds_over() const { return rounds_over_; }
  // The host that had no room for the last of them.
  [[nodiscard]] std::optional<HostId> lacked_room() const { return lacked_room_; }
  // The outcome is committed, and every record is on as many hosts as it can be.
  [[nodiscard]] bool complete() const;

 private:
  enum class Wish : uint8_t { kNone, kAfterCheckpoint, kSoon };

  // What there was to save at some commit.
  struct Backlog {
    LiveLogs::Lengths logs;
    uint64_t rounds = 0;  // Of checkpoints.
    bool has_end = false;
    Duration age{};
  };

  void propose_members(History inherited, WallTime now);
  void start_when_restored(const History& history, WallTime now);
  [[nodiscard]] Fingerprints files_read_since(const CheckpointManifest& manifest, Instant before) const;
  [[nodiscard]] bool has_all_copies() const { return repair_.done() && logs_.recopied(); }
  [[nodiscard]] Electorate absentees_beside(const Electorate& voters) const;
  [[nodiscard]] bool has_outdated_absentees() const;
  void propose_voters(const Hosts& added, const Hosts& removed, WallTime now);
  // Returns whether it has proposed a ledger.
  bool seat_members(WallTime now);
  // Whether the files would lie in more racks if the hosts that are leaving still got copies.
  [[nodiscard]] bool is_losing_a_rack() const;
  void keep_back_leavers(const std::string& why);
  void copy_new_files_again();
  void repair_again();
  // The proposal without the growing logs, which see to their own copies.
  [[nodiscard]] History settled_history() const;
  void begin_repair(const History& history);
  [[nodiscard]] Instant abridged_until(const Ledger& ledger) const;
  [[nodiscard]] bool counts_on_pruning(const History& history) const;
  void warn_of_one_rack() const;
  void order_pruning();
  void advance_room(WallTime now);
  void advance_patrol(WallTime now);
  void advance_move(WallTime now);
  void advance_checkpoint(WallTime now);
  [[nodiscard]] std::map<Share, HostId> homes() const;
  void announce_when_logged();
  void end_round(const CheckpointPace::Cost& cost, WallTime ended);
  void commit_news(WallTime now, const std::vector<Recovery>& recoveries);
  [[nodiscard]] std::optional<Outcome> joint_outcome() const;
  [[nodiscard]] Instant final_until(const Ledger& ledger, const CheckpointManifest& manifest) const;
  [[nodiscard]] std::optional<std::string> find_broken_rule(const Ledger& ledger,
                                                            const CheckpointManifest& manifest) const;
  void review_backlog();
  void age_backlog(WallTime now, bool caught_up);

  Team team_;
  Policy policy_;
  WallTime began_;
  WallTime advanced_at_ = began_;
  WallTime copying_until_;  // Saving that waits for a copy which is getting on has not stalled.
  Backlog backlog_;
  std::optional<std::string> broken_rule_;
  Deployment deployment_;
  engine::Plan plan_;  // As it is placed.
  Holdings holdings_;
  LiveLogs logs_;
  Committer committer_{team_, logs_, policy_.clerks};
  Watermark watermark_;
  LogPatrol patrol_;
  RollCall roll_call_;
  Delivery restore_;
  Delivery repair_;
  std::map<std::string, Hosts> keepers_;  // Of each file that it is for.
  Shelver shelver_{team_, keepers_};
  uint64_t committed_shelf_ = 0;           // Its revision.
  std::map<std::string, size_t> crowded_;  // As in a Keeping.
  std::optional<CopyCount> copies_at_hand_;
  std::optional<CopyCount> found_copies_;  // As the epoch began.
  Shipment surplus_;                       // To be shed once the repair is done.
  bool awaits_pruning_ = false;
  Delivery pruned_;
  bool is_cramped_ = false;
  std::optional<Tidying> tidying_;
  Hosts unlisted_;                        // Those whose files the next repair has yet to hear of.
  std::optional<std::string> unclaimed_;  // A file that none of them has.
  Hosts entering_;                        // Members that no ledger names yet.
  Hosts dismissed_;
  std::map<HostId, std::string> kept_back_;
  bool are_voters_committed_ = false;
  Wish wish_ = Wish::kNone;
  std::optional<Move> move_;
  bool stays_ = false;
  bool knows_files_read_;
  bool restored_ = false;
  bool started_ = false;
  Hosts replaying_;
  std::optional<uint64_t> guests_repeated_;
  network::CheckpointNumber checkpoint_number_ = 0;  // Of the proposal's.
  Hosts at_work_;                                    // The runners that have told of their workers.
  bool has_committed_ = false;
  bool is_announced_ = true;  // The last commit.
  std::optional<CheckpointId> pruned_to_;
  CheckpointPace pace_{policy_.checkpoint_every};
  WallTime next_checkpoint_ = WallTime::max();
  uint64_t holds_ = 0;
  std::optional<CheckpointRound> round_;
  WallTime round_began_;
  std::optional<Duration> last_round_took_;  // From when the workers had come to it, until a ledger could name it.
  uint64_t rounds_over_ = 0;
  std::optional<HostId> lacked_room_;
  Instant discarded_at_;  // Another at that instant would have the same name, and could be removed in its place.
  FinalFiles final_files_{team_};
};

}  // namespace simclock::cluster
