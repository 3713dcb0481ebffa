#include "guest/devices/disk_fault_watch.h"

#include <fmt/format.h>

#include "events/outcome_note.h"

namespace simclock::devices {
namespace {

uint8_t uses_made_worse(const scenario::Disk& before, const scenario::Disk& after) {
  const bool hurts_all = after.errors > before.errors || (after.stalls != before.stalls && after.stalls.longest > 0ns);
  const bool slows_transfers = after.latency > before.latency || after.seek > before.seek || after.iops < before.iops ||
                               after.bandwidth.bits_per_second < before.bandwidth.bits_per_second;
  const bool slows_flushes = after.fsync > before.fsync || after.spread > before.spread;
  return (hurts_all || slows_transfers ? DiskFaultWatch::kTransfer : 0) |
         (hurts_all || slows_flushes ? DiskFaultWatch::kFlush : 0) |
         (after.size < before.size ? DiskFaultWatch::kRoom : 0);
}

}  // namespace

void DiskFaultWatch::follow(const scenario::GuestEvent& event, const scenario::GuestSettings& settings) {
  const bool is_end = event.kind == scenario::GuestEvent::Kind::kUnset;
  // A later event may also mend what an earlier one did.
  for (Fault& fault : unmet_) {
    fault.uses &= uses_made_worse(fault.before, settings.disk_numbered(fault.disk));
  }
  std::erase_if(unmet_, [&](const Fault& fault) { return fault.uses == 0 || (is_end && fault.change == event.value); });
  for (size_t disk = 0; !is_end && disk <= settings.disks.size(); ++disk) {
    const scenario::Disk& before = settings_.disk_numbered(disk);
    if (const uint8_t uses = uses_made_worse(before, settings.disk_numbered(disk)); uses != 0) {
      unmet_.push_back({faults_++, event.value, disk, before, uses});
      note_(fmt::format("{}{}", uses == kRoom ? events::kLessRoomNote : events::kDiskFaultNote,
                        disk == 0 ? "" : settings.disks[disk - 1].name));
    }
  }
  settings_ = settings;
}

void DiskFaultWatch::note_meeting(size_t disk, Use use) {
  std::erase_if(unmet_, [&](const Fault& fault) {
    const bool is_met = fault.disk == disk && (fault.uses & use) != 0;
    if (is_met) {
      note_(fmt::format("{}{}", events::kDiskFaultMetNote, fault.number));
    }
    return is_met;
  });
}

}  // namespace simclock::devices
