// What `collect` does, and `attach` with it.

#include <fmt/format.h>

#include "base/error.h"
#include "base/on_exit.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/commands/existing_run.h"
#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/coordinator/gathering/file_fetcher.h"
#include "cluster/coordinator/reporting/backtrace.h"
#include "cluster/coordinator/reporting/checks.h"
#include "cluster/coordinator/resuming/history_choice.h"
#include "cluster/coordinator/resuming/summary_ledger.h"
#include "cluster/protocol/election.h"
#include "cluster/protocol/holdings.h"
#include "cluster/protocol/lineage.h"
#include "records/analysis/kept_outcome.h"
#include "records/analysis/shadow_layout.h"
#include "records/store/drawn_scenario.h"
#include "records/store/folder_tree.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

void take_back_findings(Summary& summary) {
  if (!summary.ended &&
      (summary.cause == FailureCause::kLostRecords || std::ranges::count(summary.rechecked, summary.reason) > 0)) {
    summary.end_as({"running"});
  }
  for (const std::string& finding : std::exchange(summary.rechecked, {})) {
    std::erase(summary.warnings, finding);
  }
}

// It may have been that of a `resume` which never took the run, or of a coordinator that another has followed.
void take_back_outlived_failure(Summary& summary, const Ledger& newest, const std::vector<Contact>& contacts) {
  std::map<HostId, Vote> at_work = votes_of(contacts);
  std::erase_if(at_work, [&](const auto& each) { return !contacts[each.first].facts.is_at_work; });
  const bool has_gone_on = newest.custody.is_with_hosts() || !lacking_quorum(newest, at_work, Candidate::kIncumbent) ||
                           newest.version.epoch.number > summary.epoch;
  if (summary.status == "failed" && !summary.ended && has_gone_on) {
    summary.status = "running";
    summary.cause = FailureCause::kOther;
    summary.detached = newest.custody.is_with_hosts();
  }
}

// What seems lost may be sound on a host that could not be asked.
std::string with_absent_hosts(const std::string& loss, const Site& site, const std::vector<Contact>& contacts) {
  const AddressBook& hosts = site.address_book();
  std::string absent;
  for (HostId host = 0; host < contacts.size(); ++host) {
    if (const HostAddress address = hosts.address_of(host); !contacts[host].channel && !address.host.empty()) {
      absent += fmt::format("\n{} ({}): {}", host_name(host), address.text(), contacts[host].problem);
    }
  }
  for (const auto& [host, disk] : undrained_hosts(site.ledger().charter)) {
    const HostAddress& address = site.ledger().charter.hosts[host].address;
    if (!hosts.is_local && !address.host.empty() && (host >= contacts.size() || hosts.address_of(host).host.empty())) {
      absent += fmt::format("\n{} ({}): the cluster file does not list it", host_name(host), address.text());
    }
  }
  return absent.empty() ? loss : loss + ", unless they are on a host that could not be used:" + absent;
}

// Hosts answer at different moments, so in a run that goes on one may know of a commit that the others had not had.
// Returns whether none has that commit even when asked again.
bool lack_last_ledger(const AddressBook& hosts, std::vector<Contact>& contacts) {
  const std::map<HostId, Vote> first = testimonies_of(contacts);
  const auto lack_it = [&] {
    const std::optional<History> newest = newest_history(testimonies_of(contacts));
    return newest && is_behind(newest->ledger, first);
  };
  if (lack_it()) {
    contacts = survey(hosts, {});
  }
  return lack_it();
}

// Why a detached run has failed, if it has.
std::optional<Ending> failure_in(const Custody& custody) {
  if (custody.last_word.summary.empty()) {
    return std::nullopt;
  }
  const auto told = from_json_text<Summary>(custody.last_word.summary, "the coordinator's summary");
  return told.status == "failed" && !told.ended ? std::optional(told.ending()) : std::nullopt;
}

void describe_collected(Summary& summary, const Ledger& ledger, const scenario::Scenario& scenario, bool whole) {
  describe_scenario(summary, scenario);
  if (summary.recoveries.empty()) {
    describe_recoveries(summary, ledger.recoveries);
  }
  if (ledger.outcome && whole) {
    describe_outcome(summary, *ledger.outcome, scenario);
    summary.detached = false;
    summary.coordinator.clear();
  } else if (const auto failure = failure_in(ledger.custody); failure && summary.status == "running") {
    summary.end_as(*failure);
  } else if (summary.status == "running") {
    summary.end_as({"interrupted", "the run had not ended when its records were collected"});
  }
  describe_wall_time(summary, summary.wall_seconds);
}

// What a host has recorded alone was never saved. If that host does not answer, the ledger is cut back to what was.
// Others may be members again by then, since one that is short of room accepts the ledger before it has the logs.
void leave_out_unsaved(Ledger& ledger, const std::vector<Contact>& contacts, Summary& summary) {
  Hosts silent = ledger.members();
  Holdings holdings;
  for (const HostId host : answering_hosts(contacts)) {
    silent.erase(host);
    holdings.claim(host, contacts[host].facts.inventory);
  }
  const bool have_others_caught_up = ledger.members().size() > 1 && holdings.unclaimed(ledger.logs()).empty();
  if (silent.empty() || have_others_caught_up || !ledger.last_commit || ledger.shown_until <= ledger.saved_until ||
      at_ns(summary.saved_until_ns) > ledger.saved_until || summary.ended) {
    return;
  }
  add_finding(summary, fmt::format("the records from {} on were never saved: only {} {}",
                                   scenario::format_duration(ledger.saved_until.time_since_epoch()), host_names(silent),
                                   silent.size() == 1 ? "has them, and it does not answer"
                                                      : "may have them, and they do not answer"));
  cut_back_to_saved(ledger);
}

// Whether a log that none of these hosts gives is gone, and their ledger will go on saying how much was saved.
bool is_loss_proven(const Ledger& ledger, const std::vector<Contact>& contacts, const Summary& summary) {
  const auto has_answered = [&](HostId host) { return host < contacts.size() && contacts[host].channel; };
  return std::ranges::all_of(hosts_of(undrained_hosts(ledger.charter)), has_answered) &&
         !find_forgotten_records(ledger, summary);
}

// Returns what is wrong, if saved records are lost.
std::optional<std::string> gather_saved(RecordGatherer& gatherer, Ledger ledger, Site& site,
                                        const std::vector<Contact>& contacts, const scenario::Scenario& scenario,
                                        Summary& summary) {
  leave_out_unsaved(ledger, contacts, summary);
  std::string loss;
  bool writes_off = false;
  try {
    LogSources log_sources(answering_hosts(contacts), 0s);
    for (HostId host = 0; host < contacts.size(); ++host) {
      log_sources.note_files(host, contacts[host].facts.inventory);
    }
    gatherer.catch_up(ledger, site.address_book(), log_sources, {});
  } catch (const LogUnavailable& error) {
    loss = ": " + with_absent_hosts(error.what(), site, contacts);
    writes_off = is_loss_proven(ledger, contacts, summary);
    ledger.outcome.reset();
    summary.copies = 1;
  }
  if (writes_off) {
    gatherer.write_off_what_is_lost();
  }
  const bool is_open_ended = ledger.shown_until == kNever;
  const Shown shown = is_open_ended ? gatherer.publish_all_that_is_whole() : gatherer.publish(ledger);
  gatherer.close();
  if (is_open_ended) {
    ledger.shown_until = shown.until;
    summary.status = "interrupted";
    summary.reason =
        "the hosts have no vote of the run, so this is all that their logs have, saved or not. "
        "Only its first summary.json says how it ended";
  }
  const Instant promised = std::min(std::max(at_ns(summary.saved_until_ns), ledger.shown_until), shown.run_end);
  describe_shown(summary, shown);
  if (writes_off) {
    summary.saved_until_ns = std::min(summary.saved_until_ns, to_ns(shown.until));
  }
  describe_collected(summary, ledger, scenario, loss.empty());
  if (shown.until >= promised && shown.is_withheld && loss.empty()) {
    return "the folder has lost records that it once showed, and the hosts that answer do not know of them";
  }
  if (shown.until >= promised) {
    return loss.empty() ? std::nullopt : std::optional("the hosts have lost saved records" + loss);
  }
  summary.status = "failed";
  summary.cause = FailureCause::kLostRecords;
  summary.lost_until_ns = std::max(summary.lost_until_ns, to_ns(promised));
  summary.reason = fmt::format("records were saved until {}, but reach only {} now{}",
                               scenario::format_duration(promised.time_since_epoch()),
                               scenario::format_duration(shown.until.time_since_epoch()), loss);
  return summary.reason;
}

RecordGatherer::FileSource files_of_hosts(const ResultsFolder& folder, const Site& site,
                                          const std::vector<Contact>& contacts, const Setup& setup) {
  return [&, sent = SentSources(setup, site.address_book())](const Ledger&) {
    return fetch_from(site.address_book(), folder.path(), answering_hosts(contacts), &sent);
  };
}

// If the last epoch's logs are missing, an abandoned one looks like the last. In a run that does not repeat, its
// records are of another history, which must not reach the folder.
void try_guessed_ledger(const Ledger& ledger, const ResultsFolder& folder, Site& site,
                        const std::vector<Contact>& contacts, const Setup& setup, const Summary& before) {
  const fs::path trial = folder.path() / ".trial";
  records::remove_tree(trial);
  const OnExit tidy([&] { remove_scratch(trial); });
  RecordGatherer gatherer(trial, setup.scenario);
  gatherer.take_files_from(files_of_hosts(folder, site, contacts, setup));
  Summary summary = before;
  gather_saved(gatherer, ledger, site, contacts, setup.scenario, summary);
  if (summary.virtual_seconds != before.virtual_seconds || summary.digest != before.digest) {
    throw std::runtime_error(kNotTheSummarysLogs);
  }
}

// In a run that goes on, what seems lost may since have been merged or freed, or have moved to a new host.
std::optional<AddressBook> hosts_with_new_members(const Site& surveyed) {
  const AddressBook& found = surveyed.address_book();
  if (found.is_local || surveyed.ledger().outcome) {
    return std::nullopt;
  }
  Site site({found.key, found.run, {}, found.host_timeout});
  add_addresses(site.address_book().addresses, found.addresses);
  site.survey_run();
  if (site.ledger().version <= surveyed.ledger().version ||
      (std::ranges::includes(surveyed.ledger().members(), site.ledger().members()) &&
       site.ledger().shelf == surveyed.ledger().shelf)) {
    return std::nullopt;
  }
  std::erase(site.address_book().addresses, HostAddress{});
  return site.address_book();
}

// By a `resume` in another folder. A user who has not heard of them cannot mean to do without them.
std::vector<HostAddress> hosts_brought_elsewhere(const Site& site, const Setup& setup,
                                                 const ResultsFolder& folder) try {
  const AddressBook& called = site.address_book();
  const Charter& charter = site.ledger().charter;
  std::vector<HostAddress> brought;
  for (const auto& [host, disk] : called.is_local ? Electorate{} : undrained_hosts(charter)) {
    const HostAddress& address = charter.hosts[host].address;
    if (host >= setup.hosts && (host >= called.addresses.size() || called.addresses[host].host.empty()) &&
        std::ranges::count(folder.hosts(), address.text(), &HostEntry::address) == 0) {
      brought.push_back(address);
    }
  }
  return brought;
} catch (const InputError&) {
  return {};  // A damaged hosts.json is written anew.
}

// What only a coordinator measures stays as it wrote it, or else at 0.
void complete_usage(const ResultsFolder& folder, const Ledger& ledger, const scenario::Scenario& scenario,
                    uint64_t hosts) {
  Usage usage = folder.usage();
  if (ledger.outcome) {
    usage.guests = guest_usage(*ledger.outcome, scenario);
  }
  while (usage.hosts.size() < hosts) {
    usage.hosts.push_back({.name = host_name(usage.hosts.size())});
  }
  folder.write(usage);
}

}  // namespace

Summary collect_run(const Invocation& invocation, const std::string& run) {
  ResultsFolder folder(invocation.results);
  const bool is_new = !folder.summary();
  Summary summary = identify_run(folder, invocation, run);
  if (!is_new) {
    return collect_in(folder, invocation, std::move(summary));
  }
  // The summary that names the run says "running", which no other command is there to put right.
  folder.reserve_space();
  const OnExit release([&] { folder.release_reserve(); });
  try {
    return collect_in(folder, invocation, std::move(summary));
  } catch (const std::runtime_error& error) {
    folder.release_reserve();
    if (std::optional<Summary> left = folder.summary(); left && left->status == "running") {
      left->end_as({"failed", fmt::format("the run could not be collected: {}", error.what())});
      add_finding(*left, left->reason);
      folder.write(*left);
    }
    throw;
  }
}

Summary collect_in(ResultsFolder& folder, const Invocation& invocation, Summary summary,
                   const std::optional<FolderLogs::Mark>& followed) {
  Site site = site_of(folder, invocation, summary);
  // A user who names a file may mean to do without the hosts that it leaves out.
  std::vector<Contact> contacts =
      site.survey_run(invocation.cluster_file.empty() ? Site::Reach::kMembers : Site::Reach::kAddedHosts);
  const Setup setup = fetch_known_setup(folder, invocation, site, contacts, summary);
  if (add_addresses(site.address_book().addresses, hosts_brought_elsewhere(site, setup, folder))) {
    std::erase(site.address_book().addresses, HostAddress{});
    contacts = site.survey_run(Site::Reach::kAddedHosts);
  }
  const bool is_last_ledger_lost = lack_last_ledger(site.address_book(), contacts);
  // A file that lacks some hosts is a worse place to start calling than the one that the folder names.
  const auto is_listed = [&](const auto& each) { return !site.address_book().address_of(each.first).host.empty(); };
  if (summary.cluster_file.empty() || site.ledger().outcome ||
      std::ranges::all_of(undrained_hosts(site.ledger().charter), is_listed)) {
    remember_file_of_reader(summary, invocation, site);
  }
  std::map<HostId, Vote> votes = testimonies_of(contacts);
  const Summary before = summary;
  const std::optional<Ledger> guessed =
      newest_history(votes) ? std::nullopt : ledger_from_summary(summary, setup, contacts, site.address_book());
  if (!newest_history(votes) && !guessed) {
    throw std::runtime_error(
        find_orphaned_records(contacts).value_or("no host that answers has saved anything of run " + summary.run));
  }
  summary.hosts = std::max<uint64_t>(summary.hosts, setup.hosts);
  name_run_in(folder, summary);
  const auto check_in_study = [&](const Fingerprints& answers) {
    try {
      invocation.other_runs.check(answers);
    } catch (const InputError&) {
      // One that has ended is in the table already, so damage to the study's inputs need not keep its records away.
      if (!before.ended) {
        throw;
      }
    }
  };
  if (guessed && !is_repeatable(setup.scenario)) {
    try_guessed_ledger(*guessed, folder, site, contacts, setup, before);
  }
  RecordGatherer gatherer(folder.path(), setup.scenario, {.check = check_in_study},
                          followed && setup.build == build_id());
  gatherer.reread_from_folder(followed.value_or(FolderLogs::Mark{}));
  gatherer.take_files_from(files_of_hosts(folder, site, contacts, setup));
  std::optional<std::string> log_of_other_history;
  // A folder keeps to the history that it has.
  if (const auto broken = find_broken_history(votes, contacts, site.address_book());
      broken && (broken->has_saved_more ? summary.virtual_seconds == 0 : !gatherer.conflict_with(broken->other))) {
    votes = broken->left_out_of(std::move(votes));
    log_of_other_history = broken->has_saved_more ? std::optional(broken->lost_file) : std::nullopt;
  }
  Ledger ledger = guessed ? *guessed : choose_saved_ledger(votes, gatherer, summary);
  if (const auto lack = gatherer.lack_of_freed_records(ledger)) {
    throw std::runtime_error(*lack);
  }
  const auto conflict = gatherer.conflict_with(ledger);
  if (const auto forgotten = find_forgotten_records(ledger, summary); !conflict && !forgotten) {
    take_back_findings(summary);
    take_back_outlived_failure(summary, site.ledger(), contacts);
  } else {
    // The folder has all that these hosts do, and more.
    const bool were_left_out = lacking_quorum(ledger, votes) && gatherer.has_each_epoch_of(ledger);
    const bool has_parted = conflict && !were_left_out;
    const std::string finding =
        has_parted
            ? *conflict
            : forgotten.value_or("the folder has more than the hosts that answer, which were left out of the run");
    has_parted ? void(add_warning(summary, finding)) : add_finding(summary, finding);
    // Two hosts that were not asked may have it all.
    if (answering_hosts(contacts).size() + 2 > summary.hosts) {
      describe_lack_of_copies(summary);
    }
    if (conflict || gatherer.shown().until >= at_ns(summary.saved_until_ns)) {
      folder.write(summary);
      throw std::runtime_error(finding);
    }
  }
  const bool is_proven_twice = spread_proof(ledger, site.address_book(), contacts);
  summary.build = build_text(setup.build);
  keep_setup(folder, encode_setup(setup));  // Before the folder's last sync.
  std::optional<std::string> failure = gather_saved(gatherer, ledger, site, contacts, setup.scenario, summary);
  if (guessed && !failure && !before.digest.empty()) {
    keep_what_only_the_summary_knew(summary, before);
  }
  if (guessed) {
    ledger.outcome.reset();  // It has no guests' reports.
  }
  try {
    describe_events(summary, setup.scenario, folder.path());
    if (summary.ended && !before.ended) {
      add_backtraces(summary, setup.scenario, folder.path());
    }
    describe_left_out(summary, setup.scenario, folder.path());
    describe_metrics(summary, setup.scenario, folder.path());
    describe_checks(summary, setup.scenario, folder.path());
    if (summary.finished_guests) {
      records::keep_outcome(folder.path(), to_json_text(summary));
    }
    records::keep_drawn_scenario(folder.path(), setup.scenario.as_drawn);
  } catch (const std::runtime_error& error) {
    if (!failure) {
      throw;
    }
    add_finding(summary, fmt::format("the events and metrics could not be taken: {}", error.what()));
  }
  const auto survey = survey_copies(ledger, setup, site.address_book(), contacts, !summary.discarded);
  describe_copies(summary, ledger, survey ? std::optional(survey->count) : std::nullopt);
  if (survey && survey->repairs) {
    add_finding(summary, *survey->repairs);
  }
  if (survey && survey->shortage) {
    add_finding(summary, *survey->shortage);
  }
  if (!is_proven_twice && summary.saved_until_ns > before.saved_until_ns) {
    describe_lack_of_copies(summary);
    add_finding(
        summary,
        "only one host that answers can prove the last of these records saved; collect again once another is back");
  }
  if (!failure && (is_last_ledger_lost || log_of_other_history)) {
    const std::string loss = log_of_other_history ? "the run has two histories, and of the other, " +
                                                        describe_lost_file(*log_of_other_history)
                                                  : describe_lost_file(kLastLedger);
    failure = "more was saved than this, but " + with_absent_hosts(loss, site, contacts);
    add_finding(summary, *failure);
  }
  if (const auto other = find_other_history(ledger, votes, is_repeatable(setup.scenario))) {
    add_warning(summary, other->text);
    failure = failure || !other->is_fatal ? failure : other->text;
  }
  complete_usage(folder, ledger, setup.scenario, summary.hosts);
  folder.mend_progress();
  records::add_shadow_layout(setup.scenario, folder.path());
  folder.write(summary);
  if (auto hosts = failure ? hosts_with_new_members(site) : std::nullopt) {
    Invocation again = invocation;
    again.hosts = std::move(hosts);
    return collect_in(folder, again, std::move(summary));
  }
  if (failure) {
    throw std::runtime_error(*failure);
  }
  if (summary.ended && summary.copies > 1) {
    release_checkpoints(site.address_book(), contacts);
  }
  return summary;
}

}  // namespace simclock::cluster
