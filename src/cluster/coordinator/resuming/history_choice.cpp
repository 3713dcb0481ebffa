#include "cluster/coordinator/resuming/history_choice.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/protocol/holdings.h"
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

std::optional<std::string> pass_over_broken_history(std::map<HostId, Vote>& votes,
                                                    const std::vector<Contact>& contacts) {
  const Ledger first = newest_history(votes).value_or(History{}).ledger;
  std::map<HostId, Vote> others = votes;
  std::erase_if(others, [&](const auto& each) { return !is_of_other_history(each.second, first); });
  const Instant saved = proven_part_of(newest_history(others).value_or(History{}).ledger).saved_until;
  Holdings holdings;
  for (const HostId host : answering_hosts(contacts)) {
    holdings.claim(host, contacts[host].facts.inventory);
  }
  for (const EpochLogs& epoch : first.logs_by_epoch) {
    std::vector<StoredFile> files;
    for (const StoredFile& log : first.shelf.has_freed(epoch.epoch) ? std::vector<StoredFile>{} : epoch.logs) {
      files.push_back(first.home_of(epoch.epoch, log));
    }
    if (const std::vector<StoredFile> lost = holdings.unclaimed(files); !lost.empty() && epoch.from < saved) {
      votes = std::move(others);
      return lost.front().name;
    }
  }
  return std::nullopt;
}

void cut_back_to_saved(Ledger& ledger) {
  std::vector<EpochLogs>& epochs = ledger.logs_by_epoch;
  const auto unsaved = std::ranges::find_if(epochs, [&](const EpochLogs& each) {
    return each.takes_over_at != kNever && each.takes_over_at >= ledger.saved_until;
  });
  ledger.checkpoint.at = unsaved == epochs.end() ? std::min(ledger.checkpoint.at, ledger.shown_until) : unsaved->from;
  epochs.erase(unsaved, epochs.end());
  ledger.shown_until = ledger.saved_until;
  ledger.outcome.reset();
  ledger.last_commit.reset();  // It was never proposed as it is now, so it proves no commit.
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
