#include "cluster/coordinator/commands/leftovers.h"

#include <fmt/format.h>

#include "base/disk_reserve.h"
#include "base/error.h"
#include "base/parallel.h"
#include "cluster/coordinator/commands/existing_run.h"
#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/coordinator/gathering/file_fetcher.h"
#include "cluster/coordinator/reporting/account.h"
#include "cluster/protocol/lineage.h"
#include "cluster/store/disk.h"
#include "cluster/transport/wire.h"
#include "records/store/folder_tree.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

std::optional<Setup> setup_of_run(const Site& site, const std::vector<Contact>& contacts) try {
  return site.fetch_setup(contacts);
} catch (const RunNotFound&) {
  return std::nullopt;
}

bool is_in_file(const Site& site, const HostAddress& address) {
  return std::ranges::count(site.file().hosts, address) > 0;
}

// A host that missed the run's end, and then its discarding, still has a ledger that leaves the run to the hosts.
// So has one that was upgraded, but it takes no part in a run of another build.
// Silent hosts may be running it among themselves, unless the user has said that they are gone. A file cannot say
// that of a host that joined later, since it may be older than that.
bool may_go_on_by_itself(const Site& site, const std::vector<Contact>& contacts, bool are_silent_gone = false) {
  const Ledger& ledger = site.ledger();
  if (!ledger.custody.is_with_hosts() || ledger.outcome) {
    return false;
  }
  const Hosts voters = hosts_of(ledger.electorates.back());
  const std::optional<Setup> setup = setup_of_run(site, contacts);
  size_t gone = 0;
  size_t upgraded = 0;
  for (const HostId host : voters) {
    const bool answers = host < contacts.size() && contacts[host].channel;
    const bool is_founder =
        setup && host < setup->hosts && host < ledger.charter.hosts.size() && !ledger.charter.hosts[host].was_added;
    if (answers ? contacts[host].facts.inventory.empty() : are_silent_gone && is_founder) {
      ++gone;
    } else if (answers && setup && setup->build != contacts[host].facts.build) {
      ++upgraded;
    }
  }
  // In the middle of an upgrade, the half that is left may go on by itself.
  return 2 * gone < voters.size() && 2 * (gone + upgraded) <= voters.size();
}

bool is_at_work(const Contact& contact) { return contact.facts.is_at_work; }
bool has_some(const Contact& contact) { return !contact.facts.inventory.empty() || contact.facts.failure; }

void require_at_rest(const Site& site, const std::vector<Contact>& contacts, const Summary& summary,
                     bool is_file_made_for_it) {
  const size_t heard_of_file = std::ranges::count_if(
      answering_hosts(contacts), [&](HostId host) { return is_in_file(site, site.address_book().address_of(host)); });
  const bool are_silent_gone = is_file_made_for_it && heard_of_file >= site.file().hosts.size();
  const bool is_any_at_work = std::ranges::any_of(contacts, is_at_work);
  if (is_any_at_work || (!summary.ended && may_go_on_by_itself(site, contacts, are_silent_gone))) {
    throw InputError(fmt::format(
        "run {} is going on; interrupt it first, with `simclock stop` if it is detached{}", site.address_book().run,
        is_any_at_work || may_go_on_by_itself(site, contacts, true)
            ? ""
            : ". If its silent hosts are gone for good, give --cluster a new file that leaves them out"));
  }
}

// It may be for want of room that the user has come. Returns whether there was enough.
bool write_if_there_is_room(const std::function<void()>& write) try {
  write();
  return true;
} catch (const std::system_error& error) {
  return is_lack_of_room(error) ? false : throw;
}

std::vector<HostEntry> hosts_known_to(const ResultsFolder& folder) try {
  return folder.hosts();
} catch (const InputError&) {
  return {};  // A damaged hosts.json is written anew.
}

// The next try will find no ledger that names them.
void remember_silent_hosts(const ResultsFolder& folder, const Site& site, const std::vector<Contact>& contacts) {
  std::vector<HostEntry> entries = hosts_known_to(folder);
  bool has_changed = false;
  for (HostId host = 0; host < contacts.size(); ++host) {
    const HostAddress address = site.address_book().address_of(host);
    if (contacts[host].channel || address.host.empty() || is_in_file(site, address)) {
      continue;
    }
    auto entry = std::ranges::find(entries, address.text(), &HostEntry::address);
    if (entry == entries.end()) {
      entry = entries.insert(entry, {.name = host_name(host), .address = address.text(), .added = true});
    }
    const std::vector<ListedHost>& chartered = site.ledger().charter.hosts;
    const auto listed = std::ranges::find(chartered, address, &ListedHost::address);
    const bool is_drained = listed != chartered.end() ? listed->is_drained() : entry->state == "drained";
    entry->state = is_drained ? "drained" : "lost";
    has_changed = true;
  }
  if (has_changed) {
    fs::create_directories(folder.path());
    folder.write(entries);
  }
}

// Whether a user who names a cluster file means to do without that host. No file ever had an added one, so its absence
// shows nothing until an earlier try has named it. Unless it was drained, the file must also be made for the purpose.
bool is_given_up(const HostAddress& address, const Site& site, const std::vector<HostEntry>& entries, bool is_later_try,
                 bool is_runs_own_file) {
  const auto entry = std::ranges::find(entries, address.text(), &HostEntry::address);
  return !is_in_file(site, address) && entry != entries.end() &&
         (!entry->added || (is_later_try && (entry->state == "drained" || !is_runs_own_file)));
}

// Why the run that `later` went on from may have more than that has, if it may.
std::optional<std::string> find_reason_to_keep(const Site& site, const std::vector<Contact>& contacts,
                                               const Ledger& later, bool is_file_named) {
  if (std::ranges::any_of(contacts, is_at_work) || may_go_on_by_itself(site, contacts)) {
    return "it is going on";
  }
  const std::map<HostId, Vote> votes = testimonies_of(contacts);
  for (HostId host = 0; host < contacts.size(); ++host) {
    const HostAddress address = site.address_book().address_of(host);
    if (!contacts[host].channel) {
      if (!address.host.empty() && (!is_file_named || is_in_file(site, address))) {
        return fmt::format("{} could not be asked", address.text());
      }
      continue;
    }
    const Vote& vote = votes.at(host);
    if (vote.ledger().outcome) {
      return "it has ended, and may have results of its own";
    }
    const Version commit = std::max(last_proven_commit(vote.ledger()).value_or(Version{}), vote.confirmed);
    if (vote.accepted ? commit != Version{} && !descends_from(later, commit) : contacts[host].facts.has_lost_vote) {
      return fmt::format("{} may have later records of it", address.text());
    }
  }
  return std::nullopt;
}

// Returns what has become of it. Nothing if no host has any of it.
std::optional<std::string> discard_earlier_run(const std::string& run, const Ledger& later, const fs::path& results,
                                               const fs::path& file, bool is_file_named, bool was_begun_here) {
  Site site(file, results, 0, run);
  std::vector<Contact> contacts = site.survey_run(Site::Reach::kMembersAndDrained);
  std::optional<std::string> reason = find_reason_to_keep(site, contacts, later, is_file_named);
  if (!reason && std::ranges::none_of(contacts, has_some)) {
    return std::nullopt;
  }
  // A new run may have been tried in a copy, while the original is still to be resumed.
  if (!reason && !was_begun_here) {
    reason = "another folder may be its own";
  }
  if (!reason) {
    discard_on_hosts(site.address_book(), contacts);
    const auto refusing =
        std::ranges::find_if(contacts, [](const Contact& each) { return each.channel && !each.problem.empty(); });
    if (refusing == contacts.end()) {
      return fmt::format("Discarded run {}, which it went on from.", run);
    }
    reason = fmt::format("{} says: {}", refusing->address.text(), refusing->problem);
  }
  return fmt::format(
      "Run {0}, which it went on from, stays on the hosts, since {1}. To remove it all the same, run `simclock discard "
      "NEW --cluster {2} --run {0}` with a new folder's name.",
      run, *reason, file.string());
}

// Without a results folder, the hosts that the next try must call are noted where that would be, unless it is taken.
bool may_note_hosts_in(const fs::path& results) try {
  return !fs::exists(fs::symlink_status(results)) ||
         (list_folder(results).size() == (hosts_known_to(ResultsFolder(results)).empty() ? 0U : 1U));
} catch (const std::system_error&) {
  return false;
}

// `more` is added to the reason why a file cannot be had.
records::FileSupply explaining_losses(records::FileSupply supply, const std::string& more) {
  supply.copy = [copy = std::move(supply.copy), more](const records::WantedFile& wanted, const FileDescriptor& into) {
    try {
      copy(wanted, into);
    } catch (const std::system_error&) {
      throw;
    } catch (const std::runtime_error& loss) {
      throw std::runtime_error(loss.what() + more);
    }
  };
  return supply;
}

}  // namespace

void discard_on_hosts(const AddressBook& hosts, std::vector<Contact>& contacts) {
  in_parallel(contacts.size(), contacts.size(), [&](size_t host, size_t) {
    Contact& contact = contacts[host];
    if (!contact.channel && !contact.facts.failure) {
      return;
    }
    try {
      const auto channel = hosts.call(host, FolderCall{.discards = true}, {});
      contact.problem = hear<FolderAnswer>(*channel, {hosts.host_timeout}).refusal.value_or("");
    } catch (const NetworkError& error) {
      contact.problem = error.what();
    }
  });
}

records::FileSupply fetch_from_hosts_of(const fs::path& results, const Summary& summary, const fs::path& cluster_file) {
  if (summary.run.empty()) {
    return {
        [](const records::WantedFile&, const FileDescriptor&) {
          throw std::runtime_error(
              "the folder has no summary.json to name the run; `simclock collect` it into a new folder, with --run");
        },
        [](const records::WantedFile&) { return std::optional<std::string>(); }};
  }
  const std::string file = cluster_file_for({.results = results, .cluster_file = cluster_file}, summary);
  // The hosts are asked all the same, since their data may have been restored.
  const std::string cause = summary.discarded ? ", since `simclock discard` has removed the run's files" : "";
  if (file.empty()) {
    Hosts hosts;
    for (HostId host = 0; host < summary.hosts; ++host) {
      hosts.insert(host);
    }
    return explaining_losses(fetch_from({Key(""), summary.run, {}, {}, true}, results, hosts, nullptr), cause);
  }
  Site site(file, results, 0, summary.run);
  const std::vector<Contact> contacts = site.survey_run();
  const std::string absent = list_problems(site.address_book(), contacts);
  return explaining_losses(fetch_from(site.address_book(), results, answering_hosts(contacts), nullptr),
                           cause + (absent.empty() ? "" : ", unless one that could not be used:\n" + absent));
}

std::string discard_run(const fs::path& results, Summary summary, const fs::path& cluster_file,
                        const std::function<void(const std::string&)>& on_news) {
  ResultsFolder folder(results);
  const bool has_folder = folder.summary().has_value();
  if (has_folder) {
    folder.lock();
    summary = folder.summary().value_or(summary);
  }
  // First, so that the summary never claims a copy that is gone.
  const auto note_it = [&] {
    if (has_folder) {
      summary.discarded = true;
      summary.holds_state = summary.detached = false;
      describe_lack_of_copies(summary);
      folder.write(summary);
    }
  };
  const std::string file = cluster_file_for({.results = results, .cluster_file = cluster_file}, summary);
  if (file.empty()) {
    folder.release_reserve();
    write_if_there_is_room(note_it);
    records::remove_tree(folder.path() / "agents");
    note_it();
    return {};
  }
  Site site(file, results, 0, summary.run);
  std::vector<Contact> contacts = site.survey_run(Site::Reach::kMembersAndDrained);
  std::error_code gone;
  const bool is_runs_own_file = fs::equivalent(file, cluster_file_for({.results = results}, summary), gone);
  require_at_rest(site, contacts, summary, !is_runs_own_file);
  const bool is_later_try = has_folder ? summary.discarded : !hosts_known_to(folder).empty();
  const bool has_any = std::ranges::any_of(contacts, has_some);
  if (!has_any && !summary.discarded && answering_hosts(contacts).size() == contacts.size()) {
    // It has been discarded through another folder, unless these are other hosts.
    if (has_folder && is_runs_own_file && contacts.size() >= summary.hosts) {
      describe_lack_of_copies(summary);
      folder.write(summary);
    }
    throw InputError(fmt::format("no host in {} has anything of run {}", file, summary.run));
  }
  const auto take_notes = [&] {
    has_any ? note_it() : void();
    if (has_folder || may_note_hosts_in(results)) {
      remember_silent_hosts(folder, site, contacts);
    }
  };
  const bool has_taken_notes = write_if_there_is_room(take_notes);
  // First, since the proof is in this run's ledger.
  for (const std::string& run : earlier_ids_of(summary)) {
    if (const auto news = discard_earlier_run(run, site.ledger(), results, file, !cluster_file.empty(),
                                              summary.begun_in == identify_folder(folder.path()))) {
      on_news(*news);
    }
  }
  discard_on_hosts(site.address_book(), contacts);
  if (!has_taken_notes && !write_if_there_is_room(take_notes)) {
    throw std::runtime_error(fmt::format(
        "run {} is gone from the hosts that answer, but {} has no room to note that. Make some, and discard it again",
        summary.run, results.string()));
  }
  const std::vector<HostEntry> entries = hosts_known_to(folder);
  std::string problems;
  bool is_done = true;
  for (HostId host = 0; host < contacts.size(); ++host) {
    const HostAddress address = site.address_book().address_of(host);
    if (!address.host.empty() && !contacts[host].problem.empty()) {
      problems += fmt::format("\n{} ({}): {}", host_name(host), address.text(), contacts[host].problem);
      is_done &= !cluster_file.empty() && !contacts[host].channel &&
                 is_given_up(address, site, entries, is_later_try, is_runs_own_file);
    }
  }
  if (!is_done) {
    throw std::runtime_error(
        fmt::format("run {} is gone from the hosts that answer. Discard it again once these do, with --cluster if one "
                    "was added. If one is gone for good, give --cluster a new file that leaves it out:{}",
                    summary.run, problems));
  }
  return problems;
}

}  // namespace simclock::cluster
