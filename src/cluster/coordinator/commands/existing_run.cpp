#include "cluster/coordinator/commands/existing_run.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/folders.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/coordinator/gathering/record_gatherer.h"
#include "cluster/coordinator/reporting/account.h"
#include "cluster/coordinator/resuming/history_choice.h"
#include "cluster/results/archive_id.h"
#include "cluster/results/earlier_run.h"
#include "cluster/results/kept_setup.h"
#include "cluster/results/set_aside.h"
#include "cluster/store/disk.h"
#include "records/analysis/shadow_layout.h"
#include "records/store/folder_tree.h"
#include "scenario/limits.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// Of the run's own. The command may have been given another cluster's file.
size_t count_unheard_hosts(const ResultsFolder& folder, const Site& site, const std::vector<Contact>& contacts,
                           const Summary& summary, const Invocation& invocation) try {
  std::set<std::string> heard;
  for (const HostId host : answering_hosts(contacts)) {
    heard.insert(site.address_book().address_of(host).text());
  }
  if (site.address_book().is_local) {
    return contacts.size() - heard.size();
  }
  const std::vector<HostEntry> entries = folder.hosts();
  const auto is_unheard = [&](const HostEntry& entry) {
    return !entry.address.empty() && entry.state != "drained" && !heard.contains(entry.address);
  };
  if (!entries.empty()) {
    return std::ranges::count_if(entries, is_unheard);
  }
  // A folder that `collect` has made knows its hosts only by its cluster file.
  const bool is_own_file =
      invocation.cluster_file.empty() || fs::equivalent(invocation.cluster_file, summary.cluster_file);
  return summary.hosts - std::min<size_t>(summary.hosts, is_own_file ? heard.size() : 0);
} catch (const std::runtime_error&) {
  return summary.hosts;  // hosts.json is damaged, or the cluster file is gone.
}

// Whether the ledger goes on from all that the folder has. It cannot get its old id back, so all that would refuse it
// later must do so now.
bool precedes(const ResultsFolder& folder, const Summary& summary, const Site& site,
              const std::vector<Contact>& contacts, bool is_listed) {
  const Ledger& ledger = site.ledger();
  if (summary.ended || !TapeOrigins(folder.path()).all_precede(ledger) || find_forgotten_records(ledger, summary)) {
    return false;
  }
  const Setup setup = site.fetch_setup(contacts);
  RecordGatherer gatherer(folder.path(), setup.scenario);
  gatherer.close();
  return !gatherer.conflict_with(ledger) && (is_listed || !gatherer.lack_of_freed_records(ledger));
}

// A run that `resume --as-new-run` has made counts on the old one's archives, of which only one has seen its id.
// Returns the folder's summary under that id, if it is one of the others.
std::optional<Summary> inherit_archive(const std::string& run, const ResultsFolder& folder,
                                       const Invocation& invocation, Summary summary) {
  if (goes_on_from(summary, run) || summary.cluster_file.empty() ||
      !fs::exists(records::records_folder(folder.path())) || (summary.ended && !has_archive_id(folder.path()))) {
    return std::nullopt;
  }
  Summary named = summary;
  named.run = run;
  Site site = site_of(folder, invocation, named);
  const std::vector<Contact> contacts = site.survey_run();
  const Shelf& shelf = site.ledger().shelf;
  const auto listed = std::ranges::find(shelf.archives, archive_id_of(folder.path()), &KeptFolder::folder_id);
  const bool is_listed = listed != shelf.archives.end();
  // A copy has no id that the ledger knows if its user has removed that, or if a release up to 0.15.0 made the archive.
  const bool may_be_copy = shelf.freed_epoch > 0 && !summary.holds_state;
  if (!is_listed && !may_be_copy) {
    return std::nullopt;
  }
  if (!precedes(folder, summary, site, contacts, is_listed)) {
    // `free` has checked the folder against this very ledger's logs, up to the epoch that it lists.
    uint32_t last_common = 0;
    for (const KeptFolder& archive : is_listed ? shelf.archives : std::vector<KeptFolder>{}) {
      last_common = std::max(last_common, archive.folder_id == listed->folder_id ? archive.last_epoch : 0);
    }
    if (last_common < std::max(shelf.freed_epoch, 1U) || summary.holds_state) {
      return std::nullopt;
    }
    summary = keep_earlier_results(folder, summary, summary.run, last_common);
  }
  describe_new_id(summary, run);
  return summary;
}

}  // namespace

Summary keep_earlier_results(const ResultsFolder& folder, const Summary& summary, const std::string& name,
                             uint32_t last_common_epoch) {
  const fs::path kept = keep_earlier_run(folder.path(), name, last_common_epoch);
  Summary rest{.run = summary.run, .hosts = summary.hosts, .cluster_file = summary.cluster_file};
  add_warning(
      rest,
      fmt::format(
          "the folder had records of run {} that this run did not go on from, so that run's results are now in {}",
          summary.run, kept.string()));
  return rest;
}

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
    const std::optional<Summary> inherited = inherit_archive(run, folder, invocation, summary);
    if (!inherited) {
      throw InputError(fmt::format("{} holds another run, {}", invocation.results.string(), summary.run));
    }
    folder.write(summary = *inherited);
  }
  // A coordinator that crashed may have announced more than its last summary says.
  summary.saved_until_ns = std::max(summary.saved_until_ns, folder.last_progress().saved_until_ns);
  summary.detached &= !summary.ended;
  return summary;
}

std::string cluster_file_for(const Invocation& invocation, const Summary& summary) {
  if (!invocation.cluster_file.empty()) {
    return fs::absolute(invocation.cluster_file);
  }
  // A study's run has a file of its own beside it, which moves with the run. Another's may then be at the old path.
  const fs::path results = without_dots(fs::absolute(invocation.results));
  const fs::path beside = results.string() + ".cluster.yaml";
  std::error_code ignored;
  const bool is_own =
      fs::path(summary.cluster_file).filename() ==
          before_it_was_set_aside(results).filename().concat(".cluster.yaml") &&
      fs::exists(beside, ignored) &&
      (fs::exists(results.parent_path() / "study.json", ignored) || !fs::exists(summary.cluster_file, ignored));
  if (is_own) {
    return beside;
  }
  // Its path may lead through the folder that `run` was given in, which may be gone.
  const bool is_reached = summary.cluster_file.empty() || fs::exists(summary.cluster_file, ignored);
  return is_reached ? summary.cluster_file : without_dots(summary.cluster_file).string();
}

void remember_file_of_reader(Summary& summary, const Invocation& invocation, const Site& site) {
  const std::string file = cluster_file_for(invocation, summary);
  if (std::error_code gone; !invocation.cluster_file.empty() && !fs::equivalent(file, summary.cluster_file, gone)) {
    summary.cluster_file_is_hint = !site.file_agrees_with_ledger();
  }
  summary.cluster_file = file;
}

Site site_of(const ResultsFolder& folder, const Invocation& invocation, const Summary& summary) {
  return invocation.hosts ? Site(*invocation.hosts)
                          : Site(cluster_file_for(invocation, summary), folder.path(), summary.hosts, summary.run);
}

Setup fetch_known_setup(const ResultsFolder& folder, const Invocation& invocation, const Site& site,
                        const std::vector<Contact>& contacts, Summary& summary) {
  try {
    Setup setup = site.fetch_setup(contacts);
    if (!folder.summary()) {
      records::require_room_for_shadow_layout(setup.scenario, folder.path());
    }
    return setup;
  } catch (const RunNotFound& error) {
    std::optional<Summary> kept = folder.summary();
    if (!kept) {
      throw InputError(error.what());
    }
    if (kept->copies > 1 && count_unheard_hosts(folder, site, contacts, *kept, invocation) < 2) {
      describe_lack_of_copies(*kept);
      describe_lack_of_copies(summary);
      folder.write(*kept);
    }
    throw;
  }
}

void name_run_in(const ResultsFolder& folder, const Summary& summary) {
  if (!folder.summary()) {
    folder.write(summary);
  }
}

void keep_setup(const ResultsFolder& folder, const std::string& file) try {
  const fs::path kept = records::records_folder(folder.path()) / kKeptSetupFile;
  if (!fs::exists(kept) || !setup_checksum(read_file(kept))) {
    write_file_durably(kept, as_view(file));
  }
} catch (const std::system_error&) {
  return;
}

void remove_scratch(const fs::path& folder) try { records::remove_tree(folder); } catch (const std::runtime_error&) {
  return;
}

void mend_without_hosts(const ResultsFolder& folder) {
  const auto setup = decode_setup(read_if_there(records::records_folder(folder.path()) / kKeptSetupFile));
  if (setup && setup->build == build_id()) {
    RecordGatherer(folder.path(), setup->scenario).close();
  }
}

}  // namespace simclock::cluster
