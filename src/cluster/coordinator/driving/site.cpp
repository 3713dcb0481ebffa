#include "cluster/coordinator/driving/site.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <numeric>

#include "base/error.h"
#include "base/parallel.h"
#include "cluster/agent/machine.h"
#include "cluster/agent/program_ways.h"
#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/coordinator/hosts/host_files.h"
#include "cluster/protocol/lineage.h"
#include "cluster/results/results_folder.h"
#include "scenario/limits.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

// A local agent is sure to answer, however busy the machine.
constexpr Duration kTimeToReachLocal = 60s;
constexpr Duration kTimeToReachRemote = 5s;
// For orders and for reading files, and as many again while either is being replaced.
constexpr uint64_t kDescriptorsPerHost = 4;

// A host that was replaced has the same number as its successor, and a backup the same disk as its original. Of equals,
// the first is the one that is where the charter says.
std::vector<size_t> newest_first(const std::vector<Contact>& contacts, const std::vector<HostAddress>& addresses,
                                 const Charter& charter) {
  std::vector<size_t> positions(contacts.size());
  std::iota(positions.begin(), positions.end(), 0);
  std::ranges::stable_sort(positions, std::greater{}, [&](size_t position) {
    const Facts& facts = contacts[position].facts;
    const HostId own = facts.host.value_or(charter.hosts.size());
    return std::pair(facts.vote.version(),
                     own < charter.hosts.size() && charter.hosts[own].address == addresses[position]);
  });
  return positions;
}

// Gives each position at most one number, and each number to at most one.
struct Numbering {
  std::vector<std::optional<HostId>> numbers;
  Hosts taken;

  void offer(size_t position, std::optional<HostId> number) {
    if (!numbers[position] && number && *number < scenario::kMaxHosts && taken.insert(*number).second) {
      numbers[position] = number;
    }
  }
};

// The number that the charter has for each address. A disk of the run keeps its own. Any other is called by that of the
// address, and gets nothing else from it: see host_table.h.
std::vector<std::optional<HostId>> recognise(const std::vector<Contact>& contacts,
                                             const std::vector<HostAddress>& addresses, const Charter& charter) {
  const std::vector<ListedHost>& hosts = charter.hosts;
  Numbering known{std::vector<std::optional<HostId>>(contacts.size())};
  const auto offer = [&](size_t position, const auto& is_it) {
    const HostId own = contacts[position].facts.host.value_or(hosts.size());
    const HostId number =
        own < hosts.size() && is_it(hosts[own]) ? own : std::ranges::find_if(hosts, is_it) - hosts.begin();
    known.offer(position, number < hosts.size() ? std::optional(number) : std::nullopt);
  };
  for (const size_t position : newest_first(contacts, addresses, charter)) {
    if (const Contact& contact = contacts[position]; contact.channel) {
      offer(position, [&](const ListedHost& host) { return host.disk == contact.facts.vote.disk; });
    }
  }
  for (size_t position = 0; position < contacts.size(); ++position) {
    if (const Facts& facts = contacts[position].facts; !facts.vote.accepted || facts.host < hosts.size()) {
      offer(position, [&](const ListedHost& host) {
        return host.address == addresses[position] && (!facts.vote.accepted || &host == &hosts[facts.host.value_or(0)]);
      });
    }
  }
  return std::move(known.numbers);
}

// Whether some host's disk has not been found, and another that `counts` answers at its address.
bool is_any_displaced(const std::vector<Contact>& contacts, const std::vector<HostAddress>& addresses,
                      const Charter& charter, const std::function<bool(uint64_t disk)>& counts) {
  const Electorate all = undrained_hosts(charter);
  const std::map<HostId, HostId> found = seat_voters(all, voters_of(votes_of(contacts)));
  return std::ranges::any_of(hosts_of(all), [&](HostId host) {
    const size_t position = std::ranges::find(addresses, charter.hosts[host].address) - addresses.begin();
    return !found.contains(host) && position < contacts.size() && contacts[position].channel &&
           counts(contacts[position].facts.vote.disk);
  });
}

// Where to call a host whose address another has taken: at the one that this move, or a chain of moves, has left free.
// Empty if there is none, or if that is a drained host's.
HostAddress vacated_for(HostAddress taken, const std::vector<ListedHost>& before, const std::vector<ListedHost>& now) {
  for (size_t moves = 0; moves <= now.size() && !taken.host.empty(); ++moves) {
    const HostId mover = std::ranges::find(now, taken, &ListedHost::address) - now.begin();
    if (mover == now.size()) {
      return taken;
    }
    taken = mover < before.size() && !before[mover].is_barred() ? before[mover].address : HostAddress{};
  }
  return {};
}

// Whether the cluster file may lack that address. Whichever host moves there must then be marked as added, or a plain
// `resume` would take it for one that the user has left out.
bool may_be_unlisted(const HostAddress& address, const std::vector<ListedHost>& chartered) {
  const auto owner = std::ranges::find(chartered, address, &ListedHost::address);
  return !address.host.empty() && (owner == chartered.end() || owner->was_added);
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
    list_.hosts.push_back({.address = address,
                           .is_spare = !local_ && position >= listed_.hosts.size() - listed_.spares,
                           .state = HostState::kMember,
                           .disk = kAnyDisk});
  }
}

Site::Site(AddressBook hosts) : address_book_(std::move(hosts)) {}

HostList Site::host_list(const RunSettings& settings) const {
  return in_local_racks(list_, local_ ? settings.local_racks : 0);
}

std::vector<HostEntry> Site::host_entries(const HostList& list) const {
  std::vector<HostEntry> entries;
  for (HostId host = 0; host < list.hosts.size(); ++host) {
    const ListedHost& its = list.hosts[host];
    entries.push_back({.name = host_name(host),
                       .address = its.address.host.empty() ? "" : its.address.text(),
                       .data_dir = local_ ? LocalAgents::data_folder(results_, host).string() : "",
                       .state = its.is_drained() ? "drained" : "lost",
                       .pid = local_ ? local_->pid(host) : 0,
                       .rack = its.rack(),
                       .added = its.was_added});
  }
  return entries;
}

bool Site::file_agrees_with_ledger() const {
  const Charter& charter = ledger_.charter;
  std::vector<ListedHost> unlisted = charter.hosts;
  for (size_t line = 0; line < listed_.hosts.size(); ++line) {
    const auto is_as_listed = [&](const ListedHost& host) {
      return host.address == listed_.hosts[line] &&
             (host.rack() == listed_.racks[line] || (host.named_rack.empty() && listed_.racks[line].empty())) &&
             host.is_spare == (line >= listed_.hosts.size() - listed_.spares);
    };
    if (std::erase_if(unlisted, is_as_listed) == 0) {
      return charter.hosts.empty();  // Earlier releases had no charter.
    }
  }
  return listed_.copies.value_or(charter.settings.copies) == charter.settings.copies &&
         std::ranges::all_of(unlisted, [](const ListedHost& host) {
           return host.was_added || host.is_barred() || host.address.host.empty();
         });
}

void Site::take_file_as_hint() {
  is_hint_ = true;
  listed_.copies.reset();
}

void Site::reap() {
  if (local_) {
    local_->reap();
  }
}

std::pair<Setup, std::vector<Contact>> Site::survey_for_new_run(const scenario::Scenario& scenario,
                                                                const RunSettings& settings,
                                                                const std::vector<BundleEntry>* bundle) {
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
  for (HostId host = 0; !local_ && host < hosts; ++host) {
    Contact& contact = result.second[host];
    if (const auto why = contact.channel ? note_rack(host, contact.facts, {listed_.racks[host]}) : std::nullopt) {
      contact.reject(*why);
    }
  }
  if (!std::ranges::all_of(result.second, [](const Contact& each) { return each.channel != nullptr; })) {
    throw HostsRefused(address_book_, result.second);
  }
  return result;
}

// The table takes the disk only once it has joined, since it may be a copy that is then renamed.
std::optional<std::string> Site::note_rack(HostId host, const Facts& facts, NamedRack named) {
  ListedHost& its = list_.hosts[host];
  const Greeted greeted =
      greet({{its}}, {0, facts.vote.disk, facts.rack, std::move(named), false, facts.data_folder_id}, {});
  if (const ListedHost& after = greeted.table.hosts.front(); !greeted.refusal) {
    named_racks_[host] = {facts.instance, {after.named_rack, true}};
    list_.has_racks |= greeted.table.has_racks;
    if (its.disk.value_or(kAnyDisk) == kAnyDisk) {
      its.named_rack = after.named_rack;
      its.stated_rack = after.stated_rack;
    }
  }
  return greeted.refusal;
}

// An address may be only another spelling of the one that the run has.
bool Site::has_moved(const HostAddress& address, uint64_t disk) const {
  const std::vector<ListedHost>& hosts = ledger_.charter.hosts;
  const std::optional<HostId> host = host_with_disk(hosts, disk);
  if (!host || std::ranges::count(hosts, address, &ListedHost::address) > 0) {
    return false;
  }
  const AddressBook former{address_book_.key, address_book_.run, {hosts[*host].address}, kTimeToReachRemote};
  return inquire(former, 0, {}).facts.vote.disk != disk;
}

// A file that the user has not named may be older than the disks at its addresses.
void Site::settle_racks(const std::vector<Contact>& contacts, Lineup lineup) {
  const bool is_named = lineup == Lineup::kOfNamedFile;
  std::vector<std::string> refusals;
  for (HostId host = 0; host < contacts.size(); ++host) {
    ListedHost& its = list_.hosts[host];
    const size_t line = std::ranges::find(listed_.hosts, its.address) - listed_.hosts.begin();
    const std::string in_file = line < listed_.hosts.size() && !is_hint_ ? listed_.racks[line] : "";
    list_.has_racks |= !in_file.empty();
    const bool differs = !in_file.empty() && !its.rack().empty() && in_file != its.rack();
    const Facts& facts = contacts[host].facts;
    if (!contacts[host].channel) {
      // Either the host has moved, or the line is for another disk.
      if (is_named && differs && !its.is_barred()) {
        its.named_rack.clear();
      }
      continue;
    }
    const bool is_after_move = is_named && differs && has_moved(its.address, facts.vote.disk);
    const NamedRack named{is_named && !in_file.empty() ? in_file : facts.founded_in, is_after_move};
    const auto refusal = note_rack(host, facts, named);
    if (is_after_move && !refusal) {
      rack_warnings_.push_back(describe_new_rack(its.address, its.rack(), in_file));
    }
    const std::string& in_run = facts.rack.empty() && !refusal ? named_racks_.at(host).rack.name : facts.rack;
    if (refusal && is_named) {
      refusals.push_back(fmt::format("{} ({}): {}", host_name(host), its.address.text(), *refusal));
    } else if (!refusal && !in_file.empty() && in_file != in_run) {
      rack_warnings_.push_back(describe_unheeded_rack(its.address, in_file, in_run));
    }
  }
  if (!refusals.empty()) {
    throw InputError(fmt::format("{}", fmt::join(refusals, "\n")));
  }
}

void Site::search(Reach reach, const std::function<std::map<HostId, Vote>(const AddressBook&)>& ask) {
  const bool calls_drained = reach == Reach::kMembersAndDrained;
  const bool calls_only_added = reach == Reach::kNone || reach == Reach::kAddedHosts;
  std::vector<HostAddress> more;
  try {
    // Every host of the cluster file may have gone since.
    const bool is_first = !results_.empty() && !local_ && ledger_.electorates.empty();
    for (const HostEntry& entry : is_first ? ResultsFolder(results_).hosts() : std::vector<HostEntry>{}) {
      const bool may_keep_some = calls_drained && (entry.state == "drained" || entry.state == "lost");
      if (!entry.address.empty() &&
          (may_keep_some || ((entry.added || reach == Reach::kAllHosts) && entry.state != "drained"))) {
        more.push_back(scenario::parse_host_address(entry.address));
      }
    }
  } catch (const std::runtime_error&) {
    // A damaged hosts.json is written anew.
  }
  if (reach != Reach::kNone) {
    add_addresses(address_book_.addresses, more);
  }
  do {
    const std::map<HostId, Vote> votes = ask(address_book_);
    ledger_ = newest_history(votes).value_or(History{}).ledger;
    if (ledger_.electorates.empty()) {
      continue;
    }
    more.clear();
    for (const ListedHost& host : ledger_.charter.hosts) {
      // A disk that missed the last epoch may be one that was left behind when its host moved to a copy of it.
      const bool is_found = std::ranges::any_of(votes, [&](const auto& each) {
        return each.second.disk == host.disk &&
               (reach == Reach::kNone || each.second.ledger().version.epoch == ledger_.version.epoch);
      });
      if (!local_ && !is_found && (!host.is_barred() || calls_drained) && (host.was_added || !calls_only_added)) {
        more.push_back(host.address);
      }
    }
  } while (reach != Reach::kNone && add_addresses(address_book_.addresses, more));
  std::erase_if(more, [this](const HostAddress& address) {
    return address.host.empty() || std::ranges::count(address_book_.addresses, address) > 0;
  });
  left_out_ = std::move(more);
}

std::vector<Contact> Site::survey_all(Reach reach) {
  std::vector<Contact> contacts;
  const auto ask = [&](const AddressBook& hosts) {
    contacts = survey(hosts, {});
    return testimonies_of(contacts);
  };
  search(reach, ask);
  // The two may have swapped addresses. A user's command calls a drained host only if a disk of the run shows a swap.
  const auto may_have_swapped = [&](uint64_t disk) {
    return reach == Reach::kAllHosts || (reach != Reach::kNone && host_with_disk(ledger_.charter.hosts, disk));
  };
  if (!local_ && is_any_displaced(contacts, address_book_.addresses, ledger_.charter, may_have_swapped)) {
    std::vector<HostAddress> all;
    for (const ListedHost& host : ledger_.charter.hosts) {
      if (reach == Reach::kAllHosts || host.is_drained()) {
        all.push_back(host.address);
      }
    }
    if (add_addresses(address_book_.addresses, all)) {
      search(reach, ask);
    }
  }
  return contacts;
}

// A host that the ledger does not know gets the number that it once had, else its position, else the first free one.
// A drained host's number is not free, since its entry is what keeps its disk out.
std::vector<Contact> Site::arrange(std::vector<Contact> contacts, const std::vector<std::optional<HostId>>& known,
                                   const std::function<bool(size_t position)>& keeps) {
  std::vector<size_t> kept = newest_first(contacts, address_book_.addresses, ledger_.charter);
  std::erase_if(kept, std::not_fn(keeps));
  Numbering numbering{std::vector<std::optional<HostId>>(contacts.size())};
  std::ranges::for_each(kept, [&](size_t position) { numbering.offer(position, known[position]); });
  std::ranges::for_each(kept, [&](size_t position) { numbering.offer(position, contacts[position].facts.host); });
  for (HostId number = 0; number < ledger_.charter.hosts.size(); ++number) {
    if (ledger_.charter.hosts[number].is_barred()) {
      numbering.taken.insert(number);
    }
  }
  std::ranges::sort(kept);
  std::ranges::for_each(kept, [&](size_t position) { numbering.offer(position, position); });
  std::vector<Contact> by_number;
  const std::vector<ListedHost> in_file = std::exchange(list_.hosts, {});
  for (const size_t position : kept) {
    for (HostId number = 0; !numbering.numbers[position] && number < scenario::kMaxHosts; ++number) {
      numbering.offer(position, number);
    }
    const HostId number = numbering.numbers[position].value();
    by_number.resize(std::max<size_t>(by_number.size(), number + 1));
    list_.hosts.resize(by_number.size());
    ListedHost& host = list_.hosts[number];
    host = known[position] ? ledger_.charter.hosts[number] : ListedHost{};
    if (position < in_file.size() && !(is_hint_ && known[position])) {
      host.is_spare = in_file[position].is_spare;
      host.was_added = false;
    }
    const HostAddress& address = address_book_.addresses[position];
    host.was_added |= position >= in_file.size() && known[position] && host.address != address &&
                      (!in_file.empty() || may_be_unlisted(address, ledger_.charter.hosts));
    host.address = address;
    by_number[number] = std::move(contacts[position]);
  }
  address_book_.addresses.clear();
  std::ranges::transform(list_.hosts, std::back_inserter(address_book_.addresses), &ListedHost::address);
  return by_number;
}

std::vector<Contact> Site::survey_run(Reach reach) {
  const size_t given = address_book_.addresses.size();
  std::vector<Contact> contacts = survey_all(reach);
  if (local_) {
    return contacts;
  }
  const auto known = recognise(contacts, address_book_.addresses, ledger_.charter);
  const Hosts answering = answering_hosts(contacts);
  return arrange(std::move(contacts), known, [&](size_t position) {
    const std::optional<HostId> number = known[position];
    return reach == Reach::kMembersAndDrained || answering.contains(position) ||
           (number ? !ledger_.charter.hosts[*number].is_drained() : position < given);
  });
}

std::vector<Contact> Site::survey_to_resume(Lineup lineup) {
  std::vector<Contact> contacts = survey_all(lineup == Lineup::kOfLedger      ? Reach::kAllHosts
                                             : lineup == Lineup::kOfNamedFile ? Reach::kNone
                                                                              : Reach::kAddedHosts);
  const std::vector<ListedHost>& chartered = ledger_.charter.hosts;
  if (local_) {
    for (HostId host = 0; host < std::min(chartered.size(), contacts.size()); ++host) {
      list_.hosts[host] = chartered[host];
    }
    // A local host is named after its data folder, even if the user has swapped two.
    for (HostId host = 0; host < contacts.size(); ++host) {
      if (const auto its = contacts[host].channel ? host_with_disk(list_.hosts, contacts[host].facts.vote.disk) : host;
          its && contacts[*its].facts.vote.disk != contacts[host].facts.vote.disk) {
        std::swap(list_.hosts[host], list_.hosts[*its]);
      }
    }
    for (HostId host = 0; host < contacts.size(); ++host) {
      list_.hosts[host].address = address_book_.addresses[host];
    }
  } else {
    auto known = recognise(contacts, address_book_.addresses, ledger_.charter);
    const Hosts answering = answering_hosts(contacts);
    // A drained host's address is not called unless the user lists it. Another disk there is a new host.
    for (const HostId position : lineup == Lineup::kOfNamedFile ? answering : Hosts{}) {
      if (std::optional<HostId>& number = known[position];
          number && chartered[*number].is_barred() && chartered[*number].disk != contacts[position].facts.vote.disk) {
        number.reset();
      }
    }
    // A drained disk takes no address from a host that has not been found, or its own would be forgotten.
    for (const HostId position : lineup == Lineup::kOfNamedFile ? Hosts{} : answering) {
      const HostId owner =
          std::ranges::find(chartered, address_book_.addresses[position], &ListedHost::address) - chartered.begin();
      if (known[position] && chartered[*known[position]].is_barred() && owner < chartered.size() &&
          chartered[owner].counts() && std::ranges::count(known, owner) == 0) {
        contacts[position] = {.problem = fmt::format("the disk of {}, which was drained, answers there",
                                                     host_name(*std::exchange(known[position], owner)))};
      }
    }
    contacts = arrange(std::move(contacts), known, [&](size_t position) {
      const std::optional<HostId> number = known[position];
      if (is_hint_ && !number && !answering.contains(position)) {
        return false;
      }
      if (position < listed_.hosts.size() || !number) {
        return position < listed_.hosts.size();
      }
      // The file still means a host whose address it lists, if that one's disk has turned up elsewhere.
      return lineup == Lineup::kOfLedger || chartered[*number].was_added ||
             std::ranges::count(listed_.hosts, chartered[*number].address) > 0;
    });
    // A drained disk is remembered, so that it stays out wherever it turns up. Only a user leaves any other host out.
    for (HostId number = 0; number < chartered.size(); ++number) {
      const bool is_free = number >= contacts.size() || list_.hosts[number].address.host.empty();
      ListedHost host = chartered[number];
      const bool is_displaced = std::ranges::count(list_.hosts, host.address, &ListedHost::address) > 0;
      if (is_displaced) {
        host.address = host.is_barred() ? HostAddress{} : vacated_for(host.address, chartered, list_.hosts);
      } else if (lineup != Lineup::kOfLedger && !host.was_added) {
        host.address = {};
      }
      const bool moves_to_added = is_displaced && may_be_unlisted(host.address, chartered);
      host.was_added |= moves_to_added;
      if (is_free && (host.is_barred() || lineup == Lineup::kOfLedger ||
                      (lineup == Lineup::kOfRememberedFile && moves_to_added))) {
        contacts.resize(std::max<size_t>(contacts.size(), number + 1));
        list_.hosts.resize(contacts.size());
        list_.hosts[number] = std::move(host);
      }
    }
  }
  for (HostId host = 0; host < contacts.size(); ++host) {
    ListedHost& its = list_.hosts[host];
    if (its.is_barred()) {
      contacts[host] = {};
    }
    // Whoever wants a host to leave asks each coordinator anew.
    its.state = its.state == HostState::kLeaving ? HostState::kMember : its.state;
    its.had_sigterm = its.may_return();
  }
  list_.has_racks = ledger_.charter.has_racks;
  if (!local_) {
    settle_racks(contacts, lineup);
  }
  address_book_.addresses = list_.addresses();
  return contacts;
}

Roles Site::roles_in(const Setup& setup) const {
  Roles roles{.spares = {setup.settings.spares.begin(), setup.settings.spares.end()}};
  for (HostId host = 0; host < list_.hosts.size(); ++host) {
    if (list_.hosts[host].is_spare) {
      roles.spares.insert(host);
    } else if (!local_ && !list_.hosts[host].address.host.empty()) {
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
    auto setup = decode_setup(fetch_file(host, contacts[host].facts, kSetupFile));
    // A `resume` may have replaced it since the survey, by one of another length.
    if (!setup && contacts[host].facts.setup_checksum != 0) {
      setup = decode_setup(fetch_file(host, inquire(address_book_, host, {}).facts, kSetupFile));
    }
    if (setup) {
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
