#include "cluster/coordinator/driving/host_desk.h"

#include <fmt/format.h>

#include "base/error.h"
#include "cluster/transport/wire.h"
#include "scenario/limits.h"

namespace simclock::cluster {
namespace {

// A message takes about 20 µs to send, and the clock may be waiting for all the answers.
constexpr size_t kHostsInATrunk = 32;
constexpr Duration kTimeToAskAgain = 10s;
// Even the last heartbeat of a host that has fallen silent has arrived after this.
constexpr Duration kTimeToFallSilent = 1s;
// Longer than most reboots.
constexpr int kTimeoutsUntilGone = 60;
constexpr size_t kDrainedHostsCalledAtOnce = 4;

}  // namespace

using enum HostAnswer::Kind;

void HostDesk::open(HostList list, std::map<HostId, RackOfAgent> named_racks, Join join,
                    std::vector<Contact> contacts) {
  charter_ = {.settings = setup_.setup.settings.changeable()};
  take_table(std::move(list));
  named_racks_ = std::move(named_racks);
  join_ = std::move(join);
  for (Contact& contact : contacts) {
    add_link(std::move(contact));
  }
}

void HostDesk::add_link(Contact contact) {
  Trunk& trunk = links_.size() % kHostsInATrunk == 0 ? trunks_.emplace_back(mailbox_) : trunks_.back();
  links_.emplace_back(address_book_, setup_, join_, links_.size(), std::move(contact), !has_released(links_.size()),
                      mailbox_, trunk, listener_);
}

void HostDesk::close() {
  links_.clear();
  trunks_.clear();
}

void HostDesk::send(HostId host, ByteView order) {
  trunks_.size() > 1 ? links_[host].leave_to_trunk(order) : links_[host].send(order);
}

Hello HostDesk::hello_of(HostId host, const Contact& contact, uint64_t disk) const {
  const Facts& facts = contact.facts;
  Hello hello{host, disk, facts.rack, {}, false, facts.data_folder_id, contact.address};
  if (const auto named = named_racks_.find(host);
      named != named_racks_.end() && named->second.instance == facts.instance) {
    hello.named_rack = named->second.rack;
  } else if (address_book_.is_local) {
    // `--racks` is for whichever agent the command has started under that number.
    hello.named_rack = {charter_.hosts[host].named_rack};
  }
  const auto twin = doubles_.find(host);
  hello.is_copy = twin != doubles_.end() && twin->second.disk == disk && twin->second.is_copy;
  return hello;
}

std::optional<std::string> HostDesk::refusal_of(HostId host, const Contact& contact, uint64_t disk) {
  // A copy must not take its original's place, with that one's rack, just because that one restarts.
  if (const auto original = host_with_disk(charter_.hosts, disk);
      original && leader_.roster().is_connected(*original)) {
    Double& twin = doubles_[host];
    twin = twin.disk == disk ? twin : Double{disk, WallClock::now()};
    twin.is_copy |= leader_.roster().last_heard(*original) > twin.since + kTimeToFallSilent;
  }
  Greeted greeted = greet(table(), hello_of(host, contact, disk), leader_.roster().connected());
  if (!greeted.is_misdirected) {
    if (const auto intruder = host_with_disk(charter_.hosts, disk); intruder && charter_.hosts[*intruder].is_barred()) {
      displacers_.insert(*intruder);
    }
    return greeted.refusal;
  }
  take_greeted_table(std::move(greeted.table));
  return "";
}

void HostDesk::note_change() {
  ++charter_.revision;
  for (auto& [address, check] : checks_) {
    check.is_stale = true;
  }
}

void HostDesk::take_table(HostList table) {
  if (table.hosts != charter_.hosts) {
    charter_.hosts = std::move(table.hosts);
    note_change();
  }
  if (table.has_racks && !std::exchange(charter_.has_racks, true)) {
    leader_.expect_racks();
    std::ranges::for_each(leader_.roster().connected(), [this](HostId host) { warn_of_unsure_rack(host); });
  }
}

void HostDesk::take_greeted_table(HostList table) {
  const std::vector<ListedHost> before = charter_.hosts;
  take_table(std::move(table));
  for (HostId host = 0; host < before.size(); ++host) {
    if (before[host].address != charter_.hosts[host].address) {
      entered_.erase(host);
      farewells_.erase(host);
      reporter_.on_absent(host, charter_.hosts[host]);
      address_book_.update(HostList{charter_.hosts}.addresses());
      uninformed_ = leader_.roster().connected();
    }
  }
}

void HostDesk::warn_of_unsure_rack(HostId host) {
  if (charter_.has_racks && rack_of(host).empty()) {
    reporter_.warn_at_once(describe_unsure_rack(host, charter_.hosts[host].address));
  }
}

void HostDesk::on_joined(HostId host, const Contact& contact) {
  Greeted greeted = greet(table(), hello_of(host, contact, contact.joined.vote.disk), leader_.roster().connected());
  ensure(!greeted.refusal && !greeted.is_misdirected, "a host has joined that was to be refused");
  take_greeted_table(std::move(greeted.table));
  if (const auto check = checks_.find(charter_.hosts[host].address.text()); check != checks_.end()) {
    check->second.is_stale = true;
  }
  doubles_.erase(host);
  warn_of_unsure_rack(host);
  uninformed_.insert(host);
  farewells_.erase(host);
  if (ListedHost& its = charter_.hosts[host];
      !its.is_drained() && (its.state != HostState::kLeaving || its.had_sigterm)) {
    its.state = its.state == HostState::kLeaving ? HostState::kMember : its.state;
    its.had_sigterm = contact.facts.had_sigterm;
  }
  // Until a new host has a vote it cannot help to make a majority, so it must not raise one either.
  if (!leader_.has_led()) {
    seat(host);
  }
}

void HostDesk::on_committed(const Ledger& ledger) {
  // A host that is drained must first have lost its say in a tie.
  const Electorate undrained = undrained_hosts(ledger.charter);
  if (std::ranges::all_of(ledger.absentees,
                          [&](const auto& each) { return std::ranges::includes(undrained, each.second); })) {
    committed_revision_ = ledger.charter.revision;
  }
  for (const auto& [host, disk] : ledger.electorates.back()) {
    if (leader_.roster().is_connected(host) && charter_.hosts[host].disk == disk) {
      if (const auto before = entered_.extract(host); before && before.mapped() == ListedHost{}) {
        const auto oldest = std::ranges::min_element(
            absences_, {}, [](const auto& each) { return std::pair(each.second.is_replaced, each.second.since); });
        if (oldest != absences_.end()) {
          oldest->second.is_replaced = true;
        }
      }
      named_racks_.erase(host);
      seat(host);
    }
  }
}

void HostDesk::seat(HostId host) {
  if (ListedHost& its = charter_.hosts[host]; !its.counts()) {
    its.state = HostState::kMember;
    its.had_sigterm = false;
    note_change();
  }
}

void HostDesk::on_broken(HostId host) { hang_up_on_released(host); }

void HostDesk::hang_up_on_released(HostId host) {
  if (farewells_.erase(host) > 0) {
    links_[host].drop(RetryPolicy::kRestAfterLoss);
  }
}

void HostDesk::release_drained() {
  for (const auto& [host, told_at] : decltype(farewells_)(farewells_)) {
    if (!told_at && is_committed()) {
      send(host, as_view(to_wire(Order{leader_.epoch(), Release{}})));
      farewells_[host] = WallClock::now();
      reporter_.on_drained(host, charter_.hosts[host].is_barred());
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
  note_change();
  address_book_.update(HostList{charter_.hosts}.addresses());
  uninformed_ = leader_.roster().connected();
  inform_hosts();
}

void HostDesk::tick() {
  if (!uninformed_.empty() && leader_.driver() != nullptr) {
    inform_hosts();
  }
  for (HostId host = 0; host < charter_.hosts.size(); ++host) {
    ListedHost& its = charter_.hosts[host];
    if (its.state == HostState::kLeaving && its.had_sigterm && !leader_.roster().of(host).is_leaving) {
      its.state = HostState::kMember;  // Its agent asks again for as long as it lives.
    } else if (its.state == HostState::kLeaving) {
      drain(host, !its.had_sigterm);
    }
  }
  std::erase_if(displacers_, [this](HostId host) {
    const ListedHost& its = charter_.hosts[host];
    return !its.is_barred() || its.address.host.empty() || (leader_.driver() != nullptr && host_at_address_of(host));
  });
  drain_lost_hosts();
  release_drained();
  call_hosts();
}

// Those that may return take turns, since a long run on rented hosts has hundreds.
void HostDesk::call_hosts() {
  size_t turns = kDrainedHostsCalledAtOnce;
  for (HostId host = 0; host < links_.size(); ++host) {
    const bool is_awaited = !has_released(host) || leader_.roster().of(host).was_asked_for;
    links_[host].set_awaited(is_awaited);
    if (is_awaited) {
      links_[host].call();
    } else if (turns > 0 && links_[host].is_calling()) {
      --turns;
    }
  }
  for (size_t left = links_.size(); left > 0 && turns > 0; --left) {
    const HostId host = last_called_ = (last_called_ + 1) % links_.size();
    if (charter_.hosts[host].may_return() && !links_[host].is_calling() && !leader_.roster().is_connected(host)) {
      links_[host].call();
      --turns;
    }
  }
}

// A lost host counts in the majority that a takeover needs, so that a few old disks cannot go on by themselves. One
// that has been replaced adds nothing to that. Others stop counting only after long, and never so many that the rest
// could not lose all copies but one. Each is taken back if it answers again.
void HostDesk::drain_lost_hosts() {
  const Electorate all = undrained_hosts(charter_);
  Electorate present = all;
  std::erase_if(present, [this](const auto& each) { return !leader_.roster().is_connected(each.first); });
  std::erase_if(absences_, [&](const auto& each) { return present.contains(each.first) || !all.contains(each.first); });
  for (const auto& [host, disk] : all) {
    if (!present.contains(host)) {
      absences_.try_emplace(host, Absence{WallClock::now()});
    }
  }
  const EpochDriver* driver = leader_.driver();
  const size_t copies = charter_.settings.copies;
  if (absences_.empty() || driver == nullptr || !driver->is_settled() || driver->team().members.size() < copies ||
      all.size() < 2 * copies || 2 * present.size() <= all.size()) {
    return;
  }
  for (const auto& [host, absence] : absences_) {
    const bool is_gone =
        absence.is_replaced || WallClock::now() > absence.since + kTimeoutsUntilGone * address_book_.host_timeout;
    if (is_gone && !driver->depends_on(host) && !entered_.contains(host) && !why_needed_for_majority(host)) {
      drain(host, false);
      return;
    }
  }
}

void HostDesk::on_request(HostId sender, const HostRequest& request) {
  // Deputies may take turns at waiting for hosts without end, and each answer would keep the sender waiting too.
  if (!leader_.has_led()) {
    return;
  }
  if (ListedHost& its = charter_.hosts[sender];
      request.kind == HostRequest::Kind::kLeave && its.state != HostState::kLeaving && !its.is_drained()) {
    its.had_sigterm = true;
  }
  HostAnswer answer;
  try {
    if (leader_.driver() != nullptr) {
      answer = request.kind == HostRequest::Kind::kAdd     ? add(request)
               : request.kind == HostRequest::Kind::kDrain ? drain(request.host)
               : request.kind == HostRequest::Kind::kMove  ? move(request)
               : request.kind == HostRequest::Kind::kLeave ? drain(sender, false)
                                                           : leader_.shelve(request);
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
      const auto meant = name != host_name(host) && charter_.hosts[host].is_barred() ? host_at_address_of(host) : host;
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
  const auto had_sigterm = [this](HostId each) { return charter_.hosts[each].had_sigterm; };
  if (roster.connected().size() > charter_.settings.copies && std::ranges::all_of(roster.connected(), had_sigterm)) {
    return "every host of the run is being shut down";
  }
  Electorate all = undrained_hosts(charter_);
  std::erase_if(all, [&](const auto& each) {
    return each.first == host || charter_.hosts[each.first].state == HostState::kLeaving;
  });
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
  if (for_good ? its.is_barred() : its.is_drained()) {
    release_drained();
    return {is_committed() ? kDone : kUnderWay, host_name(host)};
  }
  const std::optional<std::string> why = why_needed_for_majority(host);
  if (why && leader_.roster().of(host).is_leaving) {
    leader_.keep_back(host, *why);
  }
  HostAnswer answer = why ? HostAnswer{kRefused, *why} : leader_.drain(host);
  for_good |= its.state == HostState::kLeaving && !its.had_sigterm;
  if (answer.kind == kUnderWay) {
    // It goes on even if whoever has asked for it is gone.
    if (its.counts() || leader_.roster().of(host).is_leaving) {
      its.state = HostState::kLeaving;
      its.had_sigterm = !for_good;
    }
    return answer;
  }
  its.state = its.state == HostState::kLeaving ? HostState::kMember : its.state;
  if (answer.kind == kRefused) {
    answer.text = fmt::format("{} cannot be drained: {}", host_name(host), answer.text);
    if (!for_good) {
      reporter_.warn_at_once(answer.text);
    }
    return answer;
  }
  its.state = HostState::kDrained;
  its.had_sigterm = !for_good;
  named_racks_.erase(host);
  farewells_[host].reset();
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
  Check& latest = checks_[address.text()];
  latest.is_stale |= WallClock::now() > std::exchange(latest.asked_at, WallClock::now()) + kTimeToAskAgain;
  if (latest.contact.valid() && latest.contact.wait_for(0s) == std::future_status::ready) {
    if (Contact contact = latest.contact.get(); !latest.is_stale) {
      return contact;
    }
  }
  if (!latest.contact.valid()) {
    latest.copy_since = std::exchange(latest.is_stale, false) ? std::nullopt : latest.copy_since;
    latest.contact = std::async(std::launch::async, [this, address] { return check(address); });
  }
  return std::nullopt;
}

HostAnswer HostDesk::name_rack(HostId host, const NamedRack& rack) {
  const ListedHost& its = charter_.hosts[host];
  const bool is_connected = leader_.roster().is_connected(host);
  Greeted greeted = greet(table(), {host, its.disk.value(), is_connected ? its.stated_rack : "", rack}, {});
  if (greeted.refusal) {
    return {kRefused, *greeted.refusal};
  }
  const bool moves = greeted.table.hosts[host].rack() != its.rack();
  if (moves && !leader_.driver()->is_settled()) {
    return {};
  }
  take_table(std::move(greeted.table));
  if (moves) {
    named_racks_.erase(host);
    reporter_.on_rack(host, rack_of(host));
  }
  if (moves && is_connected) {
    leader_.move_to_rack(host, rack_of(host));
  }
  return {is_committed() ? kDone : kUnderWay};
}

HostAnswer HostDesk::move(const HostRequest& request) {
  const std::optional<HostId> host = host_with_disk(charter_.hosts, request.disk);
  HostAnswer answer =
      host ? name_rack(*host, {request.rack, true}) : HostAnswer{kRefused, "the run no longer has its disk"};
  if (answer.kind == kRefused) {
    answer.text = fmt::format("{} is not put in rack {}: {}", request.host, request.rack, answer.text);
  }
  return answer;
}

HostId HostDesk::number_for(const HostAddress& address, const Contact& contact) const {
  const std::vector<ListedHost>& hosts = charter_.hosts;
  if (const auto known = contact.channel ? host_with_disk(hosts, contact.facts.vote.disk) : std::nullopt;
      known && !leader_.roster().is_connected(*known)) {
    return *known;
  }
  const HostId called = std::ranges::find(hosts, address, &ListedHost::address) - hosts.begin();
  // A drained host's entry is what keeps its disk out, so another disk at its address gets one of its own.
  if (called < hosts.size() && (!hosts[called].is_barred() || !contact.channel || address_book_.is_local ||
                                hosts.size() == scenario::kMaxHosts)) {
    return called;
  }
  return vacant_.empty() ? hosts.size() : *vacant_.begin();
}

// The disk of a connected host answers elsewhere. Only a later word from the old address shows that it is a copy.
bool HostDesk::may_have_moved(HostId host, const HostAddress& address) {
  std::optional<WallTime>& since = checks_[address.text()].copy_since;
  since = since.value_or(WallClock::now());
  if (leader_.roster().last_heard(host) < *since + kTimeToFallSilent) {
    return true;
  }
  since.reset();
  return false;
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
  if (const EpochDriver& driver = *leader_.driver(); leader_.roster().is_connected(host)) {
    if (!driver.team().members.contains(host) && leader_.roster().of(host).apart_from) {
      return turn_away(host, address, refuse("it does not reach the other hosts, or they do not reach it there"));
    }
    if (const HostAnswer named = name_rack(host, {request.rack}); named.kind != kDone) {
      return named.kind == kRefused ? refuse(named.text) : named;
    }
    const bool is_in =
        driver.team().members.contains(host) && charter_.hosts[host].counts() && !entered_.contains(host);
    return {is_in && is_committed() && driver.is_settled() ? kDone : kUnderWay, host_name(host)};
  }
  const std::optional<Contact> checked = check_in_background(address);
  if (!checked) {
    return {};
  }
  const Contact& contact = *checked;
  const Facts& facts = contact.facts;
  host = number_for(address, contact);
  if (!contact.channel) {
    return turn_away(host, address, refuse(contact.problem));
  }
  const std::optional<HostId> known = host_with_disk(charter_.hosts, facts.vote.disk);
  if (known && known != host && may_have_moved(*known, address)) {
    return {};
  }
  HostList wider = table();
  wider.hosts.resize(std::max<size_t>(wider.hosts.size(), host + 1));
  const ListedHost before = wider.hosts[host];
  const RackOfAgent named{facts.instance,
                          {request.rack.empty() && address_book_.is_local ? before.named_rack : request.rack, true}};
  Greeted greeted =
      greet(std::move(wider), {host, facts.vote.disk, facts.rack, named.rack, false, facts.data_folder_id},
            leader_.roster().connected());
  if (greeted.refusal) {
    return turn_away(host, address, refuse(*greeted.refusal));
  }
  if (std::exchange(named_racks_[host], named) != named) {
    leader_.on_refused(host, "");
  }
  // Its link takes in any other by itself.
  if (before.is_barred() || before.address != address ||
      (known && before.named_rack != greeted.table.hosts[host].named_rack)) {
    enter(host, address, std::move(greeted.table));
  }
  const std::string refusal = leader_.expect(host);
  return refusal.empty() ? HostAnswer{} : turn_away(host, address, refuse(refusal));
}

HostAnswer HostDesk::turn_away(HostId host, const HostAddress& address, HostAnswer refusal) {
  named_racks_.erase(host);
  if (!entered_.contains(host) || leader_.driver()->depends_on(host)) {
    return refusal;
  }
  ListedHost before = std::move(entered_.extract(host).mapped());
  // Its earlier disk may have joined under another number meanwhile.
  if (before.disk && before.disk != kAnyDisk && host_with_disk(charter_.hosts, *before.disk).value_or(host) != host) {
    before = {};
  }
  if (!before.address.host.empty()) {
    give_address(host, before.address);
  }
  charter_.hosts[host] = before;
  if (before == ListedHost{}) {
    vacant_.insert(host);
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

// Whoever had that address is most likely where this host was, which must not be forgotten.
void HostDesk::give_address(HostId host, const HostAddress& address) {
  ListedHost& its = charter_.hosts[host];
  for (HostId other = 0; other < charter_.hosts.size(); ++other) {
    if (ListedHost& former = charter_.hosts[other]; other != host && former.address == address) {
      former.address = its.address == address ? HostAddress{} : its.address;
      former.was_added |= !former.address.host.empty();
      reporter_.on_absent(other, former);
    }
  }
  its.was_added |= std::exchange(its.address, address) != address;
}

void HostDesk::enter(HostId host, const HostAddress& address, HostList greeted) {
  const bool is_new = host == charter_.hosts.size();
  const ListedHost before = is_new ? ListedHost{} : charter_.hosts[host];
  entered_.try_emplace(host, before);
  take_table(std::move(greeted));
  if (is_new) {
    add_link({});
  }
  ListedHost& its = charter_.hosts[host];
  vacant_.erase(host);
  const auto former = std::ranges::find(charter_.hosts, address, &ListedHost::address);
  its.is_spare |= before == ListedHost{} && former != charter_.hosts.end() && former->is_spare;
  give_address(host, address);
  leader_.on_refused(host, "");
  its.state = its.is_drained() ? HostState::kJoining : its.state;
  its.had_sigterm = false;
  hang_up_on_released(host);
  reporter_.on_added(host, its);
  publish_list();
}

}  // namespace simclock::cluster
