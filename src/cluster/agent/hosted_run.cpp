#include "cluster/agent/hosted_run.h"

#include <malloc.h>

#include <limits>
#include <numeric>

#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "base/overloaded.h"
#include "base/secrets.h"
#include "cluster/agent/machine.h"
#include "cluster/protocol/leader.h"
#include "cluster/protocol/lineage.h"
#include "cluster/store/logged_ledger.h"
#include "cluster/store/parity.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBulkThreads = 4;

// Every host of a run may ask every other for this.
Vote outline_of(const Vote& vote) {
  Vote outline{vote.disk, vote.promised, std::nullopt, vote.confirmed, vote.confirmed_until};
  if (vote.accepted) {
    Ledger& ledger = outline.accepted.emplace(History{vote.ledger()}).ledger;
    ledger.recoveries.clear();
    std::ranges::for_each(ledger.logs_by_epoch, [](EpochLogs& each) { each.logs.clear(); });
    if (ledger.outcome) {
      ledger.outcome = Outcome{ledger.outcome->end};
    }
  }
  return outline;
}

// A host that joins gets orders before it gets a ledger, and its own may have more of a log, from another history.
void spare_longer_logs(std::vector<Wanted>& to_shed, const Ledger& own) {
  for (const StoredFile& log : own.logs()) {
    std::erase_if(to_shed,
                  [&](const Wanted& each) { return each.file.name == log.name && each.file.length < log.length; });
  }
}

}  // namespace

HostedRun::Work::Work(const Assignment& assignment, FileStore& store, MailboxThread& janitor)
    : assignment(assignment),
      stocktaker(assignment, store),
      peers(assignment),
      detour(assignment),
      log_copier(assignment, store, stocktaker, detour, janitor, 1),
      bulk_copier(assignment, store, stocktaker, detour, janitor, kBulkThreads),
      rereader(assignment, store, stocktaker, detour, janitor, 1) {}

Copier& HostedRun::Work::copier_for(Obtain::Purpose purpose) {
  return purpose == Obtain::Purpose::kLiveLog  ? log_copier
         : purpose == Obtain::Purpose::kReread ? rereader
                                               : bulk_copier;
}

HostedRun::HostedRun(const fs::path& folder, Version& last_accepted)
    : store_(folder), vote_file_(folder), last_accepted_(last_accepted) {}

void HostedRun::describe(Facts& facts) {
  if (std::unique_lock lock(mutex_); !work_) {
    remove_leftovers();
    lock.unlock();
    janitor_.drain();
    facts.capacity.disk_bytes = measure_capacity(facts.data_folder).disk_bytes;
  }
  facts.setup_checksum = stored_setup_checksum(store_.folder()).value_or(0);
  if (const auto founder = founded_as(store_.folder())) {
    facts.founded_as = founder->host;
    facts.founded_in = founder->named_rack;
  }
  facts.vote = vote();
  facts.inventory = store_.inventory();
  const std::scoped_lock lock(mutex_);
  facts.host = vote_file_.host();
  facts.is_at_work = work_ != nullptr;
  facts.may_be_old = vote_file_.vote().version() != last_accepted_;
}

void HostedRun::keep_proof(const Proof& proof) {
  const std::scoped_lock lock(mutex_);
  if (descends_from(vote_file_.vote().ledger(), proof.commit) && !is_of_other_build(store_.folder())) {
    vote_file_.confirm(proof.commit, proof.saved_until);
  }
}

void HostedRun::remove_checkpoints() {
  const std::scoped_lock lock(mutex_);
  discard_all_pieces();
}

void HostedRun::release() {
  const std::scoped_lock lock(mutex_);
  if (const DiskWait waiting(store_.folder()); vote_file_.vote().accepted && !work_) {
    vote_file_.release_as_given_up();
    discard_all_pieces();
  }
}

void HostedRun::note_release(const Vote& as_of) {
  const std::scoped_lock lock(mutex_);
  const Vote& vote = vote_file_.vote();
  if (const DiskWait waiting(store_.folder());
      !work_ && vote.promised == as_of.promised && vote.version() == as_of.version()) {
    vote_file_.release();
  }
}

void HostedRun::discard_all_pieces() {
  if (const auto& accepted = vote_file_.vote().accepted; accepted && !work_) {
    const Pruning pruning({.id = accepted->manifest.id}, {std::numeric_limits<uint32_t>::max()});
    janitor_.post([this, pruning, pieces = accepted->manifest.pieces](const auto&) {
      store_.prune(pruning);
      std::ranges::for_each(pieces, [this](const StoredFile& piece) { store_.remove(piece.name); });
    });
  }
}

void HostedRun::remove_unless_begun() {
  const std::scoped_lock lock(mutex_);
  const Ledger& ledger = vote_file_.vote().ledger();
  if (ledger.version.epoch.number > 1 || ledger.final_until() > kStart ||
      (!vote_file_.vote().accepted && vote_file_.lost_ledger())) {
    return;
  }
  stop_work();
  storing_setup_ = {};
  janitor_.drain();
  const DiskWait waiting(store_.folder());
  fs::remove_all(store_.folder());
}

void HostedRun::discard_all() {
  const std::scoped_lock lock(mutex_);
  if (work_) {
    throw std::runtime_error("it is at work for the run");
  }
  storing_setup_ = {};
  janitor_.drain();
  // One wait for it all would be taken for a disk that has hung.
  for (const auto& [name, length] : store_.inventory()) {
    const DiskWait waiting(store_.folder());
    store_.remove(name);
  }
  const DiskWait waiting(store_.folder());
  if (fs::remove_all(store_.folder()) > 0) {
    sync_path(store_.folder().parent_path());
  }
  vote_file_ = VoteFile(store_.folder());
}

Vote HostedRun::vote() {
  const std::scoped_lock lock(mutex_);
  if (!work_) {
    vote_file_.void_if_tampered();
  }
  return vote_file_.vote();
}

Seat HostedRun::seat() {
  std::unique_lock lock(mutex_);
  if (!work_) {
    vote_file_.void_if_tampered();
  }
  Seat seat{vote_file_.host(), outline_of(vote_file_.vote()), vote_file_.is_released(), work_ != nullptr};
  seat.is_given_up = vote_file_.is_given_up();
  seat.may_be_old = seat.vote.version() != last_accepted_;
  lock = std::unique_lock(callers_mutex_);
  seat.serves_command = serves_command();
  return seat;
}

bool is_of_other_build(const fs::path& run_folder) try {
  const auto setup = decode_setup(read_if_there(run_folder / kSetupFile));
  return setup && setup->build != build_id();
} catch (const std::system_error&) {
  return false;  // Its coordinators check that too.
}

Vote HostedRun::cast(const Ballot& ballot) {
  const std::scoped_lock lock(mutex_);
  vote_file_.void_if_tampered();
  Vote vote = vote_file_.vote();
  if (const std::scoped_lock callers_lock(callers_mutex_); ballot.gives_way && serves_command()) {
    return vote;
  }
  const std::optional<HostId> host = vote_file_.host();
  if (!host || is_of_other_build(store_.folder()) || !vote.promise(ballot.epoch) ||
      (ballot.history && !vote.accept(ballot.history->ledger, ballot.history->manifest))) {
    return vote_file_.vote();
  }
  if (work_) {
    work_->assignment.session->tell(ballot.epoch, Outbid{});
    stop_work();
  }
  const DiskWait waiting(store_.folder());
  // A ballot that only this host has seen does not show that its disk is up to date.
  const bool stays_in_doubt =
      vote_file_.vote().version() != last_accepted_ && undrained_hosts(vote.ledger().charter).size() == 1;
  vote_file_.save(*host, vote);
  last_accepted_ = ballot.history && !stays_in_doubt ? vote.version() : last_accepted_;
  // They have been outbid, and their machines may be gone without a word.
  if (const std::scoped_lock callers_lock(callers_mutex_); !ballot.gives_way) {
    commands_.clear();
  }
  return vote;
}

std::shared_ptr<const Setup> HostedRun::join(const Join& join, const std::string& setup_file) {
  const fs::path& folder = store_.folder();
  const std::scoped_lock lock(mutex_);
  storing_setup_ = {};
  fs::create_directory(folder);
  fs::create_directory(folder / kLogsFolder);
  joined_folder_ = inode_of(folder);
  // This folder too may be mounted elsewhere. Results may lie on a file system without modes.
  std::error_code ignored;
  fs::permissions(folder, fs::perms{kRunsFolderMode}, ignored);
  // It need only be on disk by the first commit, and the workers can start meanwhile. One that is here already may be
  // from a join whose syncs failed.
  storing_setup_ = std::async(std::launch::async, [folder, setup_file, join] {
    if (join.founds) {
      mark_founder(folder, {join.host, join.founds_in});
    }
    setup_file.empty() ? sync_path(folder) : store_setup(folder, setup_file);
    sync_path(folder.parent_path());
    sync_path(folder.parent_path().parent_path());
  });
  if (Vote vote = vote_file_.vote(); join.renames_disk) {
    const DiskWait waiting(folder);
    vote.disk = random_id();
    vote_file_.save(join.host, std::move(vote));
  }
  if (!join.adopts.empty()) {
    replaced_run_ = path_inside(folder.parent_path(), join.adopts);
    store_.adopt(replaced_run_);
  }
  auto setup = decode_setup(setup_file.empty() ? read_file(folder / kSetupFile) : setup_file);
  if (!setup) {
    throw std::runtime_error("its copy of the run's setup is damaged");
  }
  if (!is_repeatable(setup->scenario)) {
    store_.guard_pieces();
  }
  return std::make_shared<const Setup>(std::move(*setup));
}

bool HostedRun::serves_command() const {
  return std::ranges::any_of(commands_, [](const auto& each) { return WallClock::now() < each.second; });
}

std::optional<uint64_t> HostedRun::pick_up(bool is_deputy, Duration host_timeout) {
  const std::scoped_lock lock(callers_mutex_);
  if (is_deputy) {
    return serves_command() ? std::nullopt : std::optional(callers_.join());
  }
  return commands_.emplace(callers_.join(), WallClock::now() + kTimeoutsOfSilence * host_timeout).first->first;
}

void HostedRun::note_heard(const Session& session) {
  const std::scoped_lock lock(callers_mutex_);
  if (const auto command = commands_.find(session.caller); command != commands_.end()) {
    command->second = WallClock::now() + kTimeoutsOfSilence * session.address_book.host_timeout;
  }
}

void HostedRun::hang_up(uint64_t caller) {
  const std::scoped_lock lock(callers_mutex_);
  callers_.leave(caller);
  commands_.erase(caller);
}

bool HostedRun::take_turn(const Session& session) {
  const std::scoped_lock lock(callers_mutex_);
  return callers_.take_turn(session.caller);
}

void HostedRun::handle(const std::shared_ptr<const Session>& session, Order order) {
  note_heard(*session);
  const std::scoped_lock lock(mutex_);
  const Assignment assignment{session, order.epoch};
  try {
    const auto* release = std::get_if<Release>(&order.body);
    if (release != nullptr && release->is_from_adopted_run) {
      if (const DiskWait waiting(store_.folder()); !replaced_run_.empty() && inode_of(replaced_run_)) {
        VoteFile(replaced_run_).release();
      }
    } else if (order.epoch < vote_file_.vote().promised) {
      session->tell(vote_file_.vote().promised, Outbid{});
    } else if (const auto* request = std::get_if<Prepare>(&order.body)) {
      take_turn(*session) ? prepare(assignment, *request) : session->link->close();
    } else if (release != nullptr) {
      const DiskWait waiting(store_.folder());
      vote_file_.release();
      stop_work();
      discard_all_pieces();
      session->link->close();
    } else if (!work_ || work_->assignment.session != session) {
      return;
    } else if (work_->assignment.epoch == order.epoch) {
      work_->stocktaker.keep_telling();
      carry_out(*work_, order);
    } else if (rehearsal_ && rehearsal_->assignment.epoch == order.epoch &&
               (std::holds_alternative<Obtain>(order.body) || std::holds_alternative<Start>(order.body))) {
      carry_out(*rehearsal_, order);
    }
  } catch (const std::exception& error) {
    assignment.tell(trouble_with_disk(error));
  }
}

void HostedRun::prepare(const Assignment& assignment, const Prepare& order) {
  // An epoch is begun once. Its workers would else be stopped, and could be started a second time.
  if (work_ && work_->assignment.session == assignment.session && work_->assignment.epoch == assignment.epoch) {
    return;
  }
  if (work_ && work_->assignment.session != assignment.session) {
    work_->assignment.session->tell(assignment.epoch, Outbid{});
  }
  // Guests are measured while they are there, and room that is about to be freed before any of it is.
  if (work_) {
    work_->stocktaker.tell(assignment);
  } else {
    Stocktaker(assignment, store_).tell();
  }
  const bool is_same_session = work_ && work_->assignment.session == assignment.session;
  stop_work(is_same_session ? std::optional(assignment.epoch) : std::nullopt, is_same_session && order.keeps_workers);
  // The next epoch would else be short at its first record, which counts as hopeless.
  if (!has_room(RoomFor::kRecords, store_.folder(), 0)) {
    janitor_.drain();
    store_.settle_removals();
  }
  Vote vote = vote_file_.vote();
  vote.promise(assignment.epoch);
  save(assignment, vote);
  store_.begin_epoch(assignment.epoch);
  if (!order.is_for_move) {
    store_.doubt_pieces();
  }
  work_ = rehearsal_ ? std::move(rehearsal_) : std::make_unique<Work>(assignment, store_, janitor_);
  Promised promise{std::move(vote), store_.inventory()};
  for (const auto& [share, runner] : survivors_) {
    promise.survivors[share] = runner->epoch();
  }
  assignment.tell(std::move(promise));
}

void HostedRun::save(const Assignment& assignment, const Vote& vote) {
  const DiskWait waiting(store_.folder());
  if (vote_file_.void_if_tampered(joined_folder_)) {
    throw std::runtime_error("its data folder was removed, damaged or rolled back");
  }
  vote_room_.use_for(
      store_, [&] { vote_file_.save(assignment.session->host, vote); }, [this] { janitor_.drain(); });
}

void HostedRun::commit(Work& work, const Commit& order) {
  Vote vote = vote_file_.vote();
  if (!vote.accept(order.ledger, order.manifest)) {
    return;
  }
  if (storing_setup_.valid()) {
    storing_setup_.get();
  }
  const Ledger whole = vote.accepted->ledger;  // NOLINT(bugprone-unchecked-optional-access)
  store_.look_over_logs(whole);
  save(work.assignment, vote);
  last_accepted_ = whole.version;
  if (order.ledger.witnesses.contains(work.assignment.session->host)) {
    end_survivors();
  }
  const uint64_t noted_until = work.foreman ? work.foreman->acknowledge(whole) : 0;
  end_logs_with(store_, whole);
  work.assignment.tell(Accepted{order.ledger.version.sequence, noted_until});
}

void HostedRun::confirm(Work& work, const Confirm& order) {
  // It proves nothing, so it does not go into the log.
  const Ledger own_part{.logs_by_epoch = {{.logs = order.logs}}};
  store_.look_over_logs(own_part);
  if (order.committed) {
    vote_file_.confirm(*order.committed, order.saved_until);
  }
  if (work.foreman) {
    work.foreman->acknowledge(own_part);
  }
  work.assignment.tell(Accepted{order.sequence});
}

// The order shows that a ledger of this epoch is committed, which settles how much of the earlier logs counts.
void HostedRun::prune(Epoch epoch, const Prune& order) {
  if (const auto& accepted = vote_file_.vote().accepted; accepted && accepted->ledger.version.epoch == epoch) {
    for (const auto& [share, runner] : runners()) {
      runner->note_committed(order.keep, order.pieces);
    }
    // Otherwise a later one has been proposed or will be, and its order will follow.
    if (const CheckpointManifest& own = accepted->manifest; own.id <= order.keep && may_remove_checkpoints()) {
      CheckpointManifest kept{.id = order.keep, .pieces = own.id == order.keep ? own.pieces : order.pieces};
      kept.pieces.push_back({own.id.folder() + "/" + kManifestFile});  // The vote needs it.
      if (own.id == order.keep) {
        janitor_.post([this, pruning = Pruning(kept, epoch)](const auto&) { store_.prune(pruning); });
      } else {
        work_->bulk_copier.prune({kept, epoch});
      }
    }
    // A later ledger may have merged or freed logs, and yet never be committed.
    if (accepted->ledger.shelf.revision == order.shelf) {
      janitor_.post([this, ledger = accepted->ledger](const auto&) { store_.drop_abandoned_records(ledger); });
    }
  }
}

void HostedRun::carry_out(Work& work, Order& order) {
  const auto with_runner = [&](auto act) {
    for (const auto& [share, runner] : work.foreman ? runners() : decltype(runners()){}) {
      act(*runner);
    }
  };
  std::visit(
      Overloaded{[](const Prepare&) {},
                 [&](const Commit& proposal) { commit(work, proposal); },
                 [&](const Confirm& request) { confirm(work, request); },
                 [&](Obtain& request) {
                   if (&work == rehearsal_.get()) {
                     std::ranges::copy_if(request.files, std::back_inserter(work.fetched),
                                          [this](const Wanted& wanted) {
                                            return !stamp_of(path_inside(store_.folder(), wanted.file.name));
                                          });
                   }
                   if (request.purpose == Obtain::Purpose::kReread && storing_setup_.valid()) {
                     storing_setup_.get();
                   }
                   if (request.purpose == Obtain::Purpose::kShed && vote_file_.vote().version().epoch != order.epoch) {
                     spare_longer_logs(request.files, vote_file_.vote().ledger());
                   }
                   Copier& copier = work.copier_for(request.purpose);
                   copier.obtain(std::move(request));
                 },
                 [&](Start& start) {
                   Foreman& foreman = work.foreman ? *work.foreman
                                                   : work.foreman.emplace(work.assignment, store_, work.bulk_copier,
                                                                          work.stocktaker, work.peers, start);
                   if (!start.hold_at) {
                     const bool had_survivors = !survivors_.empty();
                     foreman.go_on(start, std::exchange(survivors_, {}));
                     had_survivors ? remove_unused_scratch() : void();
                   }
                 },
                 [&](const Dismiss&) { end_survivors(); },
                 [](const CallRoll&) {},
                 [](const Probe&) {},
                 [](const HostList&) {},
                 [](const HostAnswer&) {},
                 [](const Release&) {},
                 [&](const Permit& permit) {
                   with_runner([&](Runner& runner) { runner.permit(permit.until, permit.replaces); });
                 },
                 [&](const ExpectBeats&) { with_runner([](Runner& runner) { runner.expect_beats(); }); },
                 [&](FilePart& part) { work.detour.on_answer(std::move(part)); },
                 [&](const Hold& hold) { with_runner([&](Runner& runner) { runner.hold(hold); }); },
                 [&](const EndHold& end) { with_runner([&](Runner& runner) { runner.end_hold(end); }); },
                 [&](const Prune& request) { prune(order.epoch, request); },
                 [&](Merge& request) { work.rereader.merge(std::move(request)); },
                 [&](const Rehearse& request) { rehearse(work, request); },
                 [&](const List&) {
                   work.stocktaker.tell();
                   work.assignment.tell(Listed{store_.inventory()});
                 },
                 [&](const Discard& request) { discard(request.checkpoint.folder()); }},
      order.body);
}

void HostedRun::discard(const std::string& checkpoint_folder) {
  janitor_.post([this, checkpoint_folder](const auto&) { store_.remove(checkpoint_folder); });
}

void HostedRun::rehearse(Work& work, const Rehearse& order) {
  if (rehearsal_) {
    Obtain undoing{.purpose = Obtain::Purpose::kShed, .files = std::move(rehearsal_->fetched)};
    end_rehearsal();
    work.bulk_copier.obtain(std::move(undoing));
  }
  uint64_t memory_bytes = 0;
  for (const auto& [share, runner] : runners()) {
    runner->stop_feeding();
    runner->lend_cores(order.next && !order.replays);
    memory_bytes += runner->memory_bytes();
  }
  if (!order.next) {
    return;
  }
  const Assignment assignment{work.assignment.session, *order.next};
  Inventory inventory = store_.inventory();
  const uint64_t stored =
      std::transform_reduce(inventory.begin(), inventory.end(), uint64_t{0}, std::plus{},
                            [](const auto& file) { return file.first.starts_with(kLogsFolder) ? 0 : file.second; });
  if (!order.replays && !has_room_for_twice(memory_bytes, stored, store_.folder())) {
    return assignment.tell(Trouble{Trouble::Kind::kHost, "it has no room to rehearse"});
  }
  rehearsal_ = std::make_unique<Work>(assignment, store_, janitor_);
  assignment.tell(Listed{std::move(inventory)});
}

void HostedRun::end_rehearsal() {
  if (!rehearsal_) {
    return;
  }
  const Assignment assignment = rehearsal_->assignment;
  std::vector<fs::path> scratch_folders;
  if (rehearsal_->foreman) {
    for (const auto& [share, runner] : rehearsal_->foreman->runners()) {
      scratch_folders.push_back(runner->scratch());
    }
  }
  rehearsal_.reset();
  janitor_.post([this, assignment, scratch_folders](const auto&) {
    const DiskWait waiting(store_.folder());
    store_.remove(log_name(assignment.epoch, assignment.session->host));
    std::ranges::for_each(scratch_folders, [this](const fs::path& folder) { store_.remove_scratch(folder); });
  });
}

void HostedRun::stop_work(std::optional<Epoch> rehearsed, bool keeps_workers) {
  if (rehearsal_ && rehearsal_->assignment.epoch != rehearsed) {
    end_rehearsal();
  }
  if (!keeps_workers) {
    survivors_.clear();
  } else if (work_->foreman) {
    survivors_.merge(work_->foreman->leave());
  }
  for (const auto& [share, runner] : survivors_) {
    if (!rehearsal_) {
      runner->stop_feeding();
    }
  }
  work_.reset();
  janitor_.post([](const auto&) { malloc_trim(0); });  // Its threads leave free memory in heaps of their own.
  remove_leftovers();
}

std::map<Share, Runner*> HostedRun::runners() const {
  std::map<Share, Runner*> all;
  for (const auto& [share, runner] : work_ && work_->foreman ? work_->foreman->runners() : survivors_) {
    all[share] = runner.get();
  }
  for (const auto& [share, runner] : survivors_) {
    all.emplace(share, runner.get());
  }
  return all;
}

bool HostedRun::may_remove_checkpoints() const {
  return std::ranges::none_of(runners(),
                              [](const auto& runner) { return runner.second->may_still_write_checkpoint(); });
}

// Also those of a crash of this agent. There must be no work but a rehearsal.
void HostedRun::remove_leftovers() {
  for (const auto& [name, length] : rehearsal_ ? Inventory{} : store_.inventory()) {
    // The files at the top have that suffix too, while a join stores them in the background.
    if (name.ends_with(kPartialSuffix) && fs::path(name).has_parent_path()) {
      store_.remove(name);
    }
  }
  for (const std::string& folder : store_.unfinished_checkpoints()) {
    if (may_remove_checkpoints()) {
      discard(folder);
    }
  }
  remove_unused_scratch();
}

void HostedRun::end_survivors() {
  if (!std::exchange(survivors_, {}).empty()) {
    remove_unused_scratch();
  }
}

void HostedRun::remove_unused_scratch() {
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(store_.folder() / kScratchFolder, ignored)) {
    const auto is_its_own = [&](const auto& runner) {
      return runner.second->scratch().filename() == entry.path().filename();
    };
    if ((rehearsal_ && entry.path().filename().native().starts_with(rehearsal_->assignment.epoch.name())) ||
        std::ranges::any_of(runners(), is_its_own)) {
      continue;
    }
    janitor_.post([this, folder = entry.path()](const auto&) { store_.remove_scratch(folder); });
  }
}

void HostedRun::leave(const Session& session) {
  {
    const std::scoped_lock lock(mutex_);
    if (work_ && work_->assignment.session.get() == &session) {
      stop_work();
      vote_room_.give_up();
      // The last Prune is not answered, so it may have been lost with the connection.
      if (const Ledger& ledger = vote_file_.vote().ledger(); ledger.outcome && ledger.proves_its_standing()) {
        discard_all_pieces();
      }
    }
  }
  janitor_.drain();
}

void HostedRun::add_peer(const PeerCall& call, std::unique_ptr<Channel> channel) {
  const std::scoped_lock lock(mutex_);
  for (Work* work : {work_.get(), rehearsal_.get()}) {
    if (work != nullptr && work->assignment.epoch == call.epoch) {
      if (!call.fed_since) {
        work->peers.add(call.to, call.from, std::move(channel));
      } else if (const auto feeders = runners(); feeders.contains(call.to)) {
        work->peers.fit_out(*channel, std::make_shared<Compressor>());
        feeders.at(call.to)->feed(call, std::move(channel));
      }
      return;
    }
  }
}

}  // namespace simclock::cluster
