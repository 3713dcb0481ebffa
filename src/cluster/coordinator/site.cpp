#include "cluster/coordinator/site.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <numeric>

#include "base/error.h"
#include "base/parallel.h"
#include "cluster/agent/machine.h"
#include "cluster/agent/program_ways.h"
#include "cluster/coordinator/host_files.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/host_list_file.h"
#include "scenario/limits.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// A local agent is sure to answer, however busy the machine.
constexpr Duration kTimeToReachLocal = 60s;
constexpr Duration kTimeToReachRemote = 5s;
// For orders and for reading files, and as many again while either is being replaced.
constexpr uint64_t kDescriptorsPerHost = 4;

// The number of each host: the one that it had in the run, else its position if that is free, else the first free one.
std::vector<HostId> assign_numbers(const std::vector<Contact>& contacts) {
  constexpr HostId kNone = -1;
  std::vector<HostId> numbers(contacts.size(), kNone);
  Hosts taken;
  const auto offer = [&](size_t position, HostId number) {
    if (numbers[position] == kNone && number < scenario::kMaxHosts && taken.insert(number).second) {
      numbers[position] = number;
    }
  };
  // A host that was replaced has the same number as its successor, and an older ledger.
  std::vector<size_t> newest_first(contacts.size());
  std::iota(newest_first.begin(), newest_first.end(), 0);
  std::ranges::stable_sort(newest_first, std::greater{}, [&](size_t position) {
    const auto& accepted = contacts[position].facts.vote.accepted;
    return accepted ? accepted->ledger.version : Version{};
  });
  for (const size_t position : newest_first) {
    offer(position, contacts[position].facts.host.value_or(kNone));
  }
  for (size_t position = 0; position < contacts.size(); ++position) {
    offer(position, position);
  }
  for (size_t position = 0; position < contacts.size(); ++position) {
    for (HostId number = 0; numbers[position] == kNone; ++number) {
      offer(position, number);
    }
  }
  return numbers;
}

}  // namespace

Site::Site(const fs::path& cluster_file, const fs::path& results, uint32_t local_hosts, std::string run)
    : results_(results),
      listed_(cluster_file.empty() ? scenario::ClusterFile{} : scenario::load_cluster_file(cluster_file)),
      local_(cluster_file.empty() ? std::make_optional<LocalAgents>(results, local_hosts) : std::nullopt),
      address_book_(local_
                        ? AddressBook{local_->key(), std::move(run), local_->addresses(), kTimeToReachLocal, true}
                        : AddressBook{Key::load(listed_.key_file), std::move(run), listed_.hosts, kTimeToReachRemote}) {
  raise_descriptor_limit();
  const size_t hosts = address_book_.addresses.size();
  if (const uint64_t limit = measure_capacity({}).descriptors; limit < kDescriptorsPerHost * hosts) {
    throw InputError(
        fmt::format("this command may open only {} file descriptors, and needs {} for {} hosts; raise `ulimit -Hn`",
                    limit, kDescriptorsPerHost * hosts, hosts));
  }
  for (const HostAddress& address : local_ ? local_->addresses() : listed_.hosts) {
    const size_t position = list_.hosts.size();
    list_.hosts.push_back(
        local_ ? ListedHost{address}
               : ListedHost{address, listed_.racks[position], position >= listed_.hosts.size() - listed_.spares});
  }
}

Site::Site(AddressBook hosts) : address_book_(std::move(hosts)) {
  for (const HostAddress& address : address_book_.addresses) {
    list_.hosts.push_back({address});
  }
}

HostList Site::host_list(const RunSettings& settings) const {
  return in_local_racks(list_, local_ ? settings.local_racks : 0);
}

std::vector<HostEntry> Site::host_entries(const HostList& list) const {
  std::vector<HostEntry> entries;
  for (HostId host = 0; host < address_book_.addresses.size(); ++host) {
    const ListedHost& its = list.hosts[host];
    entries.push_back({.name = host_name(host),
                       .address = its.address.host.empty() ? "" : its.address.text(),
                       .data_dir = local_ ? LocalAgents::data_folder(results_, host).string() : "",
                       .state = its.is_drained ? "drained" : "lost",
                       .pid = local_ ? local_->pid(host) : 0,
                       .rack = its.rack,
                       .added = its.was_added});
  }
  return entries;
}

void Site::reap() {
  if (local_) {
    local_->reap();
  }
}

std::pair<Setup, std::vector<Contact>> Site::survey_for_new_run(const scenario::Scenario& scenario,
                                                                const RunSettings& settings,
                                                                const std::vector<BundleEntry>* bundle) const {
  const uint32_t hosts = address_book_.addresses.size();
  AddressBook address_book = address_book_;
  address_book.host_timeout = std::max(address_book.host_timeout, settings.host_timeout);
  auto contacts =
      std::async(std::launch::async, [&] { return survey(address_book, files_taken_from_hosts(scenario)); });
  Channel::warm_up();
  std::pair result{
      Setup{scenario, settings, hosts, build_id(), {}, bundle != nullptr ? *bundle : pack_bundle(scenario)},
      contacts.get()};
  result.first.traits = usual_traits(result.second, settings.spares.size());
  result.first.fingerprints = usual_fingerprints(result.second, result.first.traits);
  for (Contact& contact : result.second) {
    if (const auto why = contact.channel ? objection(contact.facts, result.first) : std::nullopt) {
      contact.reject(*why);
    }
  }
  if (const std::string problems = list_problems(address_book_, result.second); !problems.empty()) {
    throw InputError(problems);
  }
  return result;
}

bool Site::list_added(const HostAddress& address) {
  if (local_ || std::ranges::count(list_.hosts, address, &ListedHost::address) > 0) {
    return false;
  }
  list_.hosts.push_back({.address = address, .was_added = true});
  address_book_.addresses.push_back(address);
  return true;
}

std::vector<Contact> Site::survey_with_changes() {
  try {
    // Every host of the cluster file may have gone since.
    for (const HostEntry& entry : results_.empty() ? std::vector<HostEntry>{} : ResultsFolder(results_).hosts()) {
      if (entry.added && entry.state != "drained") {
        list_added(scenario::parse_host_address(entry.address));
      }
    }
  } catch (const std::runtime_error&) {
    // A damaged hosts.json is written anew.
  }
  std::vector<Contact> contacts;
  HostList stored;
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    contacts = survey(address_book_, {});
    for (HostId host = 0; host < contacts.size(); ++host) {
      if (const Facts& facts = contacts[host].facts; facts.host_list > stored.version) {
        stored = decode_host_list(fetch_file(host, facts, kHostListFile)).value_or(stored);
      }
    }
    for (const ListedHost& host : stored.hosts) {
      has_grown |= host.was_added && !host.is_drained && list_added(host.address);
    }
  }
  list_.version = stored.version;
  for (size_t position = 0; position < contacts.size(); ++position) {
    ListedHost& host = list_.hosts[position];
    const HostId number =
        local_ ? position : std::ranges::find(stored.hosts, host.address, &ListedHost::address) - stored.hosts.begin();
    if (number >= stored.hosts.size()) {
      continue;
    }
    const ListedHost& known = stored.hosts[number];
    const ListedHost& roles = position < listed_.hosts.size() ? host : known;
    host = {host.address, roles.rack, roles.is_spare, known.was_added, known.is_drained};
    if (known.is_drained) {
      contacts[position] = {};
    }
    if (std::optional<HostId>& its = contacts[position].facts.host; known.is_drained || known.was_added) {
      its = its.value_or(number);
    }
  }
  return contacts;
}

std::vector<Contact> Site::survey_run() {
  std::vector<Contact> contacts = survey_with_changes();
  if (local_) {
    address_book_.addresses = list_.addresses();
    return contacts;
  }
  const std::vector<HostId> numbers = assign_numbers(contacts);
  std::vector<Contact> by_number(std::ranges::max(numbers) + 1);
  const std::vector<ListedHost> by_position = std::exchange(list_.hosts, std::vector<ListedHost>(by_number.size()));
  for (size_t position = 0; position < contacts.size(); ++position) {
    by_number[numbers[position]] = std::move(contacts[position]);
    list_.hosts[numbers[position]] = by_position[position];
  }
  address_book_.addresses = list_.addresses();
  return by_number;
}

Roles Site::roles_in(const Setup& setup) const {
  Roles roles{.spares = {setup.settings.spares.begin(), setup.settings.spares.end()}};
  for (HostId host = 0; host < list_.hosts.size(); ++host) {
    if (list_.hosts[host].is_spare) {
      roles.spares.insert(host);
    } else if (!listed_.hosts.empty() && !list_.hosts[host].address.host.empty()) {
      roles.spares.erase(host);
    }
  }
  const size_t added = std::ranges::count_if(list_.hosts, &ListedHost::was_added);
  roles.hosts = std::max<size_t>(setup.hosts, list_.hosts.size() - added) - roles.spares.size();
  return roles;
}

std::string Site::fetch_file(HostId host, const Facts& facts, const std::string& name) const try {
  std::string file;
  if (const auto found = facts.inventory.find(name); found != facts.inventory.end()) {
    RemoteFiles(address_book_)
        .read(host, {name, 0, found->second}, [&](ByteView chunk) { file += as_text(chunk); }, {});
  }
  return file;
} catch (const NetworkError&) {
  return {};
}

std::set<std::string> Site::fetch_disputed_steps(const std::vector<Contact>& contacts) const {
  std::vector<ProgramWays> ways(contacts.size());
  in_parallel(contacts.size(), contacts.size(), [&](size_t host, size_t) {
    ways[host] = decode_ways(fetch_file(host, contacts[host].facts, kWaysFile)).value_or(ProgramWays{});
  });
  return disputed_steps(ways);
}

Setup Site::fetch_setup(const std::vector<Contact>& contacts) const {
  for (HostId host = 0; host < contacts.size(); ++host) {
    // Its host may be able to mend one that is damaged.
    if (auto setup = decode_setup(fetch_file(host, contacts[host].facts, kSetupFile))) {
      return std::move(*setup);
    }
  }
  const std::string problems = list_problems(address_book_, contacts);
  throw RunNotFound(fmt::format("no majority: no host that answers has the data of run {}{}{}", address_book_.run,
                                problems.empty() ? "" : "\n", problems));
}

std::map<HostId, Vote> votes_of(const std::vector<Contact>& contacts) {
  std::map<HostId, Vote> votes;
  for (HostId host = 0; host < contacts.size(); ++host) {
    if (contacts[host].channel) {
      votes[host] = contacts[host].facts.vote;
    }
  }
  return votes;
}

std::map<HostId, Vote> testimonies_of(const std::vector<Contact>& contacts) {
  std::map<HostId, Vote> votes = votes_of(contacts);
  for (auto& [host, vote] : votes) {
    if (const auto& ledger = contacts[host].facts.lost_ledger) {
      vote.accepted = History{*ledger, {.id = ledger->checkpoint}};
    }
  }
  return votes;
}

std::optional<std::string> find_orphaned_records(const std::vector<Contact>& contacts) {
  const auto is_log = [](const auto& file) { return file.first.starts_with(kLogsFolder) && file.second > 0; };
  std::vector<std::string> names;
  for (HostId host = 0; host < contacts.size(); ++host) {
    if (const Facts& facts = contacts[host].facts;
        facts.has_lost_vote && std::ranges::any_of(facts.inventory, is_log)) {
      names.push_back(host_name(host));
    }
  }
  if (names.empty()) {
    return std::nullopt;
  }
  return fmt::format("the run has records on {}, but the vote or the checkpoint's manifest there is gone or damaged",
                     fmt::join(names, ", "));
}

}  // namespace simclock::cluster
