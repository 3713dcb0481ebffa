#include "cluster/coordinator/commands.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/anchored.h"
#include "base/error.h"
#include "base/folders.h"
#include "base/on_exit.h"
#include "base/parallel.h"
#include "cluster/agent/agent.h"
#include "cluster/agent/hosted_run.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/checks.h"
#include "cluster/coordinator/coordinator.h"
#include "cluster/coordinator/copy_survey.h"
#include "cluster/coordinator/existing_run.h"
#include "cluster/coordinator/history_choice.h"
#include "cluster/coordinator/kept_images.h"
#include "cluster/coordinator/library_names.h"
#include "cluster/coordinator/seed_choice.h"
#include "cluster/coordinator/site.h"
#include "cluster/coordinator/study_sharing.h"
#include "cluster/coordinator/summary_ledger.h"
#include "cluster/coordinator/warm_up.h"
#include "cluster/protocol/lineage.h"
#include "cluster/results/kept_setup.h"
#include "cluster/store/parity.h"
#include "records/analysis/recount.h"
#include "records/analysis/shadow_layout.h"
#include "records/store/drawn_scenario.h"
#include "records/store/folder_tree.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// `profile` replays the run from it, even when the hosts have gone. No run fails for the lack of it.
void keep_setup(const ResultsFolder& folder, const std::string& file) try {
  const fs::path kept = records::records_folder(folder.path()) / kKeptSetupFile;
  if (!fs::exists(kept) || !setup_checksum(read_file(kept))) {
    replace_file(kept, as_view(file));
  }
} catch (const std::system_error&) {
  return;
}

// Local agents are killed rather than waited for, so what they would have removed is removed here.
void tidy_local_hosts(const ResultsFolder& folder, const Summary& summary) {
  for (HostId host = 0; summary.cluster_file.empty() && host < summary.hosts; ++host) {
    const fs::path run = run_folder(LocalAgents::data_folder(folder.path(), host), summary.run);
    anchored::remove_all(run / kScratchFolder);
    if (summary.ended) {
      anchored::remove_all(run / kCheckpointsFolder);
      anchored::remove_all(run / parity_name(kCheckpointsFolder));
    }
  }
}

Summary coordinate(const Invocation& invocation, ResultsFolder& folder, Site& site, const SetupFile& setup,
                   PlanSource& plan_source, RecordGatherer& gatherer, Summary summary,
                   Coordinator::Beginning beginning) {
  site.address_book().host_timeout = setup.setup.settings.host_timeout;
  if (!summary.cluster_file.empty()) {
    plan_source.share_hosts(site.address_book());
  }
  summary.build = build_text(setup.setup.build);
  summary.host_timeout = setup.setup.settings.host_timeout;
  summary.detached = false;
  summary.coordinator.clear();
  beginning.hosts = site.host_list(setup.setup.settings);
  if (summary.virtual_seconds == 0) {
    summary.copies = std::min<size_t>(beginning.hosts.hosts.size(), setup.setup.settings.copies);
  }
  Reporter reporter(folder, setup.setup.scenario, std::move(summary), site.host_entries(beginning.hosts),
                    invocation.observer, invocation.began);
  gatherer.take_sent_files_from(std::bind_front(&SentSources::copy, &setup.sent));
  keep_setup(folder, setup.bytes);
  Coordinator coordinator(site.address_book(), setup, plan_source, gatherer, reporter);
  Summary last = coordinator.run(std::move(beginning), [&] {
    site.reap();
    return invocation.interrupts();
  });
  if (last.status == "interrupted" && at_ns(last.checkpoint_ns) == setup.setup.settings.stop_at) {
    last.holds_state = true;
    last.reason.clear();
    folder.write(last);
  }
  return last;
}

Summary start_in(ResultsFolder& folder, const Invocation& invocation, const std::string& id,
                 const scenario::Scenario& scenario, const RunSettings& settings, uint32_t local_hosts) {
  Site site(invocation.cluster_file, folder.path(), local_hosts, id);
  PlanSource plan_source(scenario, settings);
  plan_source.start_planner(site.address_book().is_local);
  auto [setup, contacts] = site.survey_for_new_run(scenario, settings, invocation.bundle);
  invocation.approve(setup);
  const fs::path& cluster_file = invocation.cluster_file;
  if (cluster_file.empty()) {
    link_kept_images(folder.path(), setup, site.address_book());
    share_sent_files_in_study(folder.path(), setup, site.address_book());
  }
  WarmStart start = adopt_warm_up(invocation, folder.path(), site.address_book(), setup)
                        .value_or(WarmStart{founding_history(setup.hosts)});
  RecordGatherer gatherer(folder.path(), scenario, with_library_names(invocation.other_runs, setup));
  return coordinate(invocation, folder, site, SetupFile(std::move(setup), site.address_book()), plan_source, gatherer,
                    {.run = id, .cluster_file = cluster_file.empty() ? "" : fs::absolute(cluster_file)},
                    {.contacts = std::move(contacts),
                     .seed = std::move(start.history),
                     .is_new_run = true,
                     .loans = std::move(start.loans)});
}

// Whether the folder's run can be removed with no loss. A cluster's hosts may have saved more than it shows, and its
// summary be the only note of the run's id, so each of them must say that it has nothing.
bool is_false_start(const ResultsFolder& folder, const fs::path& cluster_file) try {
  if (!folder.holds_false_start()) {
    return false;
  }
  const std::optional<Summary> summary = folder.summary();
  if (!summary || summary->cluster_file.empty()) {
    return true;
  }
  if (cluster_file.empty() || !fs::equivalent(cluster_file, summary->cluster_file)) {
    return false;
  }
  const std::vector<Contact> contacts = Site(cluster_file, folder.path(), 0, summary->run).survey_run();
  return contacts.size() >= summary->hosts && std::ranges::all_of(contacts, [](const Contact& contact) {
           const Facts& facts = contact.facts;
           return contact.channel && !facts.inventory.contains(kSetupFile) && !facts.vote.accepted &&
                  !facts.has_lost_vote;
         });
} catch (const std::runtime_error&) {
  return false;
}

Site site_of(const ResultsFolder& folder, const Invocation& invocation, const Summary& summary) {
  return invocation.hosts ? Site(*invocation.hosts)
                          : Site(cluster_file_for(invocation, summary), folder.path(), summary.hosts, summary.run);
}

// A run that neither the hosts nor the folder know of is a mistake in the command.
Setup fetch_known_setup(const ResultsFolder& folder, const Site& site, const std::vector<Contact>& contacts) {
  try {
    Setup setup = site.fetch_setup(contacts);
    if (!folder.summary()) {
      records::require_room_for_shadow_layout(setup.scenario, folder.path());
    }
    return setup;
  } catch (const RunNotFound& error) {
    if (folder.summary()) {
      throw;
    }
    throw InputError(error.what());
  }
}

// Before anything else is put in a new folder, or a command that is cut short would leave one that the next refuses.
void name_run_in(const ResultsFolder& folder, const Summary& summary) {
  if (!folder.summary()) {
    folder.write(summary);
  }
}

// Leaves in `summary` what it has learnt, if it throws.
Summary resume_in(ResultsFolder& folder, const Invocation& invocation, const Resumption& resumption, Summary& summary) {
  Site site = site_of(folder, invocation, summary);
  std::vector<Contact> surveyed = site.survey_run();
  const auto has_charter = [](const Contact& contact) { return contact.facts.inventory.contains(kCharterFile); };
  if (resumption.take_back && std::ranges::any_of(surveyed, has_charter)) {
    resumption.take_back(cluster_file_for(invocation, summary), summary.run);
    surveyed = site.survey_run();
  }
  Setup stored = fetch_known_setup(folder, site, surveyed);
  summary.cluster_file = cluster_file_for(invocation, summary);
  if (stored.build != build_id()) {
    throw InputError("this is a different build of simclock from the one that began the run, and could not repeat it");
  }
  stored.settings.copies = site.copies().value_or(stored.settings.copies);
  resumption.adjust(stored.settings);
  const SetupFile setup(std::move(stored), site.address_book());
  const AddressBook as_found = site.address_book();
  Coordinator::Beginning beginning{.is_handed_over = resumption.is_handed_over,
                                   .disputed_steps = site.fetch_disputed_steps(surveyed)};
  if (resumption.as_new_run) {
    // The folder keeps the old id until the new run has shown that it can go on.
    beginning.adopts = std::exchange(site.address_book().run, new_run_id());
  }
  PlanSource plan_source(setup.setup.scenario, setup.setup.settings);
  plan_source.note_roles(site.roles_in(setup.setup));
  plan_source.start_planner(site.address_book().is_local);
  beginning.contacts.resize(surveyed.size());
  in_parallel(surveyed.size(), surveyed.size(), [&](size_t host, size_t) {
    beginning.contacts[host] = surveyed[host].channel ? inquire(site.address_book(), host, setup.fingerprinted_files())
                                                      : Contact{.problem = surveyed[host].problem};
  });
  name_run_in(folder, summary);
  RecordGatherer gatherer(folder.path(), setup.setup.scenario, with_library_names(invocation.other_runs, setup.setup),
                          !resumption.as_new_run);
  try {
    const Remains remains{setup.setup, as_found, surveyed, gatherer};
    beginning.recalled = recall_clerks_history(remains);
    beginning.seed = choose_seed(remains, beginning.recalled, resumption.as_new_run, summary);
  } catch (const CannotResume&) {
    gatherer.close();
    describe_shown(summary, gatherer.shown());
    throw;
  }
  return coordinate(invocation, folder, site, setup, plan_source, gatherer, summary, std::move(beginning));
}

// A summary lags behind the records if its coordinator died.
void describe_folder(Summary& summary, const fs::path& results) try {
  if (fs::exists(records::manifest_path(results))) {
    const records::SavedRun run(results);
    describe_shown(summary, {.until = run.manifest.limit(),
                             .saved_until = run.manifest.on_two_hosts_until,
                             .totals = records::recount(run)});
  }
} catch (const std::runtime_error& error) {
  add_warning(summary, fmt::format("the records could not be counted: {}", error.what()));
}

void describe_collected(Summary& summary, const Ledger& ledger, const scenario::Scenario& scenario, bool whole) {
  describe_scenario(summary, scenario);
  if (summary.recoveries.empty()) {
    describe_recoveries(summary, ledger.recoveries);
  }
  if (ledger.outcome && whole) {
    describe_outcome(summary, *ledger.outcome, scenario);
  } else if (summary.status == "running") {
    summary.status = "interrupted";
    summary.reason = "the run had not ended when its records were collected";
  }
  describe_wall_time(summary, summary.wall_seconds);
}

// Returns what is wrong, if saved records are lost.
std::optional<std::string> gather_saved(RecordGatherer& gatherer, Ledger ledger, Site& site,
                                        const std::vector<Contact>& contacts, const scenario::Scenario& scenario,
                                        Summary& summary) {
  std::string loss;
  try {
    LogSources log_sources(answering_hosts(contacts), 0s);
    for (HostId host = 0; host < contacts.size(); ++host) {
      log_sources.note_files(host, contacts[host].facts.inventory);
    }
    gatherer.catch_up(ledger, site.address_book(), log_sources, {});
  } catch (const LogUnavailable& error) {
    loss = fmt::format(": {}", error.what());
    ledger.outcome.reset();
    summary.copies = 1;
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
  describe_collected(summary, ledger, scenario, loss.empty());
  if (shown.until >= promised) {
    return loss.empty() ? std::nullopt : std::optional("the hosts have lost saved records" + loss);
  }
  summary.status = "failed";
  summary.reason = fmt::format("records were saved until {}, but reach only {} now{}",
                               scenario::format_duration(promised.time_since_epoch()),
                               scenario::format_duration(shown.until.time_since_epoch()), loss);
  return summary.reason;
}

// If the last epoch's logs are missing, an abandoned one looks like the last. In a run that does not repeat, its
// records are of another history, which must not reach the folder.
void try_guessed_ledger(const Ledger& ledger, const ResultsFolder& folder, Site& site,
                        const std::vector<Contact>& contacts, const Setup& setup, const Summary& before) {
  const fs::path trial = folder.path() / ".trial";
  records::remove_tree(trial);
  const OnExit tidy([&] {
    try {
      records::remove_tree(trial);
    } catch (const std::runtime_error&) {
      return;  // It only takes up room.
    }
  });
  RecordGatherer gatherer(trial, setup.scenario);
  gatherer.take_sent_files_from(std::bind_front(&SentSources::copy, SentSources(setup, site.address_book())));
  Summary summary = before;
  gather_saved(gatherer, ledger, site, contacts, setup.scenario, summary);
  if (summary.virtual_seconds != before.virtual_seconds || summary.digest != before.digest) {
    throw std::runtime_error(kNotTheSummarysLogs);
  }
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

Summary identify_run(ResultsFolder& folder, const Invocation& invocation, const std::string& run) {
  uint32_t local_hosts = 0;
  for (HostId host = 0; invocation.cluster_file.empty() && !run.empty() && host < scenario::kMaxHosts; ++host) {
    local_hosts = fs::exists(LocalAgents::data_folder(folder.path(), host)) ? host + 1 : local_hosts;
  }
  const bool named = !run.empty() && (!invocation.cluster_file.empty() || local_hosts > 0);
  if (!named && !folder.summary()) {
    throw InputError(fmt::format("{} holds no run: it has no summary.json. With --cluster and --run, none is needed",
                                 invocation.results.string()));
  }
  folder.lock();
  if (const auto name = folder.summary() ? std::nullopt : folder.occupied_name();
      name && (*name != "agents" || local_hosts == 0)) {
    throw InputError(fmt::format("{} has {} but no summary.json, so it may hold another run; name a new folder",
                                 invocation.results.string(), *name));
  }
  Summary summary = folder.summary().value_or(Summary{.run = run, .hosts = local_hosts});
  if (!run.empty() && summary.run != run) {
    throw InputError(fmt::format("{} holds another run, {}", invocation.results.string(), summary.run));
  }
  // A coordinator that crashed may have announced more than its last summary says.
  summary.saved_until_ns = std::max(summary.saved_until_ns, folder.last_progress().saved_until_ns);
  return summary;
}

std::string cluster_file_for(const Invocation& invocation, const Summary& summary) {
  if (!invocation.cluster_file.empty()) {
    return fs::absolute(invocation.cluster_file);
  }
  // A study's run has a file of its own beside it, which moves with the study.
  const fs::path beside = without_dots(fs::absolute(invocation.results)) += ".cluster.yaml";
  std::error_code ignored;
  const bool has_moved = fs::path(summary.cluster_file).filename() == beside.filename() &&
                         !fs::exists(summary.cluster_file, ignored) && fs::exists(beside, ignored);
  return has_moved ? beside.string() : summary.cluster_file;
}

std::string build_text(uint64_t build) { return fmt::format("{:016x}", build); }

std::string new_run_id() {
  return fmt::format("{:%Y%m%d-%H%M%S}-{:08x}", fmt::gmtime(std::time(nullptr)), static_cast<uint32_t>(random_id()));
}

Summary start_run(const Invocation& invocation, const std::string& id, const scenario::Scenario& scenario,
                  const RunSettings& settings, uint32_t local_hosts) {
  ResultsFolder folder(invocation.results);
  folder.lock();
  if (is_false_start(folder, invocation.cluster_file)) {
    folder.remove_run();
  }
  if (const auto name = folder.occupied_name()) {
    throw InputError(fmt::format("{} already holds a run (it has {}); choose another --out, or use `simclock resume`",
                                 invocation.results.string(), *name));
  }
  try {
    Summary summary = start_in(folder, invocation, id, scenario, settings, local_hosts);
    tidy_local_hosts(folder, summary);
    return summary;
  } catch (const InputError& error) {
    // Whatever is to blame, a run that has shown anything was not refused.
    if (fs::exists(records::manifest_path(folder.path())) &&
        records::read_manifest(folder.path()).saved_until > kStart) {
      throw std::runtime_error(error.what());
    }
    folder.remove_run();
    throw;
  }
}

Summary resume_run(const Invocation& invocation, const Resumption& resumption) {
  ResultsFolder folder(invocation.results);
  Summary summary = identify_run(folder, invocation, resumption.run);
  if (summary.ended || summary.holds_state) {
    return summary;
  }
  try {
    summary = resume_in(folder, invocation, resumption, summary);
  } catch (const CannotResume& error) {
    describe_folder(summary, folder.path());
    summary.status = "failed";
    summary.reason = error.what();
    summary.another_may_succeed = true;
    if (dynamic_cast<const RunNotFound*>(&error) != nullptr && is_false_start(folder, summary.cluster_file)) {
      summary.reason += "\nNothing of it is saved in this folder, so `simclock run` may use that again";
    }
    folder.write(summary);
  }
  tidy_local_hosts(folder, summary);
  return summary;
}

Summary collect_run(const Invocation& invocation, const std::string& run) {
  ResultsFolder folder(invocation.results);
  return collect_in(folder, invocation, identify_run(folder, invocation, run));
}

std::optional<Shown> gather_so_far(const fs::path& results, const AddressBook& hosts, const Summary& summary,
                                   const std::stop_token& stop) try {
  Site site(hosts);
  const std::vector<Contact> contacts = site.survey_run();
  const Setup setup = site.fetch_setup(contacts);
  RecordGatherer gatherer(results, setup.scenario);
  const Ledger ledger = choose_saved_ledger(testimonies_of(contacts), gatherer, summary);
  // The end is left to collect_in.
  if (ledger.outcome || gatherer.conflict_with(ledger) || find_forgotten_records(ledger, summary)) {
    return std::nullopt;
  }
  LogSources log_sources(answering_hosts(contacts), 0s);
  gatherer.catch_up(ledger, site.address_book(), log_sources, stop);
  const Shown shown = gatherer.publish(ledger);
  gatherer.close();
  return shown;
} catch (const RunNotFound&) {
  return std::nullopt;
} catch (const LogUnavailable&) {
  return std::nullopt;
}

Summary collect_in(ResultsFolder& folder, const Invocation& invocation, Summary summary) {
  Site site = site_of(folder, invocation, summary);
  const std::vector<Contact> contacts = site.survey_run();
  const Setup setup = fetch_known_setup(folder, site, contacts);
  summary.cluster_file = cluster_file_for(invocation, summary);
  const std::map<HostId, Vote> votes = testimonies_of(contacts);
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
  RecordGatherer gatherer(folder.path(), setup.scenario, {.check = check_in_study});
  gatherer.take_sent_files_from(std::bind_front(&SentSources::copy, SentSources(setup, site.address_book())));
  Ledger ledger = guessed ? *guessed : choose_saved_ledger(votes, gatherer, summary);
  const auto conflict = gatherer.conflict_with(ledger);
  // The folder then has all that these hosts do, and more.
  if (const auto forgotten = find_forgotten_records(ledger, summary); conflict || forgotten) {
    add_warning(summary, conflict.value_or(forgotten.value_or("")));
    // Two hosts that were not asked may have it all.
    if (answering_hosts(contacts).size() + 2 > summary.hosts) {
      describe_lack_of_copies(summary);
    }
    if (conflict || gatherer.shown().until >= at_ns(summary.saved_until_ns)) {
      folder.write(summary);
      throw std::runtime_error(conflict.value_or(forgotten.value_or("")));
    }
  }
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
    describe_metrics(summary, setup.scenario, folder.path());
    describe_checks(summary, setup.scenario, folder.path());
    records::keep_drawn_scenario(folder.path(), setup.scenario.as_drawn);
  } catch (const std::runtime_error& error) {
    if (!failure) {
      throw;
    }
    add_warning(summary, fmt::format("the events and metrics could not be taken: {}", error.what()));
  }
  const auto survey = survey_copies(ledger, setup, site.address_book(), contacts);
  describe_copies(summary, ledger, survey ? std::optional(survey->count) : std::nullopt);
  if (survey && survey->shortage) {
    add_warning(summary, *survey->shortage);
  }
  if (!guessed && !failure && is_behind(newest_history(votes).value_or(History{}).ledger, votes)) {
    failure = "more was saved than this, but " + describe_lost_file(kLastLedger);
    add_warning(summary, *failure);
  }
  if (const auto other = find_other_history(ledger, votes, is_repeatable(setup.scenario))) {
    add_warning(summary, *other);
    failure = failure || is_repeatable(setup.scenario) ? failure : other;
  }
  complete_usage(folder, ledger, setup.scenario, summary.hosts);
  folder.mend_progress();
  records::add_shadow_layout(setup.scenario, folder.path());
  folder.write(summary);
  if (failure) {
    throw std::runtime_error(*failure);
  }
  if (summary.ended && summary.copies > 1) {
    release_checkpoints(site.address_book(), contacts);
  }
  return summary;
}

}  // namespace simclock::cluster
