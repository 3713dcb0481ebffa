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
  Ledger newest = choose_history(votes, gatherer).value_or(History{}).ledger;
  // The folder may know that more was committed than these hosts can prove.
  for (const Ledger& ledger : {saved_part_of(newest, votes), proven_part_of(newest)}) {
    if (!have_parted(ledger, newest) && !gatherer.conflict_with(ledger) && !find_forgotten_records(ledger, summary)) {
      return ledger;
    }
  }
  return newest;
}

std::optional<std::string> find_forgotten_records(const Ledger& ledger, const Summary& summary) {
  if (ledger.outcome || (at_ns(summary.saved_until_ns) <= ledger.shown_until && !summary.ended)) {
    return std::nullopt;
  }
  return fmt::format(
      "{}{}, but the hosts that answer know of them only until {}: they were left out of the "
      "run, or their disks were rolled back",
      kRecordsWereSavedUntil, summary.ended ? "the end" : scenario::format_duration(Duration(summary.saved_until_ns)),
      scenario::format_duration(ledger.shown_until.time_since_epoch()));
}

}  // namespace simclock::cluster
