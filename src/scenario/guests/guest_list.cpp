#include "scenario/guests/guest_list.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "scenario/document/budget.h"
#include "scenario/guests/name_reader.h"
#include "scenario/guests/process_reader.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::scenario {

Ipv4Address GuestList::next_address() {
  while (reserved_.contains(next_address_) || by_address_.contains(next_address_)) {
    ++next_address_;
  }
  return {next_address_};
}

void GuestList::take_address(Ipv4Address address, GuestId id, const Field& written) {
  if (const auto [other, fresh] = by_address_.emplace(address.value, id); !fresh) {
    written.fail(fmt::format("duplicate address: '{}' already has {}", guests_[other->second].name, address.text()));
  }
}

void GuestList::add_address(GuestId id, Ipv4Address address, const Field& written) {
  if (const auto owner = by_address_.find(address.value); owner == by_address_.end() || owner->second != id) {
    take_address(address, id, written);
    guests_[id].later_addresses.push_back(address);
  }
}

void GuestList::check_aliases() const {
  std::set<std::string> aliases;
  for (GuestId id = 0; id < guests_.size(); ++id) {
    for (const std::string& alias : guests_[id].aliases) {
      if (const auto other = ids_.find(boost::to_lower_copy(alias)); other != ids_.end()) {
        written_[id].fail(
            fmt::format("{} cannot also be called '{}', which is another guest's name", guests_[id].name, alias));
      }
      aliases.insert(boost::to_lower_copy(alias));
    }
  }
  for (GuestId id = 0; id < guests_.size(); ++id) {
    for (const ScopedNames names = guests_[id].scoped_names(); const auto& [name, meaning] : names.links) {
      const auto group = groups_.find(meaning);
      if (const std::string folded = boost::to_lower_copy(meaning);
          !ids_.contains(folded) && !aliases.contains(folded) && (group == groups_.end() || !group->second.empty())) {
        written_[id].fail(fmt::format("the link '{}' leads to '{}', which is no guest's name or alias", name, meaning));
      }
    }
  }
}

void GuestList::add(Guest guest, const Field& written) {
  const std::string lower_case = check_host_name(guest.name, written);
  count_size(guest, written);
  const auto id = static_cast<GuestId>(guests_.size());
  if (const auto [other, fresh] = ids_.emplace(lower_case, id); !fresh) {
    written.fail(fmt::format("duplicate name: '{}' already makes a guest called '{}'", written_[other->second].key(),
                             guests_[other->second].name));
  }
  take_address(guest.address, id, written);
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

std::vector<std::string> GuestList::names_for(const std::vector<GuestId>& guests) const {
  std::map<std::string_view, size_t> counts;
  for (const GuestId guest : guests) {
    ++counts[guests_[guest].group];
  }
  std::vector<std::string> names;
  for (const GuestId id : guests) {
    const Guest& guest = guests_[id];
    const std::vector<GuestId>& group = groups_.at(guest.group);
    if (counts[guest.group] < group.size() || ids_.contains(boost::to_lower_copy(guest.group))) {
      // A guest's name may be written in any case, and that of a group which it shares may not.
      const bool is_shared = guest.name != guest.group && groups_.contains(guest.name);
      names.push_back(is_shared ? boost::to_upper_copy(guest.name) : guest.name);
    } else if (id == group.front()) {
      names.push_back(guest.group);
    }
  }
  return names;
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
