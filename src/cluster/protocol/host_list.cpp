#include "cluster/protocol/host_list.h"

#include <fmt/format.h>

#include "base/error.h"
#include "cluster/protocol/vote.h"
#include "scenario/rack_name.h"

namespace simclock::cluster {

std::vector<scenario::HostAddress> HostList::addresses() const {
  std::vector<scenario::HostAddress> all;
  for (const ListedHost& host : hosts) {
    all.push_back(host.is_barred() ? scenario::HostAddress{} : host.address);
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

HostList in_local_racks(HostList list, uint32_t racks) {
  for (size_t host = 0; racks > 0 && host < list.hosts.size(); ++host) {
    list.hosts[host].named_rack = std::to_string(host * racks / list.hosts.size());
    list.has_racks = true;
  }
  return list;
}

std::string describe_only_rack(const std::string& rack) {
  return fmt::format("all hosts are in rack {}, so all copies may be lost together", rack);
}

std::string describe_unsure_rack(HostId host, const scenario::HostAddress& address) {
  return fmt::format(
      "{0} ({1}) has no sure rack, so it counts as no second rack. Start its agent with `--rack NAME`, or give "
      "`simclock hosts DIR add {1} --rack NAME`",
      host_name(host), address.text());
}

std::string describe_unheeded_rack(const scenario::HostAddress& address, const std::string& in_file,
                                   const std::string& in_run) {
  if (in_run.empty()) {
    return fmt::format(
        "the cluster file puts {0} in rack {1}, but it may be older than the disk there, which has no sure rack. "
        "`simclock hosts DIR add {0} --rack {1}` or `resume --cluster` names it",
        address.text(), in_file);
  }
  return fmt::format(
      "the cluster file puts {0} in rack {1}, but the host that answers there is in rack {2}, and stays so. Correct "
      "the file, or start the agent with `--rack {1}` if the host has moved",
      address.text(), in_file, in_run);
}

std::string describe_new_rack(const scenario::HostAddress& address, const std::string& before, const std::string& now) {
  return fmt::format("the host that is now at {} was in rack {}, and the cluster file has put it in rack {}",
                     address.text(), before, now);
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
    racks[scenario::looks_of_rack(list.hosts[host].rack())].insert(host);
    if (list.has_racks && list.hosts[host].rack().empty()) {
      lines.push_back(describe_unsure_rack(host, list.hosts[host].address));
    }
  }
  racks.erase("");
  for (const auto& [looks, its] : racks) {
    const std::string& rack = list.hosts[*its.begin()].rack();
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
