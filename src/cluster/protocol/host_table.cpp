#include "cluster/protocol/host_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace simclock::cluster {
namespace {

// What the user has said of the disk, once `hello` is heeded. A rack that the agent states too is beyond doubt.
std::string named_rack_after(const ListedHost& before, const Hello& hello) {
  const NamedRack& named = hello.named_rack;
  const bool replaces = before.named_rack.empty() || named.is_after_move || named.name == hello.stated_rack;
  return replaces && !named.name.empty() ? named.name : before.named_rack;
}

std::optional<std::string> find_disagreement(const ListedHost& before, const Hello& hello) {
  const std::string& given = hello.named_rack.name;
  const std::string& stated = hello.stated_rack;
  const std::string named = named_rack_after(before, hello);
  if (!stated.empty() && !given.empty() && stated != given) {
    return fmt::format("it is not in that rack, {}: its agent states rack {}", given, stated);
  }
  if (!stated.empty() && !named.empty() && stated != named) {
    return fmt::format(
        "its agent states rack {0}, but the run was told that it is in rack {1}. If it has moved, say so with "
        "`simclock hosts DIR add ADDRESS --rack {0}`, or in the file of `resume --cluster`",
        stated, named);
  }
  if (!given.empty() && given != named) {
    return fmt::format(
        "it is not in that rack, {1}: the run was told that its disk is in rack {0}. If it has moved, start its "
        "agent with `--rack {1}`",
        named, given);
  }
  return std::nullopt;
}

// The addresses stay, since the links that call them do.
void trade_numbers(ListedHost& one, ListedHost& other) {
  std::swap(one, other);
  std::swap(one.address, other.address);
  std::swap(one.was_added, other.was_added);
}

}  // namespace

std::optional<HostId> host_with_disk(const std::vector<ListedHost>& hosts, uint64_t disk) {
  const auto found = std::ranges::find(hosts, std::optional(disk), &ListedHost::disk);
  return found == hosts.end() ? std::nullopt : std::optional<HostId>(found - hosts.begin());
}

Greeted greet(HostList table, const Hello& hello, const Hosts& present) {
  ensure(hello.called_as < table.hosts.size(), "a host was called that is not listed");
  ensure(hello.disk != kAnyDisk, "a disk has no id");
  const size_t counted = std::ranges::count_if(table.hosts, &ListedHost::counts);
  const std::optional<HostId> known = host_with_disk(table.hosts, hello.disk);
  const std::optional<HostId> other = known == hello.called_as ? std::nullopt : known;
  if (other && (present.contains(*other) || hello.is_copy || table.hosts[*other].is_barred())) {
    return {std::move(table),
            fmt::format("its agent is {} of this run, or has a copy of that host's data folder, which you can empty",
                        host_name(*other))};
  }
  const ListedHost before = known ? table.hosts[*known] : ListedHost{};
  if (auto disagreement = find_disagreement(before, hello)) {
    return {std::move(table), std::move(disagreement)};
  }
  ListedHost& its = table.hosts[hello.called_as];
  if (other) {
    trade_numbers(its, table.hosts[*other]);
  }
  its.disk = hello.disk;
  its.stated_rack = hello.stated_rack;
  its.named_rack = named_rack_after(before, hello);
  table.has_racks |= !its.rack().empty();

  ensure(std::ranges::count(table.hosts, its.disk, &ListedHost::disk) == 1, "one disk is two hosts");
  ensure(known || its.named_rack == hello.named_rack.name, "a new host has inherited a rack");
  ensure(its.named_rack.empty() || its.named_rack == its.rack(), "a host is in two racks");
  ensure(std::cmp_equal(std::ranges::count_if(table.hosts, &ListedHost::counts), counted),
         "a greeting has changed the size of the majority");
  return {std::move(table), std::nullopt, other};
}

}  // namespace simclock::cluster
