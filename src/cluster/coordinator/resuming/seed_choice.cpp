#include "cluster/coordinator/resuming/seed_choice.h"

#include <algorithm>

#include "base/parallel.h"
#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/coordinator/reporting/account.h"
#include "cluster/coordinator/resuming/history_choice.h"
#include "cluster/protocol/election.h"
#include "cluster/protocol/inherited_versions.h"
#include "cluster/protocol/lineage.h"
#include "cluster/store/vote_file.h"
#include "cluster/transport/key.h"

namespace simclock::cluster {
namespace {

constexpr size_t kLogsAtOnce = 16;

// Any other host without a ledger proves nothing, since the run may have gone on while it was not there.
History founding_history_among(const std::vector<Contact>& contacts, uint32_t hosts) {
  History founding = founding_history(hosts);
  for (auto& [host, disk] : founding.ledger.electorates.front()) {
    const auto founder = std::ranges::find_if(
        contacts, [seat = host](const Contact& each) { return each.channel && each.facts.founded_as == seat; });
    disk = founder != contacts.end() ? founder->facts.vote.disk : random_id();
  }
  return founding;
}

// The first coordinator was stopped before its first commit, unless the folder knows better.
std::optional<History> found_again(const Remains& remains, const Summary& summary) {
  const std::map<HostId, Vote> votes = votes_of(remains.contacts);
  const uint32_t hosts = remains.setup.hosts;
  const bool are_all_here = summary.cluster_file.empty() && votes.size() >= hosts;
  History founding = are_all_here ? founding_history(hosts) : founding_history_among(remains.contacts, hosts);
  const bool may_found =
      remains.gatherer.last_epoch() == 0 && summary.virtual_seconds == 0 && summary.saved_until_ns == 0;
  return may_found && !lacking_quorum(founding.ledger, votes) ? std::optional(std::move(founding)) : std::nullopt;
}

bool hosts_lack_a_log(const Remains& remains, const Ledger& ledger) {
  return std::ranges::any_of(ledger.logs(), [&](const StoredFile& log) {
    return std::ranges::none_of(remains.contacts,
                                [&](const Contact& each) { return each.facts.inventory.contains(log.name); });
  });
}

// By their own lists of files, so that it is known even if the command gets no further.
bool lack_copies(const std::vector<Contact>& contacts, const Ledger& ledger) {
  Holdings holdings;
  for (const HostId host : answering_hosts(contacts)) {
    holdings.claim(host, contacts[host].facts.inventory);
  }
  return holdings.count_copies(ledger, std::identity{}).value_or(CopyCount{}).hosts < 2;
}

// A snapshot from when the run had two hosts looks just like the survivor of those two. Its agent tells them apart if
// that has run since its last ledger, and so does a results folder whose coordinator saw that epoch and no more saved.
// One from when it had a single host is as doubtful, but does harm only if the run would not record the same again.
void require_second_witness(const Remains& remains, const Ledger& ledger, const Summary& summary) {
  // A deputy's folder is on the disk that is in doubt.
  const bool has_word =
      !remains.is_by_deputy && !remains.knows_of_further_host && !find_forgotten_records(ledger, summary);
  const bool folder_agrees =
      has_word && summary.epoch >= last_proven_commit(ledger).value_or(ledger.version).epoch.number;
  // A folder hears of no epochs once it has left the run to its host. A later command in it would have noted one.
  const bool was_left_alone =
      has_word && ledger.custody.holder != Custody::Holder::kCommand && summary.epoch > 0 && summary.hosts == 1;
  const bool may_fork_alone = undrained_hosts(ledger.charter).size() == 1 && !remains.address_book.is_local &&
                              !was_left_alone && !is_repeatable(remains.setup.scenario) && !ledger.outcome;
  // A caretaker has seen to the other case before it starts a deputy.
  const bool may_fork_in_two = !remains.is_by_deputy && rests_on_one_of_two(ledger, votes_of(remains.contacts));
  if (folder_agrees || !(may_fork_alone || may_fork_in_two)) {
    return;
  }
  for (const auto& [seat, host] : seat_voters(undrained_hosts(ledger.charter), voters_of(votes_of(remains.contacts)))) {
    if (remains.contacts[host].facts.may_be_old && remains.is_by_deputy) {
      throw CannotResume(
          "the run's only host has restarted, so its disk may be an old one, and with `cpu: measured` the run "
          "would not record the same again. `simclock resume` in the run's results folder goes on with it",
          Remedy::kMoreHosts);
    }
    if (remains.contacts[host].facts.may_be_old) {
      throw CannotResume(
          "no majority: " + host_name(host) +
              (may_fork_alone ? " was the run's only host when its disk was last written"
                              : " is the only one of the run's two hosts that answers with its data") +
              ". It has restarted, and this folder "
              "does not show that its disk is up to date. List the run's other hosts in the cluster file, or go on "
              "from this disk with `resume --as-new-run`",
          Remedy::kMoreHosts);
    }
  }
}

// Says which log neither a host nor the folder has, if any.
std::optional<std::string> find_lost_log(const Remains& remains, const Ledger& ledger) {
  if (auto lack = remains.gatherer.lack_of_freed_records(ledger)) {
    return lack;
  }
  remains.gatherer.logs().note_volumes(ledger);
  const std::vector<StoredFile> logs = ledger.logs();
  std::vector<uint8_t> is_lost(logs.size());
  in_parallel(logs.size(), kLogsAtOnce, [&](size_t item, size_t) {
    const bool is_there =
        any_host_gives(logs[item], remains.address_book, remains.contacts) || remains.gatherer.logs().holds(logs[item]);
    is_lost[item] = is_there ? 0 : 1;
  });
  const size_t first = std::ranges::find(is_lost, 1) - is_lost.begin();
  return first < logs.size() ? std::optional(describe_lost_file(logs[first].name)) : std::nullopt;
}

// Says which of the guests' final files no host has, if any.
std::optional<std::string> find_lost_final_file(const Remains& remains, const Ledger& ledger) {
  const std::vector<StoredFile> files = ledger.with_final_files({});
  const auto lost = std::ranges::find_if(
      files, [&](const StoredFile& file) { return !any_host_gives(file, remains.address_book, remains.contacts); });
  return lost == files.end() ? std::nullopt : std::optional(describe_lost_file(lost->name));
}

// For a new run that records all of `old` again.
History seed_at_time_0(const Remains& remains, const History& old) {
  RecordGatherer& gatherer = remains.gatherer;
  LogSources sources(answering_hosts(remains.contacts), 0s);
  gatherer.recall_remains(old.ledger, remains.address_book, sources);
  Fingerprints files_read = old.manifest.files_read;
  files_read.merge(gatherer.files_read(kNever));
  return {.manifest = manifest_that_inherits(files_read, gatherer.answers_given())};
}

// Gives a run that repeats the records that the folder shows, if those reach further than its own.
void take_folders_ledger(const Remains& remains, History& seed) {
  std::optional<Ledger> shown = remains.gatherer.logs().last_ledger(remains.gatherer.shown().until);
  if (!shown || shown->shown_until <= seed.ledger.shown_until || find_lost_log(remains, *shown)) {
    return;
  }
  if (seed.manifest.id > shown->checkpoint || have_parted(seed.ledger, *shown)) {
    seed.manifest = {};
  }
  seed.ledger = std::move(*shown);
  seed.ledger.checkpoint = seed.manifest.id;
}

// The folder takes a new run's id once the hosts have its logs, so those should hold all that was called saved.
void complete_new_run(const Remains& remains, History& seed, Summary& summary) {
  const bool repeats = is_repeatable(remains.setup.scenario);
  const auto lost_log = find_lost_log(remains, seed.ledger);
  if (const auto loss = lost_log ? lost_log : find_lost_final_file(remains, seed.ledger)) {
    if (!repeats) {
      describe_lack_of_copies(summary);
      throw CannotResume(*loss);
    }
    add_warning(summary, *loss + ", so the new run starts from time 0");
    seed = seed_at_time_0(remains, seed);
  }
  if (repeats && !seed.ledger.outcome) {
    take_folders_ledger(remains, seed);
  }
  seed.ledger.electorates.clear();
}

// If no host has it, the checkpoint is lost like one that lacks a piece.
CheckpointManifest fetch_manifest(const Remains& remains, const CheckpointId& id, const CheckpointManifest& earlier) {
  const std::string name = id.folder() + "/" + kManifestFile;
  for (const HostId host : answering_hosts(remains.contacts)) {
    const Inventory& inventory = remains.contacts[host].facts.inventory;
    std::string file;
    try {
      if (inventory.contains(name)) {
        RemoteFiles(remains.address_book)
            .read(host, {name, 0, inventory.at(name)}, [&](ByteView chunk) { file += as_text(chunk); }, {});
      }
    } catch (const NetworkError&) {
      continue;
    }
    if (auto manifest = decode_manifest(file)) {
      return std::move(*manifest);
    }
  }
  return {.id = id,
          .pieces = std::vector(id.at < kNever ? 1 : 0, StoredFile{name, UINT64_MAX}),
          .files_read = earlier.files_read};
}

// A host may have accepted a lone one's ledger without its files. It still has the checkpoint from which that one went
// on, and a new run that cannot repeat goes on from there, if the lone host's logs are not to be had.
void give_up_what_was_never_saved(const Remains& remains, History& history) {
  if (history.ledger.shown_until <= history.ledger.saved_until || !find_lost_log(remains, history.ledger)) {
    return;
  }
  Ledger saved = history.ledger;
  cut_back_to_saved(saved);
  // Another epoch may have left a checkpoint of that instant, which no later records go on from.
  uint32_t maker = 0;
  for (const EpochLogs& each : saved.logs_by_epoch) {
    maker = each.from < saved.checkpoint.at && !each.logs.empty() ? each.epoch : maker;
  }
  const auto version = std::ranges::find(saved.ancestors, maker, [](const Version& each) { return each.epoch.number; });
  if (maker == 0 || version == saved.ancestors.end() || saved.shelf.freed_epoch > saved.logs_by_epoch.back().epoch ||
      find_lost_log(remains, saved)) {
    return;
  }
  saved.checkpoint.epoch = version->epoch;
  saved.committed = saved.standing();
  history.manifest = fetch_manifest(remains, saved.checkpoint, history.manifest);
  history.ledger = std::move(saved);
}

// No new folder would do, since it would lack the freed records.
bool is_needed_as_archive(const RecordGatherer& gatherer, const Ledger& ledger) {
  return ledger.shelf.freed_epoch > 0 && !gatherer.lack_of_freed_records(ledger) &&
         !gatherer.conflict_with(ledger, ledger.shelf.freed_epoch);
}

}  // namespace

std::optional<BrokenHistory> history_to_pass_over(const Remains& remains) {
  auto broken = find_broken_history(votes_of(remains.contacts), remains.contacts, remains.address_book);
  // A folder keeps to the history that it has, and may have the lost log.
  if (!broken || remains.gatherer.conflict_with(broken->other)) {
    return std::nullopt;
  }
  // A run that repeats records again what the longer history had. Only a user may give up the wait for its hosts.
  const bool may_record_again =
      is_repeatable(remains.setup.scenario) && (!remains.is_by_deputy || broken->is_beyond_repair);
  return !broken->has_saved_more || may_record_again ? broken : std::nullopt;
}

// Any later proposal of the newest ledger's epoch is as safe to go on from as if a voter had accepted it.
std::optional<History> recall_clerks_history(const Remains& remains) {
  const std::map<HostId, Vote> votes = votes_of(remains.contacts);
  std::optional<History> history = newest_history(votes);
  if (!history || !is_behind(history->ledger, votes)) {
    return std::nullopt;
  }
  Ledger& ledger = history->ledger;
  const FolderLogs& folder = remains.gatherer.logs();
  std::optional<Ledger> proposal = folder.last_proposal(ledger);
  // No host may have heard of its new checkpoint, and the last one is still whole.
  if (proposal && proposal->checkpoint != proposal->committed.checkpoint) {
    proposal = proven_part_of(*proposal);
  }
  const std::optional testified = newest_history(testimonies_of(remains.contacts)).value_or(History{}).ledger;
  for (const std::optional<Ledger>& found : {testified, folder.last_ledger(kNever), proposal}) {
    if (found && found->version.epoch == ledger.version.epoch && found->version > ledger.version) {
      ledger = *found;
    }
  }
  if (ledger.checkpoint != history->manifest.id) {
    history->manifest = fetch_manifest(remains, ledger.checkpoint, history->manifest);
  }
  return history;
}

std::optional<History> choose_seed(const Remains& remains, const std::optional<History>& recalled, bool as_new_run,
                                   Summary& summary) {
  std::map<HostId, Vote> votes = votes_of(remains.contacts);
  if (const auto broken = as_new_run ? history_to_pass_over(remains) : std::nullopt;
      broken && !broken->has_saved_more) {
    votes = broken->left_out_of(std::move(votes));
  }
  std::optional<History> history = recalled     ? recalled
                                   : as_new_run ? choose_history(votes, remains.gatherer)
                                                : newest_history(votes);
  if (const auto orphans = history ? std::nullopt : find_orphaned_records(remains.contacts)) {
    if (!as_new_run) {
      throw CannotResume(
          "no majority: " + *orphans +
          ". `collect` gathers what a vote still names, and `resume --as-new-run` starts again beside them");
    }
    add_warning(summary, *orphans + ". The new run starts from time 0");
  }
  if (!history && !as_new_run) {
    return found_again(remains, summary);
  }
  History chosen = std::move(history).value_or(History{});
  if (as_new_run && !is_repeatable(remains.setup.scenario)) {
    give_up_what_was_never_saved(remains, chosen);
  }
  if (lack_copies(remains.contacts, chosen.ledger)) {
    describe_lack_of_copies(summary);
  }
  if (!as_new_run && lacking_quorum(chosen.ledger, votes)) {
    return std::nullopt;  // The leader says which hosts are missing.
  }
  if (const auto lack = as_new_run ? std::nullopt : remains.gatherer.lack_of_freed_records(chosen.ledger)) {
    throw CannotResume(*lack);
  }
  if (!as_new_run) {
    require_second_witness(remains, chosen.ledger, summary);
  }
  if (const auto conflict = remains.gatherer.conflict_with(chosen.ledger)) {
    describe_lack_of_copies(summary);
    if (const uint32_t freed = chosen.ledger.shelf.freed_epoch;
        as_new_run && is_needed_as_archive(remains.gatherer, chosen.ledger)) {
      complete_new_run(remains, chosen, summary);  // A run that cannot go on leaves the folder as it is.
      throw ArchiveIsAhead(*conflict, freed);
    }
    throw CannotResume(*conflict);
  }
  // The command may end before they are refilled.
  if (hosts_lack_a_log(remains, chosen.ledger)) {
    describe_lack_of_copies(summary);
  }
  if (const auto forgotten = find_forgotten_records(chosen.ledger, summary)) {
    describe_lack_of_copies(summary);
    if (!is_repeatable(remains.setup.scenario)) {
      throw CannotResume(*forgotten + ". With `cpu: measured` they cannot be recorded again", Remedy::kOtherCoordinator,
                         FailureCause::kLostRecords);
    }
    add_finding(summary, *forgotten + ". The run goes back, and records them again");
  }
  if (!as_new_run) {
    return std::nullopt;
  }
  complete_new_run(remains, chosen, summary);
  if (to_ns(chosen.ledger.saved_until) < summary.saved_until_ns) {
    describe_lack_of_copies(summary);
  }
  return chosen;
}

}  // namespace simclock::cluster
