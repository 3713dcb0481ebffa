#include "cluster/coordinator/commands/leftovers.h"

#include <fmt/format.h>

#include "base/disk_reserve.h"
#include "base/error.h"
#include "base/parallel.h"
#include "cluster/coordinator/commands/existing_run.h"
#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/coordinator/gathering/file_fetcher.h"
#include "cluster/coordinator/reporting/account.h"
#include "cluster/transport/wire.h"
#include "records/store/folder_tree.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// A host that missed the run's end, and then its discarding, still has a ledger that leaves the run to the hosts.
bool may_go_on_by_itself(const Ledger& ledger, const std::vector<Contact>& contacts) {
  if (!ledger.custody.is_with_hosts() || ledger.outcome) {
    return false;
  }
  const Hosts voters = hosts_of(ledger.electorates.back());
  const size_t emptied = std::ranges::count_if(voters, [&](HostId host) {
    return host < contacts.size() && contacts[host].channel && contacts[host].facts.inventory.empty();
  });
  return 2 * emptied < voters.size();
}

void require_at_rest(const Site& site, const std::vector<Contact>& contacts, const Summary& summary) {
  const bool is_at_work = std::ranges::any_of(contacts, [](const Contact& each) { return each.facts.is_at_work; });
  if (is_at_work || (!summary.ended && may_go_on_by_itself(site.ledger(), contacts))) {
    throw InputError(fmt::format("run {} is going on; interrupt it first, with `simclock stop` if it is detached",
                                 site.address_book().run));
  }
}

std::vector<HostEntry> hosts_known_to(const ResultsFolder& folder) try {
  return folder.hosts();
} catch (const InputError&) {
  return {};  // A damaged hosts.json is written anew.
}

bool is_in_file(const Site& site, const HostAddress& address) {
  return std::ranges::count(site.file().hosts, address) > 0;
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

std::string discard_run(const fs::path& results, Summary summary, const fs::path& cluster_file) {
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
    // It may be for want of room that the user has come.
    folder.release_reserve();
    try {
      note_it();
    } catch (const std::system_error& error) {
      is_lack_of_room(error) ? void() : throw;
    }
    records::remove_tree(folder.path() / "agents");
    note_it();
    return {};
  }
  Site site(file, results, 0, summary.run);
  std::vector<Contact> contacts = site.survey_run(Site::Reach::kMembersAndDrained);
  require_at_rest(site, contacts, summary);
  const bool is_later_try = summary.discarded;
  const auto has_some = [](const Contact& each) { return !each.facts.inventory.empty() || each.facts.failure; };
  if (std::ranges::any_of(contacts, has_some)) {
    note_it();
  } else if (!summary.discarded && answering_hosts(contacts).size() == contacts.size()) {
    throw InputError(fmt::format("no host in {} has anything of run {}", file, summary.run));
  }
  if (has_folder) {
    remember_silent_hosts(folder, site, contacts);
  }
  discard_on_hosts(site.address_book(), contacts);
  const std::vector<HostEntry> entries = hosts_known_to(folder);
  std::error_code gone;
  const bool is_runs_own_file = fs::equivalent(file, cluster_file_for({.results = results}, summary), gone);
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
