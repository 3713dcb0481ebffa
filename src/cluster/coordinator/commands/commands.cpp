#include "cluster/coordinator/commands/commands.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/anchored.h"
#include "base/error.h"
#include "base/on_exit.h"
#include "base/parallel.h"
#include "cluster/agent/agent.h"
#include "cluster/agent/hosted_run.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/commands/existing_run.h"
#include "cluster/coordinator/commands/warm_up.h"
#include "cluster/coordinator/driving/coordinator.h"
#include "cluster/coordinator/driving/killed_tries.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/coordinator/gathering/file_fetcher.h"
#include "cluster/coordinator/gathering/library_names.h"
#include "cluster/coordinator/hosts/kept_images.h"
#include "cluster/coordinator/hosts/study_sharing.h"
#include "cluster/coordinator/resuming/history_choice.h"
#include "cluster/coordinator/resuming/seed_choice.h"
#include "cluster/protocol/lineage.h"
#include "cluster/results/archive_id.h"
#include "cluster/store/disk.h"
#include "cluster/store/parity.h"
#include "records/analysis/recount.h"
#include "records/store/folder_tree.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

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
  summary.detached = false;
  summary.coordinator.clear();
  beginning.hosts = site.host_list(setup.setup.settings);
  // A run that goes on from another has only the hosts that join it.
  for (ListedHost& host : beginning.hosts.hosts) {
    if (!beginning.adopts.empty() && !host.is_barred()) {
      host.disk.reset();
      host.state = host.is_drained() ? host.state : HostState::kJoining;
    }
  }
  beginning.named_racks = site.named_racks();
  if (summary.virtual_seconds == 0) {
    // The folder may be newer than the run, and a third copy only asked for. A count will show it.
    const uint32_t most =
        site.ledger().logs().empty() ? setup.setup.settings.copies : std::min(site.ledger().copies(), 2U);
    summary.copies = std::min<size_t>(beginning.hosts.hosts.size(), most);
  }
  Reporter reporter(folder, setup.setup.scenario, std::move(summary), site.host_entries(beginning.hosts),
                    invocation.observer, invocation.began);
  reporter.note_rival(beginning.rival_saved_until);
  gatherer.take_files_from([&](const Ledger& last) {
    return fetch_from(site.address_book(), folder.path(), hosts_of(last.electorates.back()), &setup.sent,
                      IfHostsAreSilent::kFail);
  });
  Summary last;
  try {
    keep_setup(folder, setup.bytes);
    Coordinator coordinator(site.address_book(), setup, plan_source, gatherer, reporter, beginning);
    last = coordinator.run(std::move(beginning), [&] {
      site.reap();
      return invocation.interrupts();
    });
  } catch (const OutdatedSurvey&) {
    throw;
  } catch (const std::runtime_error& error) {
    reporter.note_failure(error.what());
    throw;
  }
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
                    {.run = id,
                     .state_folder = invocation.state_folder,
                     .begun_in = identify_folder(folder.path()),
                     .cluster_file = cluster_file.empty() ? "" : fs::absolute(cluster_file)},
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

// Its hosts are called again once the run has begun without them.
void pass_over(const BrokenHistory& broken, std::vector<Contact>& surveyed, Coordinator::Beginning& beginning) {
  const std::string problem = "it has another history, in which " + describe_lost_file(broken.lost_file);
  for (const HostId host : broken.hosts) {
    const Vote& vote = surveyed[host].facts.vote;
    beginning.passed_over.insert(vote.version());
    beginning.rival_saved_until =
        std::max({beginning.rival_saved_until.value_or(kStart), vote.ledger().saved_until, vote.confirmed_until});
    surveyed[host] = {.problem = problem};
    beginning.contacts[host].reject(problem);
  }
  // The other history's table of hosts may differ, without any coordinator changing it just now.
  beginning.surveyed = std::pair(broken.other.version, broken.other.charter);
}

// `hosts add` notes a member there without touching the summary.
bool lists_member_beyond(const ResultsFolder& folder, const Charter& charter) try {
  const std::vector<HostEntry> entries = folder.hosts();
  return std::any_of(entries.begin() + std::min(entries.size(), charter.hosts.size()), entries.end(),
                     [](const HostEntry& entry) { return entry.added && entry.state == "member"; });
} catch (const InputError&) {
  return false;  // A damaged hosts.json is written anew.
}

// Leaves in `summary` what it has learnt, if it throws.
Summary resume_in(ResultsFolder& folder, const Invocation& invocation, const Resumption& resumption, Summary& summary) {
  Site site = site_of(folder, invocation, summary);
  const bool is_hint = invocation.cluster_file.empty() && summary.cluster_file_is_hint;
  if (is_hint) {
    site.take_file_as_hint();
    invocation.observer.on_news(
        fmt::format("the run keeps its own hosts, racks and copies; to take those of {}, name it with --cluster",
                    summary.cluster_file));
  }
  std::vector<Contact> surveyed =
      site.survey_to_resume(resumption.is_by_deputy || is_hint ? Site::Lineup::kOfLedger
                            : invocation.cluster_file.empty()  ? Site::Lineup::kOfRememberedFile
                                                               : Site::Lineup::kOfNamedFile);
  for (const std::string& warning : site.rack_warnings()) {
    add_warning(summary, warning);
    invocation.observer.on_news(warning);
  }
  for (const HostAddress& address : site.left_out()) {
    invocation.observer.on_news(
        fmt::format("the cluster file lacks {}, which was added to the run, so it is left out; list it to keep it",
                    address.text()));
  }
  Setup stored = fetch_known_setup(folder, invocation, site, surveyed, summary);
  if (summary.cluster_file.empty() || resumption.as_new_run || !lacking_quorum(site.ledger(), votes_of(surveyed))) {
    summary.cluster_file = cluster_file_for(invocation, summary);
    summary.cluster_file_is_hint = is_hint;
  }
  if (resumption.only_makes_copies && !site.ledger().outcome) {
    throw CannotResume("the run has ended, but none of the hosts that answer knows of its end");
  }
  if (stored.build != build_id()) {
    throw InputError("this is a different build of simclock from the one that began the run, and could not repeat it");
  }
  const Ledger& newest = site.ledger();
  if (!newest.charter.hosts.empty()) {
    stored.settings.change_to(newest.charter.settings);
  }
  stored.settings.copies = site.copies().value_or(stored.settings.copies);
  resumption.adjust(stored.settings);
  const SetupFile setup(std::move(stored), site.address_book());
  const AddressBook as_found = site.address_book();
  Coordinator::Beginning beginning{.is_by_deputy = resumption.is_by_deputy,
                                   .is_handed_over = resumption.is_handed_over,
                                   .disputed_steps = site.fetch_disputed_steps(surveyed),
                                   .surveyed = std::pair(newest.version, newest.charter)};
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
  // It would take longer to read an earlier spare copy, the older the run is.
  if (resumption.is_by_deputy) {
    records::remove_tree(records::records_folder(folder.path()));
  }
  RecordGatherer gatherer(folder.path(), setup.setup.scenario, with_library_names(invocation.other_runs, setup.setup),
                          !resumption.as_new_run);
  if (resumption.is_by_deputy || resumption.only_makes_copies) {
    gatherer.keep_only_spare_copy(setup.setup.settings.limits);
  }
  if (const auto broken =
          resumption.as_new_run || resumption.only_makes_copies
              ? std::nullopt
              : history_to_pass_over({setup.setup, as_found, surveyed, gatherer, resumption.is_by_deputy});
      broken && !lacking_quorum(broken->other, broken->left_out_of(votes_of(surveyed)))) {
    pass_over(*broken, surveyed, beginning);
  }
  try {
    const Remains remains{setup.setup,
                          as_found,
                          surveyed,
                          gatherer,
                          resumption.is_by_deputy,
                          lists_member_beyond(folder, newest.charter)};
    beginning.recalled = recall_clerks_history(remains);
    beginning.seed = choose_seed(remains, beginning.recalled, resumption.as_new_run, summary);
  } catch (const CannotResume&) {
    gatherer.close();
    describe_shown(summary, gatherer.shown());
    throw;
  } catch (const ArchiveIsAhead&) {
    gatherer.close();
    throw;
  }
  if (resumption.as_new_run && resumption.stop_old_run && newest.custody.is_with_hosts() &&
      resumption.stop_old_run(summary.cluster_file, summary.run, folder.path())) {
    throw OutdatedSurvey("the run keeps being left to its hosts");
  }
  remove_killed_try(folder, as_found, summary);
  if (resumption.as_new_run) {
    note_new_run(folder, site.address_book().run);
  }
  Summary last = coordinate(invocation, folder, site, setup, plan_source, gatherer, summary, std::move(beginning));
  if (resumption.as_new_run) {
    forget_new_run(folder);
  }
  return last;
}

// The folder then has just the freed records, which are all that the hosts cannot give it.
void set_later_results_apart(const ResultsFolder& folder, Summary& summary, uint32_t last_freed_epoch) {
  // The old run may go on in this folder if the new one fails, so no name serves twice.
  const std::string name = fmt::format("{}-{:08x}", summary.run, static_cast<uint32_t>(random_id()));
  summary = keep_earlier_results(folder, summary, name, last_freed_epoch);
  folder.write(summary);
}

// The last coordinator may add or drain a host until this one is elected.
Summary resume_on_present_hosts(ResultsFolder& folder, const Invocation& invocation, const Resumption& resumption,
                                Summary& summary) {
  constexpr int kMostSurveys = 5;
  for (int surveys = 1;; ++surveys) {
    try {
      return resume_in(folder, invocation, resumption, summary);
    } catch (const OutdatedSurvey& error) {
      if (surveys == kMostSurveys) {
        throw CannotResume(error.what(), Remedy::kSuccessor);
      }
    } catch (const ArchiveIsAhead& archive) {
      if (surveys == kMostSurveys) {
        throw CannotResume(archive.what());
      }
      set_later_results_apart(folder, summary, archive.last_freed_epoch);
    }
  }
}

// A summary lags behind the records if its coordinator died.
void describe_folder(Summary& summary, const ResultsFolder& folder, bool has_found_run) try {
  if (fs::exists(records::manifest_path(folder.path()))) {
    has_found_run ? void() : mend_without_hosts(folder);
    const records::SavedRun run(folder.path());
    describe_shown(summary, {.until = run.manifest.limit(),
                             .saved_until = run.manifest.on_two_hosts_until,
                             .totals = records::recount(run)});
  }
} catch (const std::runtime_error& error) {
  add_warning(summary, fmt::format("the records could not be counted: {}", error.what()));
}

// As a `resume` in a new folder does, but that would lack an archive's freed records. This one works in a folder aside,
// so that no failure of it is taken for the run's.
Summary copy_again(ResultsFolder& results, const Invocation& invocation, const Summary& ended) {
  Invocation aside = invocation;
  aside.results = results.path() / ".copying";
  // `--detach` must not take this for a run to leave to the hosts.
  aside.observer.on_commit = aside.observer.on_repaired = [] {};
  records::remove_tree(aside.results);
  const OnExit tidy([&] { remove_scratch(aside.results); });
  ResultsFolder folder(aside.results);
  folder.lock();
  folder.write(results.hosts());
  Summary summary{.run = ended.run, .hosts = ended.hosts, .cluster_file = ended.cluster_file};
  folder.write(summary);
  if (const Summary last = resume_on_present_hosts(folder, aside, {.only_makes_copies = true}, summary); !last.ended) {
    throw CannotResume(last.reason);
  }
  results.write(folder.hosts());
  return collect_in(results, invocation, ended);
}

}  // namespace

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

Summary make_missing_copies(const Invocation& invocation) {
  ResultsFolder folder(invocation.results);
  Summary summary = identify_run(folder, invocation, {});
  summary.cluster_file = cluster_file_for(invocation, summary);
  return summary.cluster_file.empty() ? collect_in(folder, invocation, summary)
                                      : copy_again(folder, invocation, summary);
}

Summary resume_run(const Invocation& invocation, const Resumption& resumption) {
  ResultsFolder folder(invocation.results);
  Summary summary = identify_run(folder, invocation, resumption.run);
  if (summary.cause == FailureCause::kMissingFiles) {
    return collect_in(folder, invocation, summary);
  }
  // Without the flag it only looks at the folder, which needs no hosts.
  if (summary.ended && !summary.discarded && !invocation.cluster_file.empty() && has_archive_id(folder.path())) {
    return copy_again(folder, invocation, summary);
  }
  if (summary.ended || summary.holds_state) {
    return summary;
  }
  try {
    summary = resume_on_present_hosts(folder, invocation, resumption, summary);
  } catch (const CannotResume& error) {
    const bool has_found_run = dynamic_cast<const RunNotFound*>(&error) == nullptr;
    describe_folder(summary, folder, has_found_run);
    summary.status = "failed";
    summary.reason = error.what();
    summary.detached = false;
    summary.remedy = error.remedy;
    summary.cause = error.cause;
    if (!has_found_run && is_false_start(folder, summary.cluster_file)) {
      summary.reason += "\nNothing of it is saved in this folder, so `simclock run` may use that again";
    }
    folder.write(summary);
  }
  tidy_local_hosts(folder, summary);
  return summary;
}

}  // namespace simclock::cluster
