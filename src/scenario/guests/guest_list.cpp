#include "scenario/guests/guest_list.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "scenario/document/budget.h"
#include "scenario/guests/process_reader.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

constexpr uint32_t kFirstAddress = 0x0a000001;

void check_host_name(const std::string& lower_case, const Field& written) {
  constexpr size_t kLongestName = 63;
  if (lower_case.empty() || lower_case.size() > kLongestName || lower_case.find_first_of("-.") == 0 ||
      lower_case.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_.") != std::string::npos) {
    written.fail(
        "a guest's name is its host name: up to 63 letters, digits, '-', '_' and '.', starting with neither '-' nor "
        "'.'");
  }
  if (lower_case.ends_with('.') || lower_case.find("..") != std::string::npos) {
    written.fail("in a host name, each '.' must stand between two parts");
  }
  // Resolvers answer for these themselves, and read numbers in any base as an address.
  static const RE2 kTaken(R"([\d.]+|(.*\.)?localhost|ip6-(localhost|loopback)|.*\.(in-addr|ip6)\.arpa)");
  if (in_addr address{}; RE2::FullMatch(lower_case, kTaken) || inet_aton(lower_case.c_str(), &address) != 0) {
    written.fail(fmt::format("'{}' would not resolve to this guest, since it already means an address", lower_case));
  }
}

}  // namespace

Ipv4Address GuestList::next_address() const { return {static_cast<uint32_t>(kFirstAddress + guests_.size())}; }

void GuestList::add(Guest guest, const Field& written) {
  const std::string lower_case = boost::to_lower_copy(guest.name);
  check_host_name(lower_case, written);
  count_size(guest, written);
  const auto id = static_cast<GuestId>(guests_.size());
  if (const auto [other, fresh] = ids_.emplace(lower_case, id); !fresh) {
    written.fail(fmt::format("duplicate name: '{}' already makes a guest called '{}'", written_[other->second].key(),
                             guests_[other->second].name));
  }
  if (const auto [other, fresh] = by_address_.emplace(guest.address.value, id); !fresh) {
    written.fail(
        fmt::format("duplicate address: '{}' already has {}", guests_[other->second].name, guest.address.text()));
  }
  guest.group = written.key();
  groups_[guest.group].push_back(id);
  guests_.push_back(std::move(guest));
  written_.push_back(written);
}

void GuestList::count_size(const Guest& guest, const Field& written) {
  command_bytes_ += guest.files.size() * sizeof(GuestFile);
  for (const Process& process : guest.processes) {
    count_process(process, written);
  }
  check_limits(guests_.size() + 1, written);
}

void GuestList::count_process(const Process& process, const Field& written) {
  ++processes_;
  command_bytes_ += bytes_in(process) - sizeof process;
  check_limits(guests_.size(), written);
}

void GuestList::check_limits(size_t guests, const Field& written) const {
  if (guests > kMaxGuests || processes_ > kMaxProcesses || command_bytes_ > kMaxCommandBytes) {
    written.fail(fmt::format("this passes a limit: {} guests, {} processes, or {} of commands and environments",
                             kMaxGuests, kMaxProcesses, format_bytes(kMaxCommandBytes)));
  }
}

std::vector<GuestId> GuestList::named(const std::string& name) const {
  const auto group = groups_.find(name);
  if (const auto guest = ids_.find(boost::to_lower_copy(name)); guest != ids_.end()) {
    if (const Guest& found = guests_[guest->second]; group != groups_.end() && found.group != name) {
      throw InputError(
          fmt::format("'{}' is both a group and a guest of the group '{}'; rename one of the two, such as to '{}-'",
                      name, found.group, found.group));
    }
    return {guest->second};
  }
  if (group != groups_.end()) {
    Budget::spend(group->second.size() * sizeof(GuestId));
    return group->second;
  }
  std::vector<std::string_view> known = keys_of(groups_);
  for (const Guest& guest : guests_) {
    if (!groups_.contains(guest.name)) {
      known.emplace_back(guest.name);
    }
  }
  throw InputError(unknown_name("guest or group", name, known));
}

void GuestList::check_connected(const Topology& topology) const {
  const std::vector<RouterId> components = topology.components();
  const std::vector<std::string>& routers = topology.network().routers;
  const Guest& first = guests_.front();
  const auto stray = std::ranges::find_if(
      guests_, [&](const Guest& guest) { return components[guest.router] != components[first.router]; });
  if (stray != guests_.end()) {
    const Field& written = written_[stray - guests_.begin()];
    written.find("at").value_or(written).fail(
        fmt::format("no route between {} (at {}) and {} (at {}): no links join those routers", first.name,
                    routers[first.router], stray->name, routers[stray->router]));
  }
}

void GuestList::check_hosts(uint32_t hosts) const {
  for (GuestId id = 0; id < guests_.size(); ++id) {
    if (const uint32_t host = guests_[id].host.value_or(0); host >= hosts) {
      written_[id].require("host").fail(fmt::format(
          "{} has `host: {}`, but hosts are numbered from 0 and the run has only {}", guests_[id].name, host, hosts));
    }
  }
}

}  // namespace simclock::scenario
