#include "cluster/coordinator/host_desk.h"

#include <fmt/format.h>

#include "base/error.h"
#include "cluster/transport/wire.h"
#include "scenario/limits.h"

namespace simclock::cluster {
namespace {

// A message takes about 20 µs to send, and the clock may be waiting for all the answers.
constexpr size_t kHostsInATrunk = 32;

}  // namespace

using enum HostAnswer::Kind;

void HostDesk::open(HostList list, Join join, std::vector<Contact> contacts) {
  list_ = std::move(list);
  join_ = std::move(join);
  for (Contact& contact : contacts) {
    add_link(std::move(contact));
  }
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

void HostDesk::inform_hosts() {
  // Local hosts are known without it, until one has been drained.
  if (address_book_.is_local && std::ranges::none_of(list_.hosts, &ListedHost::is_drained)) {
    uninformed_.clear();
  }
  list_.version.epoch = leader_.epoch();
  const std::string order = to_wire(Order{leader_.epoch(), list_});
  for (const HostId host : std::exchange(uninformed_, {})) {
    send(host, as_view(order));
  }
}

void HostDesk::publish_list() {
  ++list_.version.sequence;
  address_book_.update(list_.addresses());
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
}

void HostDesk::on_request(HostId sender, const HostRequest& request) {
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
  for (HostId host = 0; host < list_.hosts.size(); ++host) {
    if (const ListedHost& its = list_.hosts[host]; name == host_name(host) || name == its.address.text()) {
      const HostAnswer answer = its.is_drained ? HostAnswer{kDone, host_name(host)} : drain(host, true);
      // The run needs this coordinator's own host until another has taken over, which will then answer.
      return answer.kind == kDone && its.address == address_book_.coordinator ? HostAnswer{} : answer;
    }
  }
  throw InputError(fmt::format("the run has no host named '{}'; `simclock status` lists its hosts", name));
}

HostAnswer HostDesk::drain(HostId host, bool for_good) {
  HostAnswer answer = leader_.drain(host);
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
  reporter_.on_drained(host, for_good);
  if (for_good) {
    list_.hosts[host].is_drained = true;
    publish_list();
  }
  links_[host].drop(RetryPolicy::kRestAfterLoss);
  return {kDone, host_name(host)};
}

Contact HostDesk::check(const HostAddress& address) const {
  const AddressBook alone{address_book_.key, address_book_.run, {address}, address_book_.host_timeout};
  Contact contact = inquire(alone, 0, setup_.fingerprinted_files());
  if (const auto why = contact.channel ? objection(contact.facts, setup_.setup) : std::nullopt) {
    contact.reject(*why);
  }
  return contact;
}

// A host is checked before it is listed, so that a mistake leaves nothing behind.
HostAnswer HostDesk::add(const HostRequest& request) {
  const HostAddress address = scenario::parse_host_address(request.host);
  const HostId host = std::ranges::find(list_.hosts, address, &ListedHost::address) - list_.hosts.begin();
  const auto refuse = [&](const std::string& why) {
    return HostAnswer{kRefused, fmt::format("{} cannot be added: {}", address.text(), why)};
  };
  if (host < list_.hosts.size() && !request.rack.empty() && request.rack != rack_of(host)) {
    return refuse(fmt::format("it is listed as {} already, and not in that rack", host_name(host)));
  }
  if (host == list_.hosts.size() && (address_book_.is_local || host == scenario::kMaxHosts)) {
    return refuse(address_book_.is_local ? "only a run on a --cluster takes new hosts"
                                         : "the run has all the hosts that it may");
  }
  if (const EpochDriver& driver = *leader_.driver(); leader_.roster().is_connected(host)) {
    if (!driver.team().members.contains(host) && leader_.roster().of(host).apart_from) {
      return refuse("it does not reach the other hosts; it is listed, and will join once it does");
    }
    return {driver.is_settled() && driver.team().members.contains(host) ? kDone : kUnderWay, host_name(host)};
  }
  std::future<Contact>& checking = checks_[address.text()];
  if (!checking.valid()) {
    checking = std::async(std::launch::async, [this, address] { return check(address); });
  }
  if (checking.wait_for(0s) != std::future_status::ready) {
    return {};
  }
  const Contact contact = checking.get();
  if (const auto why = contact.channel ? numbers_.claim(host, contact.facts) : contact.problem) {
    return refuse(*why);
  }
  if (host == list_.hosts.size() || list_.hosts[host].is_drained) {
    enter(host, address, request.rack);
  }
  const std::string refusal = leader_.expect(host);
  return refusal.empty() ? HostAnswer{} : refuse(refusal + "; it is listed, and will be tried again");
}

void HostDesk::enter(HostId host, const HostAddress& address, const std::string& rack) {
  if (host == list_.hosts.size()) {
    list_.hosts.push_back({.address = address, .rack = rack, .was_added = true});
    add_link({});
  }
  list_.hosts[host].is_drained = false;
  reporter_.on_added(host, list_.hosts[host]);
  publish_list();
}

}  // namespace simclock::cluster
