#include "cluster/coordinator/history_choice.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/protocol/lineage.h"
#include "scenario/units.h"

namespace simclock::cluster {

std::optional<History> choose_history(const std::map<HostId, Vote>& votes, const RecordGatherer& gatherer) {
  std::map<HostId, Vote> fitting = votes;
  std::erase_if(fitting, [&](const auto& each) {
    return !each.second.accepted || gatherer.conflict_with(each.second.accepted->ledger);
  });
  return newest_history(fitting.empty() ? votes : fitting);
}

Ledger choose_saved_ledger(const std::map<HostId, Vote>& votes, const RecordGatherer& gatherer,
                           const Summary& summary) {
  Ledger ledger = choose_history(votes, gatherer).value_or(History{}).ledger;
  for (auto older = votes; was_never_committed(ledger, votes);) {
    std::erase_if(older, [&](const auto& each) {
      return !each.second.accepted || each.second.accepted->ledger.version >= ledger.version;
    });
    Ledger before = choose_history(older, gatherer).value_or(History{}).ledger;
    // The folder may know that it was committed after all, and that the other disks were rolled back.
    if (have_parted(before, ledger) || gatherer.conflict_with(before) || find_forgotten_records(before, summary)) {
      break;
    }
    ledger = std::move(before);
  }
  return ledger;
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

}  // namespace simclock::cluster
