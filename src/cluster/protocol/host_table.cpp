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
        "its agent states rack {0}, but the run was told that it is in rack {1}. If it has not moved, start its agent "
        "with `--rack {1}`. If it has, give it rack {0} in the file of `resume --cluster`; while the run goes on "
        "without it, `simclock hosts DIR add ADDRESS --rack {0}` also does",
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

// The host for which the table has the address that has answered. It may have changed since the call.
std::optional<HostId> host_expected(const std::vector<ListedHost>& hosts, const Hello& hello) {
  if (hello.address.host.empty() || hello.address == hosts[hello.called_as].address) {
    return hello.called_as;
  }
  const auto found = std::ranges::find_if(
      hosts, [&](const ListedHost& host) { return host.address == hello.address && !host.is_barred(); });
  return found == hosts.end() ? std::nullopt : std::optional<HostId>(found - hosts.begin());
}

// The one that was not found is most likely where the other was.
void trade_addresses(ListedHost& one, ListedHost& other) {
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
  const std::optional<HostId> expected = host_expected(table.hosts, hello);
  const bool is_misdirected = known ? other.has_value() : expected != hello.called_as;
  ListedHost before = known ? table.hosts[*known] : ListedHost{};
  const uint64_t data_folder = hello.data_folder != 0 ? hello.data_folder : before.data_folder;
  // A copy may stand anywhere.
  if (before.data_folder != 0 && before.data_folder != data_folder) {
    before.named_rack.clear();
  }
  if (auto disagreement = is_misdirected ? std::nullopt : find_disagreement(before, hello)) {
    return {std::move(table), std::move(disagreement)};
  }
  if (known && expected && expected != known && !present.contains(*expected)) {
    trade_addresses(table.hosts[*known], table.hosts[*expected]);
  }
  if (is_misdirected) {
    return {.table = std::move(table), .is_misdirected = true};
  }
  ListedHost& its = table.hosts[hello.called_as];
  its.data_folder = data_folder;
  its.disk = hello.disk;
  its.stated_rack = hello.stated_rack;
  its.named_rack = named_rack_after(before, hello);
  table.has_racks |= !its.rack().empty();

  ensure(std::ranges::count(table.hosts, its.disk, &ListedHost::disk) == 1, "one disk is two hosts");
  ensure(known || its.named_rack == hello.named_rack.name, "a new host has inherited a rack");
  ensure(its.named_rack.empty() || its.named_rack == its.rack(), "a host is in two racks");
  ensure(std::cmp_equal(std::ranges::count_if(table.hosts, &ListedHost::counts), counted),
         "a greeting has changed the size of the majority");
  return {std::move(table)};
}

}  // namespace simclock::cluster
