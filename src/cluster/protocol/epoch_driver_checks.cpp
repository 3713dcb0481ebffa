// The EpochDriver's part that mistrusts the others: nothing is called saved without its copies, and saving never just
// stops. Each check that fails ends the epoch, since the next one begins from what the hosts really have.

#include <fmt/format.h>

#include "cluster/protocol/epoch_driver.h"

namespace simclock::cluster {

std::optional<std::string> EpochDriver::find_broken_rule(const Ledger& ledger,
                                                         const CheckpointManifest& manifest) const {
  const Electorate& voters = ledger.electorates.back();
  const size_t least = ledger.saved_until > proposal().ledger.saved_until ? 2 : 1;
  const size_t copies = std::max(least, std::min<size_t>(voters.size(), ledger.wanted_copies));
  const size_t racks = spread_of(team_.roster, team_.members, copies).racks;
  std::vector<StoredFile> files = ledger.results();
  files.insert(files.end(), manifest.pieces.begin(), manifest.pieces.end());
  for (const StoredFile& file : files) {
    Hosts holders = team_.receipts.holders_of(file);
    std::erase_if(holders, [&](HostId host) { return !voters.contains(host); });
    const Spread spread = spread_of(team_.roster, holders, copies);
    const auto crowded = crowded_.find(file.name);
    if (spread.hosts < copies || spread.racks < (crowded == crowded_.end() ? racks : crowded->second)) {
      return fmt::format("{} {} with {} of {} copies, in {} of {} racks", file.name, kAboutToBeSaved, spread.hosts,
                         copies, spread.racks, racks);
    }
  }
  return std::nullopt;
}

// A sound epoch commits at least once in each host timeout, and soon saves all that there was at an earlier commit.
void EpochDriver::review_backlog() {
  if (repaired() && logs_.have_secured(backlog_.logs) && rounds_over_ >= backlog_.rounds && !backlog_.has_end) {
    backlog_ = {logs_.written(), rounds_over_ + (round_ && round_->written() ? 1 : 0),
                final_files_.hosts_done() == team_.runners.size()};
  }
}

void EpochDriver::age_backlog(WallTime now, bool caught_up) {
  // The coordinator may have been stopped.
  const Duration gap = std::min<Duration>(now - std::exchange(advanced_at_, now), policy_.host_timeout);
  backlog_.age += started_ && caught_up && replaying_.empty() && now >= copying_until_ ? gap : 0s;
}

bool EpochDriver::has_saving_stalled(Duration patience) const {
  // A host says nothing while it waits for one sync, however much that has to write.
  constexpr uint64_t kFewestBytesInASecond = 1 << 20;
  if (backlog_.age <= patience) {
    return false;
  }
  uint64_t bytes = final_files_.bytes() + (round_ ? round_->cost(advanced_at_).bytes : 0);
  for (const StoredFile& file : settled_history().files()) {
    bytes += file.length;
  }
  for (const auto& [owner, length] : logs_.written()) {
    bytes += length;
  }
  return backlog_.age > patience + std::chrono::seconds(bytes / kFewestBytesInASecond);
}

}  // namespace simclock::cluster
