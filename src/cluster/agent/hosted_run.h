#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <optional>

#include "cluster/agent/foreman.h"
#include "cluster/protocol/callers.h"
#include "cluster/store/vote_file.h"
#include "cluster/store/vote_room.h"

namespace simclock::cluster {

// An agent's part in one run. Several coordinators may be connected at once; it works for the one that it last
// promised. Any thread may call it.
class HostedRun {
 public:
  // It keeps `last_accepted` up to date, which must last as long as the agent.
  HostedRun(const std::filesystem::path& folder, Version& last_accepted);

  // Fills in what this host has of the run.
  void describe(Facts& facts);
  // Stores `setup_file`, unless it is empty because the host has it. Throws if the host cannot take part.
  std::shared_ptr<const Setup> join(const Join& join, const std::string& setup_file);
  [[nodiscard]] Vote vote();
  [[nodiscard]] Seat seat();
  // Does nothing on a host that has never voted.
  Vote cast(const Ballot& ballot);
  // Returns once it is on disk, if it concerns this host's ledger.
  void keep_proof(const Proof& proof);
  // Of a run that ended while this host was left out. The manifest stays, as part of the vote.
  void remove_checkpoints();
  // All of the run, unless this host has a ledger of it that shows anything or follows another epoch.
  void remove_unless_begun();
  // Removes the run's folder. Throws std::runtime_error if the host is at work for it.
  void discard_all();
  // Its logs stay. This does nothing while a coordinator has the run.
  void release();
  // Other hosts have shown that the run has released this one. It does nothing if the vote is no longer `as_of`.
  void note_release(const Vote& as_of);

  // Numbers a connection that is about to join. Call hang_up when it has ended. Nothing if it must give way.
  std::optional<uint64_t> pick_up(bool is_deputy, Duration host_timeout);
  void hang_up(uint64_t caller);

  void handle(const std::shared_ptr<const Session>& session, Order order);
  // The session's connection has closed, so its workers stop.
  void leave(const Session& session);
  void add_peer(const PeerCall& call, std::unique_ptr<Channel> channel);

 private:
  // Everything that stops when its epoch ends.
  struct Work {
    Work(const Assignment& assignment, FileStore& store, MailboxThread& janitor);

    Copier& copier_for(Obtain::Purpose purpose);

    Assignment assignment;
    Stocktaker stocktaker;
    PeerLinks peers;
    Detour detour;
    Copier log_copier;
    Copier bulk_copier;
    Copier rereader;
    std::optional<Foreman> foreman;
    std::vector<Wanted> fetched;  // In a rehearsal: what the host did not have before.
  };

  void prepare(const Assignment& assignment, const Prepare& order);
  void commit(Work& work, const Commit& order);
  void confirm(Work& work, const Confirm& order);
  void prune(Epoch epoch, const Prune& order);
  void carry_out(Work& work, Order& order);
  void save(const Assignment& assignment, const Vote& vote);
  void discard(const std::string& checkpoint_folder);
  void discard_all_pieces();
  void rehearse(Work& work, const Rehearse& order);
  void end_rehearsal();
  // Those of the work, and the survivors.
  [[nodiscard]] std::map<Share, Runner*> runners() const;
  [[nodiscard]] bool may_remove_checkpoints() const;
  void remove_leftovers();
  void end_survivors();
  void remove_unused_scratch();
  // But for that of `rehearsed`, if it has been.
  void stop_work(std::optional<Epoch> rehearsed = {}, bool keeps_workers = false);

  bool take_turn(const Session& session);
  void note_heard(const Session& session);
  // callers_mutex_ must be held.
  [[nodiscard]] bool serves_command() const;

  std::mutex callers_mutex_;  // Unlike the other, it is never held while waiting for the disk.
  Callers callers_;
  std::map<uint64_t, WallTime> commands_;  // The callers that are no deputies, and until when each counts as alive.
  std::mutex mutex_;
  FileStore store_;
  VoteFile vote_file_;
  VoteRoom vote_room_;
  Version& last_accepted_;
  // The folder of the run that this one goes on from, until this one's first commit releases the host from that.
  std::filesystem::path replaced_run_;
  std::optional<uint64_t> joined_folder_;   // Its inode, at the last join.
  std::shared_future<void> storing_setup_;  // If it fails, so does every commit until the next join.
  MailboxThread janitor_;                   // Removing gigabytes must not hold up a vote.
  Foreman::Runners survivors_;              // From a Prepare that keeps them until the Start.
  std::unique_ptr<Work> work_;
  std::unique_ptr<Work> rehearsal_;  // Of an epoch that has not been promised. Only while there is work.
};

// An agent neither votes nor stands in such a run, since the run's own build might be unable to read what it wrote.
bool is_of_other_build(const std::filesystem::path& run_folder);

}  // namespace simclock::cluster
