#include "cluster/protocol/host_list.h"

#include <fmt/format.h>

#include "base/error.h"
#include "cluster/protocol/vote.h"

namespace simclock::cluster {

std::vector<scenario::HostAddress> HostList::addresses() const {
  std::vector<scenario::HostAddress> all;
  for (const ListedHost& host : hosts) {
    all.push_back(host.is_drained ? scenario::HostAddress{} : host.address);
  }
  return all;
}

bool add_addresses(std::vector<scenario::HostAddress>& all, const std::vector<scenario::HostAddress>& more) {
  const size_t before = all.size();
  for (const scenario::HostAddress& address : more) {
    if (!address.host.empty() && std::ranges::find(all, address) == all.end()) {
      all.push_back(address);
    }
  }
  return all.size() > before;
}

std::optional<HostId> host_on_machine(const std::vector<ListedHost>& hosts, uint64_t machine_id, uint64_t disk) {
  std::map<std::pair<bool, bool>, Hosts> by_likeness;
  for (HostId host = 0; host < hosts.size(); ++host) {
    if (const ListedHost& its = hosts[host]; its.machine_id == machine_id) {
      by_likeness[{its.disk == disk, !its.is_drained}].insert(host);
    }
  }
  if (by_likeness.empty()) {
    return std::nullopt;
  }
  const Hosts& likeliest = by_likeness.rbegin()->second;
  return likeliest.size() == 1 ? std::optional(*likeliest.begin()) : std::nullopt;
}

HostList in_local_racks(HostList list, uint32_t racks) {
  for (size_t host = 0; racks > 0 && host < list.hosts.size(); ++host) {
    list.hosts[host].rack = std::to_string(host * racks / list.hosts.size());
  }
  return list;
}

std::string describe_only_rack(const std::string& rack) {
  return fmt::format("all hosts are in rack {}, so all copies may be lost together", rack);
}

std::vector<std::string> find_weak_spots(const HostList& list, uint32_t copies) {
  constexpr const char* kOutcome = "nothing saved would be lost, but the run would wait for them";
  const size_t hosts = list.hosts.size();
  if (copies > std::max<size_t>(hosts, 2)) {
    throw InputError(fmt::format("{0} copies need at least {0} hosts, and the run has {1}", copies, hosts));
  }
  std::vector<std::string> lines;
  if (copies > 2 && hosts < 2 * copies - 1) {
    lines.push_back(fmt::format("it takes {} hosts to keep a majority without any two: {}", 2 * copies - 1, kOutcome));
  }
  Electorate all;
  std::map<std::string, Hosts> racks;
  for (HostId host = 0; host < hosts; ++host) {
    all[host] = kAnyDisk;
    racks[list.hosts[host].rack].insert(host);
  }
  racks.erase("");
  for (const auto& [rack, its] : racks) {
    Electorate others = all;
    std::ranges::for_each(its, [&](HostId host) { others.erase(host); });
    if (others.empty()) {
      lines.push_back(describe_only_rack(rack));
    } else if (!has_quorum({all}, others)) {
      lines.push_back(fmt::format("there is no majority without the hosts of rack {}: {}", rack, kOutcome));
    }
  }
  return lines;
}

}  // namespace simclock::cluster
