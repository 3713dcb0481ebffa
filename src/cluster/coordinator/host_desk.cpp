#include "cluster/coordinator/host_desk.h"

#include <fmt/format.h>

#include "base/error.h"
#include "cluster/transport/wire.h"
#include "scenario/limits.h"

namespace simclock::cluster {
namespace {

// A message takes about 20 µs to send, and the clock may be waiting for all the answers.
constexpr size_t kHostsInATrunk = 32;
constexpr Duration kTimeToAskAgain = 10s;

}  // namespace

using enum HostAnswer::Kind;

void HostDesk::open(HostList list, Join join, std::vector<Contact> contacts) {
  charter_ = {std::move(list.hosts), setup_.setup.settings.changeable(), 1};
  join_ = std::move(join);
  for (HostId host = 0; host < charter_.hosts.size(); ++host) {
    if (const ListedHost& its = charter_.hosts[host]; its.is_drained && its.disk) {
      numbers_.reserve(host, *its.disk);
    }
  }
  for (Contact& contact : contacts) {
    add_link(std::move(contact));
  }
  numbers_.note_drained_machines(charter_.hosts);
}

void HostDesk::add_link(Contact contact) {
  Trunk& trunk = links_.size() % kHostsInATrunk == 0 ? trunks_.emplace_back(mailbox_) : trunks_.back();
  links_.emplace_back(address_book_, setup_, join_, links_.size(), std::move(contact), numbers_, mailbox_, trunk,
                      listener_);
}

void HostDesk::close() {
  links_.clear();
  trunks_.clear();
}

void HostDesk::send(HostId host, ByteView order) {
  trunks_.size() > 1 ? links_[host].leave_to_trunk(order) : links_[host].send(order);
}

void HostDesk::on_joined(HostId host, uint64_t disk, uint64_t machine_id) {
  note_machine(host, machine_id, disk);
  uninformed_.insert(host);
  releasing_.erase(host);
  terminated_.erase(host);
  // Until a new host has a vote it cannot help to make a majority, so it must not raise one either.
  if (counts(host) || !leader_.has_led()) {
    note_disk(host, disk);
  }
}

bool HostDesk::counts(HostId host) const {
  return charter_.hosts[host].disk && !charter_.hosts[host].has_left && !entered_.contains(host);
}

void HostDesk::on_committed(const Ledger& ledger) {
  committed_revision_ = ledger.charter.revision;
  for (const auto& [host, disk] : ledger.electorates.back()) {
    if (!counts(host) && leader_.roster().is_connected(host)) {
      entered_.erase(host);
      note_disk(host, disk);
    }
  }
}

void HostDesk::note_disk(HostId host, uint64_t disk) {
  if (ListedHost& its = charter_.hosts[host]; its.disk != disk || its.has_left) {
    its.disk = disk;
    its.has_left = false;
    ++charter_.revision;
    // One that answers late, at a new address, has another number than it had.
    for (ListedHost& other : charter_.hosts) {
      other.disk = &other != &its && other.disk == disk && other.address.host.empty() ? std::nullopt : other.disk;
    }
  }
}

bool HostDesk::may_be_another(HostId host, const Facts& facts) const {
  // The survey has settled who the first contacts are.
  if (links_.size() <= host || facts.vote.accepted || !charter_.hosts[host].is_on_other_machine(facts.machine_id)) {
    return false;
  }
  return absent_host_on_machine(facts).has_value();
}

// If that host is here, this is only its clone.
std::optional<HostId> HostDesk::absent_host_on_machine(const Facts& facts) const {
  const std::optional<HostId> known = host_on_machine(charter_.hosts, facts.machine_id, facts.vote.disk);
  return known && leader_.roster().is_connected(*known) ? std::nullopt : known;
}

// One that answers late at another's address gets that one's number, but brings its own rack.
void HostDesk::note_machine(HostId host, uint64_t machine_id, uint64_t disk) {
  ListedHost& its = charter_.hosts[host];
  if (its.machine_id == machine_id && its.disk == disk) {
    return;
  }
  if (const auto known = host_on_machine(charter_.hosts, machine_id, disk);
      known && known != host && its.machine_id != 0 && charter_.hosts[*known].disk == disk &&
      !leader_.roster().is_connected(*known)) {
    ListedHost& other = charter_.hosts[*known];
    const std::string its_listed = its.listed_rack(), others_listed = other.listed_rack();
    std::swap(its.rack, other.rack);
    std::swap(its.machine_id, other.machine_id);
    its.set_listed_rack(its_listed);
    other.set_listed_rack(others_listed);
    reporter_.on_rack(host, its.rack);
    reporter_.on_rack(*known, other.rack);
  } else if (std::exchange(its.machine_id, machine_id) == machine_id) {
    return;
  }
  ++charter_.revision;
  numbers_.note_drained_machines(charter_.hosts);
}

void HostDesk::on_broken(HostId host) { hang_up_on_released(host); }

void HostDesk::hang_up_on_released(HostId host) {
  if (releasing_.erase(host) > 0) {
    links_[host].drop(RetryPolicy::kRestAfterLoss);
  }
}

void HostDesk::release_drained() {
  for (const auto& [host, told_at] : decltype(releasing_)(releasing_)) {
    if (!told_at && is_committed()) {
      send(host, as_view(to_wire(Order{leader_.epoch(), Release{}})));
      releasing_[host] = WallClock::now();
      reporter_.on_drained(host, charter_.hosts[host].is_drained);
    } else if (told_at && WallClock::now() > *told_at + address_book_.host_timeout) {
      hang_up_on_released(host);
    }
  }
}

void HostDesk::inform_hosts() {
  const std::string order = to_wire(Order{leader_.epoch(), HostList{charter_.hosts}});
  for (const HostId host : std::exchange(uninformed_, {})) {
    send(host, as_view(order));
  }
}

void HostDesk::publish_list() {
  ++charter_.revision;
  numbers_.note_drained_machines(charter_.hosts);
  address_book_.update(HostList{charter_.hosts}.addresses());
  uninformed_ = leader_.roster().connected();
  inform_hosts();
}

void HostDesk::tick() {
  if (!uninformed_.empty() && leader_.driver() != nullptr) {
    inform_hosts();
  }
  for (const auto& [host, for_good] : std::exchange(draining_, {})) {
    if (for_good || leader_.roster().of(host).is_leaving) {
      drain(host, for_good);
    }
  }
  release_drained();
}

void HostDesk::on_request(HostId sender, const HostRequest& request) {
  // Deputies may take turns at waiting for hosts without end, and each answer would keep the sender waiting too.
  if (!leader_.has_led()) {
    return;
  }
  if (request.kind == HostRequest::Kind::kLeave) {
    terminated_.insert(sender);
  }
  HostAnswer answer;
  try {
    if (leader_.driver() != nullptr) {
      answer = request.kind == HostRequest::Kind::kAdd     ? add(request)
               : request.kind == HostRequest::Kind::kDrain ? drain(request.host)
                                                           : drain(sender, false);
    }
  } catch (const InputError& error) {
    answer = {kRefused, error.what()};
  }
  answer.id = request.id;
  send(sender, as_view(to_wire(Order{leader_.epoch(), std::move(answer)})));
}

HostAnswer HostDesk::drain(const std::string& name) {
  for (HostId host = 0; host < charter_.hosts.size(); ++host) {
    if (name == host_name(host) || name == charter_.hosts[host].address.text()) {
      const auto meant = name != host_name(host) && charter_.hosts[host].is_drained ? host_at_address_of(host) : host;
      if (!meant) {
        return {};
      }
      const ListedHost& its = charter_.hosts[*meant];
      const HostAnswer answer = drain(*meant, true);
      // The run needs this coordinator's own host until another has taken over, which will then answer.
      return answer.kind == kDone && its.disk && its.disk == address_book_.coordinators_disk ? HostAnswer{} : answer;
    }
  }
  throw InputError(fmt::format("the run has no host named '{}'; `simclock status` lists its hosts", name));
}

std::optional<HostId> HostDesk::host_at_address_of(HostId drained) {
  Electorate lost = undrained_hosts(charter_);
  std::erase_if(lost, [this](const auto& each) { return leader_.roster().is_connected(each.first); });
  if (lost.empty()) {
    return drained;
  }
  const HostAddress address = charter_.hosts[drained].address;
  const std::optional<Contact> contact = check_in_background(address);
  if (!contact) {
    return std::nullopt;
  }
  const auto found = std::ranges::find(lost, contact->facts.vote.disk, &Electorate::value_type::second);
  if (!contact->facts.vote.accepted || found == lost.end()) {
    return drained;
  }
  give_address(found->first, address);
  reporter_.on_absent(found->first, charter_.hosts[found->first]);
  publish_list();
  return found->first;
}

// This coordinator could go on without the host, but no other could take over.
std::optional<std::string> HostDesk::why_needed_for_majority(HostId host) const {
  const Roster& roster = leader_.roster();
  // The last few would be its only voters when the cluster starts again.
  if (roster.connected().size() > charter_.settings.copies && std::ranges::includes(terminated_, roster.connected())) {
    return "every host of the run is being shut down";
  }
  Electorate all = undrained_hosts(charter_);
  std::erase_if(all, [&](const auto& each) { return each.first == host || draining_.contains(each.first); });
  Electorate present = all;
  Hosts lost;
  for (const HostId other : hosts_of(all)) {
    if (!roster.is_connected(other)) {
      present.erase(other);
      lost.insert(other);
    }
  }
  if (!roster.is_connected(host) || present.size() < charter_.settings.copies || has_quorum({all}, present)) {
    return std::nullopt;
  }
  return fmt::format("the others would be no majority, unless {} came back or were drained first", host_names(lost));
}

HostAnswer HostDesk::drain(HostId host, bool for_good) {
  ListedHost& its = charter_.hosts[host];
  if (for_good ? its.is_drained : its.is_released()) {
    release_drained();
    return {is_committed() ? kDone : kUnderWay, host_name(host)};
  }
  const std::optional<std::string> why = why_needed_for_majority(host);
  if (why && leader_.roster().of(host).is_leaving) {
    leader_.keep_back(host, *why);
  }
  HostAnswer answer = why ? HostAnswer{kRefused, *why} : leader_.drain(host);
  for_good = draining_[host] |= for_good;
  if (answer.kind == kUnderWay) {
    return answer;
  }
  draining_.erase(host);
  if (answer.kind == kRefused) {
    answer.text = fmt::format("{} cannot be drained: {}", host_name(host), answer.text);
    if (!for_good) {
      reporter_.warn_at_once(answer.text);
    }
    return answer;
  }
  (for_good ? its.is_drained : its.has_left) = true;
  releasing_[host].reset();
  publish_list();
  return {};
}

Contact HostDesk::check(const HostAddress& address) const {
  const AddressBook alone{address_book_.key, address_book_.run, {address}, address_book_.host_timeout};
  Contact contact = inquire(alone, 0, setup_.fingerprinted_files());
  if (const auto why = contact.channel ? objection(contact.facts, setup_.setup) : std::nullopt) {
    contact.reject(*why);
  }
  return contact;
}

std::optional<Contact> HostDesk::check_in_background(const HostAddress& address) {
  std::future<Contact>& checking = checks_[address.text()];
  if (!checking.valid()) {
    checking = std::async(std::launch::async, [this, address] { return check(address); });
  }
  return checking.wait_for(0s) == std::future_status::ready ? std::optional(checking.get()) : std::nullopt;
}

// A host is checked before it is listed, so that a mistake leaves nothing behind.
HostAnswer HostDesk::add(const HostRequest& request) {
  const HostAddress address = scenario::parse_host_address(request.host);
  HostId host = std::ranges::find(charter_.hosts, address, &ListedHost::address) - charter_.hosts.begin();
  const auto refuse = [&](const std::string& why) {
    return HostAnswer{kRefused, fmt::format("{} cannot be added: {}", address.text(), why)};
  };
  if (const auto due = refusals_.find(address.text()); due != refusals_.end()) {
    if (!is_committed()) {
      due->second.second = WallClock::now();
      return {};
    }
    // The command that it was meant for may be gone.
    if (const auto [refusal, asked_at] = refusals_.extract(due).mapped();
        WallClock::now() < asked_at + kTimeToAskAgain) {
      return refusal;
    }
  }
  if (host == charter_.hosts.size() && (address_book_.is_local || host == scenario::kMaxHosts)) {
    return refuse(address_book_.is_local ? "only a run on a --cluster takes new hosts"
                                         : "the run has all the hosts that it may");
  }
  const auto is_in_other_rack = [&] { return !request.rack.empty() && request.rack != rack_of(host); };
  if (const EpochDriver& driver = *leader_.driver(); leader_.roster().is_connected(host)) {
    if (is_in_other_rack()) {
      return refuse(fmt::format("it is listed as {} already, and not in that rack", host_name(host)));
    }
    if (!driver.team().members.contains(host) && leader_.roster().of(host).apart_from) {
      return turn_away(host, address, refuse("it does not reach the other hosts, or they do not reach it there"));
    }
    const bool is_in = driver.team().members.contains(host) && counts(host);
    return {is_in && is_committed() && driver.is_settled() ? kDone : kUnderWay, host_name(host)};
  }
  const std::optional<Contact> checked = check_in_background(address);
  if (!checked) {
    return {};
  }
  const Contact& contact = *checked;
  const auto has_its_disk = [&](const ListedHost& each) {
    return contact.channel && each.disk == contact.facts.vote.disk;
  };
  // A drained host's entry is what keeps its disk out, so another machine at its address gets one of its own.
  if (host < charter_.hosts.size() && charter_.hosts[host].is_drained && charter_.hosts.size() < scenario::kMaxHosts &&
      contact.channel && charter_.hosts[host].is_on_other_machine(contact.facts.machine_id) &&
      !address_book_.is_local) {
    host = charter_.hosts.size();
  }
  if (const HostId known = std::ranges::find_if(charter_.hosts, has_its_disk) - charter_.hosts.begin();
      known < charter_.hosts.size() && !leader_.roster().is_connected(known)) {
    host = known;
  } else if (host == charter_.hosts.size() && !vacant_.empty()) {
    host = *vacant_.begin();
  }
  if (const auto why = contact.channel ? numbers_.claim(host, contact.facts) : contact.problem) {
    return turn_away(host, address, refuse(*why));
  }
  if (host == charter_.hosts.size() || charter_.hosts[host].is_drained || charter_.hosts[host].address != address ||
      is_in_other_rack() || numbers_.is_drained_and_wiped(contact.facts) || may_be_another(host, contact.facts)) {
    enter(host, address, request.rack, contact.facts);
  }
  const std::string refusal = leader_.expect(host);
  return refusal.empty() ? HostAnswer{} : turn_away(host, address, refuse(refusal));
}

HostAnswer HostDesk::turn_away(HostId host, const HostAddress& address, HostAnswer refusal) {
  if (!entered_.contains(host) || leader_.driver()->depends_on(host)) {
    return refusal;
  }
  const ListedHost& before = charter_.hosts[host] = std::move(entered_.extract(host).mapped());
  if (before == ListedHost{}) {
    vacant_.insert(host);
    numbers_.free(host);
  }
  leader_.forget(host);
  if (!has_released(host)) {
    leader_.on_refused(host, refusal.text);
  }
  publish_list();
  drop(host, RetryPolicy::kRestAfterLoss);
  reporter_.on_absent(host, before);
  refusals_[address.text()] = {std::move(refusal), WallClock::now()};
  return {};
}

void HostDesk::give_address(HostId host, const HostAddress& address) {
  for (HostId other = 0; other < charter_.hosts.size(); ++other) {
    if (ListedHost& former = charter_.hosts[other]; other != host && former.address == address) {
      former.address = {};
      reporter_.on_absent(other, former);
    }
  }
  ListedHost& its = charter_.hosts[host];
  its.was_added |= std::exchange(its.address, address) != address;
}

void HostDesk::enter(HostId host, const HostAddress& address, const std::string& rack, const Facts& facts) {
  if (host == charter_.hosts.size()) {
    charter_.hosts.emplace_back();
    add_link({});
  }
  ListedHost& its = charter_.hosts[host];
  entered_.try_emplace(host, its);
  vacant_.erase(host);
  const auto former = std::ranges::find(charter_.hosts, address, &ListedHost::address);
  its.is_spare |= its == ListedHost{} && former != charter_.hosts.end() && former->is_spare;
  if (!rack.empty()) {
    const std::string listed = former == charter_.hosts.end() ? rack : former->listed_rack();
    its.rack = rack;
    its.set_listed_rack(listed);
  } else if (its.machine_id != facts.machine_id) {
    const HostId by_address = former == charter_.hosts.end() ? host : former - charter_.hosts.begin();
    its.rack = rack_of(absent_host_on_machine(facts).value_or(by_address));
  }
  its.machine_id = facts.machine_id;
  give_address(host, address);
  its.disk = its.is_released() ? std::nullopt : its.disk;
  leader_.on_refused(host, "");
  its.is_drained = its.has_left = false;
  hang_up_on_released(host);
  reporter_.on_added(host, its);
  publish_list();
}

}  // namespace simclock::cluster
