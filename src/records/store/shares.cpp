#include "records/store/shares.h"

#include <algorithm>
#include <utility>

#include "records/format/damaged_records.h"

namespace simclock::records {
namespace {

// A checkpoint holds what the ports had carried since their last samples. So one epoch's samples join another's only at
// the checkpoint from which the later began, however much further the earlier one went.
void share_out_ports(const RecordsManifest& manifest, size_t guests, Shares& shares) {
  struct Epoch {
    size_t guests = 0;
    int64_t first = 0;
    int64_t end = kNoInterval;
  };
  std::map<uint64_t, Epoch> epochs;
  for (const auto& [id, tape] : manifest.tapes) {
    Epoch& epoch = epochs[id.epoch];
    // The tape of a worker that survived the epoch before may begin ahead of the checkpoint.
    epoch = {epoch.guests + tape.guests.size(), std::max(epoch.first, interval_of(tape.from)),
             std::min({epoch.end, interval_of(tape.until), shares.tapes.at(id).end_interval})};
  }
  std::erase_if(epochs, [&](const auto& each) { return each.second.guests != guests; });
  for (int64_t end = kNoInterval; end > 0;) {
    // Of those that begin before `end`, the latest that comes closest to it.
    const auto reach = [&](const auto& each) {
      return std::pair(each.second.first < end ? std::min(each.second.end, end) : 0, each.first);
    };
    const auto best = std::ranges::max_element(epochs, {}, reach);
    if (best == epochs.end() || reach(*best).first == 0) {
      return;
    }
    for (auto& [id, share] : shares.tapes) {
      if (id.epoch == best->first) {
        share.first_port_interval = best->second.first;
        share.end_port_interval = reach(*best).first;
      }
    }
    end = best->second.first;
  }
}

}  // namespace

Shares share_out(const RecordsManifest& manifest, size_t guests) {
  Shares shares{.covered_until = std::vector<Instant>(guests)};
  std::vector<std::optional<uint64_t>> last_epoch(guests);
  for (const auto& [id, tape] : manifest.tapes) {
    Share& share = shares.tapes[id];
    // Until more is shown than it had, a tape that was abandoned still has the only fates of some packets.
    if (const Instant abandoned_from = manifest.abandoned_from(id.epoch); abandoned_from < manifest.saved_until) {
      share.end_interval = interval_of(abandoned_from);
    }
    const Instant until = std::min(tape.until, start_of(share.end_interval));
    for (const GuestId guest : tape.guests) {
      require(guest < guests, "a tape has a guest that the run does not");
      require(std::exchange(last_epoch[guest], id.epoch) != id.epoch, "two tapes of one epoch have the same guest");
      Instant& covered = shares.covered_until[guest];
      const bool extends = std::max(tape.from, tape.abridged_until) <= covered && covered < until;
      share.first_intervals.push_back(extends ? interval_of(covered) : kNoInterval);
      covered = extends ? until : covered;
    }
  }
  share_out_ports(manifest, guests, shares);
  return shares;
}

}  // namespace simclock::records
