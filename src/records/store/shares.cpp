#include "records/store/shares.h"

#include <algorithm>
#include <utility>

#include "records/format/damaged_records.h"

namespace simclock::records {
namespace {

void share_out_ports(const RecordsManifest& manifest, size_t guests, Shares& shares) {
  struct Epoch {
    size_t guests = 0;
    int64_t first = 0;
    int64_t end = kNoInterval;
  };
  std::map<uint64_t, Epoch> epochs;
  for (const auto& [id, tape] : manifest.tapes) {
    epochs[id.epoch].guests += tape.guests.size();
    epochs[id.epoch].end = std::min(epochs[id.epoch].end, interval_of(tape.until));
  }
  int64_t taken = 0;
  for (auto& [number, epoch] : epochs) {
    epoch.first = taken;
    taken = epoch.end = epoch.guests == guests ? std::max(taken, epoch.end) : taken;
  }
  for (auto& [id, share] : shares.tapes) {
    share.first_port_interval = epochs[id.epoch].first;
    share.end_port_interval = epochs[id.epoch].end;
  }
}

}  // namespace

Shares share_out(const RecordsManifest& manifest, size_t guests) {
  Shares shares{.covered_until = std::vector<Instant>(guests)};
  std::vector<std::optional<uint64_t>> last_epoch(guests);
  for (const auto& [id, tape] : manifest.tapes) {
    Share& share = shares.tapes[id];
    for (const GuestId guest : tape.guests) {
      require(guest < guests, "a tape has a guest that the run does not");
      require(std::exchange(last_epoch[guest], id.epoch) != id.epoch, "two tapes of one epoch have the same guest");
      Instant& covered = shares.covered_until[guest];
      const bool extends = tape.from <= covered && covered < tape.until;
      share.first_intervals.push_back(extends ? interval_of(covered) : kNoInterval);
      covered = extends ? tape.until : covered;
    }
  }
  share_out_ports(manifest, guests, shares);
  return shares;
}

}  // namespace simclock::records
