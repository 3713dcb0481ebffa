#include "cluster/coordinator/history_choice.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/protocol/holdings.h"
#include "scenario/units.h"

namespace simclock::cluster {

std::optional<History> choose_history(const std::map<HostId, Vote>& votes, const RecordGatherer& gatherer) {
  std::map<HostId, Vote> fitting = votes;
  std::erase_if(fitting, [&](const auto& each) {
    return !each.second.accepted || gatherer.conflict_with(each.second.accepted->ledger);
  });
  return newest_history(fitting.empty() ? votes : fitting);
}

std::optional<std::string> find_forgotten_records(const Ledger& ledger, const Summary& summary) {
  if (ledger.outcome || (at_ns(summary.saved_until_ns) <= ledger.shown_until && !summary.ended)) {
    return std::nullopt;
  }
  return fmt::format(
      "records were saved until {}, but the hosts that answer know of them only until {}: they were left out of the "
      "run, or their disks were rolled back",
      summary.ended ? "the end" : scenario::format_duration(Duration(summary.saved_until_ns)),
      scenario::format_duration(ledger.shown_until.time_since_epoch()));
}

std::optional<std::string> find_single_copy(const Ledger& ledger, const std::map<HostId, Inventory>& inventories) {
  const Hosts members = hosts_of(ledger.electorates.back());
  if (members.size() < 2 || !std::ranges::all_of(members, [&](HostId host) { return inventories.contains(host); })) {
    return std::nullopt;
  }
  Holdings holdings;
  for (const auto& [host, inventory] : inventories) {
    holdings.claim(host, inventory);
  }
  for (const StoredFile& log : ledger.logs()) {
    if (const std::vector<HostId> holders = holdings.holders(log); holders.size() == 1) {
      return fmt::format("only {} still has a copy of {}", host_name(holders.front()), log.name);
    }
  }
  return std::nullopt;
}

}  // namespace simclock::cluster
