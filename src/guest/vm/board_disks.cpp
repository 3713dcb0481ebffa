#include "guest/vm/board_disks.h"

#include <algorithm>
#include <utility>

namespace simclock::vm {
namespace {

scenario::Disk settings_of(size_t disk, const scenario::GuestSettings* settings) {
  return settings != nullptr ? settings->disk_numbered(disk) : scenario::Disk{};
}

}  // namespace

BoardDisks::BoardDisks(DiskStore& store, const std::vector<devices::DiskQueue>& queues) : store_(store) {
  for (const devices::DiskQueue& queue : queues) {
    disks_.push_back({queue});
  }
}

void BoardDisks::begin_with(Instant now, const scenario::GuestSettings* settings, devices::DiskFaultWatch* watch) {
  watch_ = watch;
  for (size_t number = 0; number < disks_.size(); ++number) {
    disks_[number].queue.begin_with(now, settings_of(number, settings));
  }
}

void BoardDisks::change(Instant at, const scenario::GuestSettings* settings) {
  for (size_t number = 0; number < disks_.size(); ++number) {
    Disk& disk = disks_[number];
    if (devices::Retiming retiming = disk.queue.change(at, settings_of(number, settings)); retiming.moves_any()) {
      meet(number, devices::DiskFaultWatch::kTransfer);
      disk.statistics.follow(at, retiming);
      store_.faults(number).follow(retiming);
      disk.untold_retimings.push_back(std::move(retiming));
      has_untold_changes_ = true;
    }
  }
}

Instant BoardDisks::retime(size_t disk, Instant given) const {
  for (const devices::Retiming& retiming : disks_.at(disk).untold_retimings) {
    retiming.apply_to(given);
  }
  return given;
}

void BoardDisks::forget_changes() {
  if (std::exchange(has_untold_changes_, false)) {
    for (Disk& disk : disks_) {
      disk.untold_retimings.clear();
    }
  }
}

void BoardDisks::meet(size_t disk, devices::DiskFaultWatch::Use use) {
  if (watch_ != nullptr) {
    watch_->meet(disk, use);
  }
}

BoardDisks::Answer BoardDisks::queue_transfer(Instant now, const simclock_sectors& sectors) {
  using Statistics = devices::DiskStatistics;
  Disk& disk = disks_.at(sectors.disk);
  meet(sectors.disk, devices::DiskFaultWatch::kTransfer);
  const bool is_written = sectors.is_written != 0;
  // A discard takes as long as the write of one sector.
  const uint64_t bytes = (sectors.become_zeros != 0 ? 1 : sectors.count) * DiskFile::kSectorBytes;
  Instant answered = disk.queue.transfer(now, bytes, {{sectors.first, is_written}});
  disk.statistics.add(is_written ? Statistics::kWrite : Statistics::kRead, now, answered, bytes);
  if (sectors.awaits_medium != 0) {
    answered = std::max(answered, queue_flush(now, sectors.disk));
    disk.has_forced_writes = true;
  }
  disk.has_cached_writes |= is_written && sectors.bypass_cache == 0;
  return {disk.queue.fails() ? SIMCLOCK_IO_ERROR : SIMCLOCK_GO, answered, disk.queue.drained_at(),
          disk.queue.settings().seek > 0ns};
}

Instant BoardDisks::queue_flush(Instant now, size_t disk) {
  meet(disk, devices::DiskFaultWatch::kFlush);
  const Instant answered = disks_.at(disk).queue.flush(now);
  disks_[disk].statistics.add(devices::DiskStatistics::kFlush, now, answered, 0);
  return answered;
}

BoardDisks::Answer BoardDisks::transfer(Instant now, const simclock_sectors& sectors) {
  const Answer answer = is_free(sectors) ? Answer{SIMCLOCK_GO, now, now} : queue_transfer(now, sectors);
  if (answer.outcome != SIMCLOCK_GO) {
    return answer;
  }
  if (sectors.become_zeros != 0) {
    DiskFile& file = store_.file();
    const uint64_t end = sectors.first + sectors.count;
    for (auto data = file.first_data(sectors.first, end); data.first < end; data = file.first_data(data.second, end)) {
      store_.faults(sectors.disk).note_write({data.first, data.second - data.first}, now, answer.at);
      file.erase(data.first, data.second);
    }
  } else if (sectors.is_written != 0) {
    store_.faults(sectors.disk).note_write(sectors, now, answer.at);
  }
  return answer;
}

BoardDisks::Answer BoardDisks::flush(Instant now, const simclock_sectors& sectors) {
  Disk& disk = disks_.at(sectors.disk);
  const bool fails = !is_free(sectors) && disk.queue.fails();
  // Linux follows a forced write to a raw disk with a flush, which then finds nothing to do.
  const bool is_needless = disk.has_forced_writes && !disk.has_cached_writes;
  const Instant answered = is_free(sectors) || is_needless ? now : queue_flush(now, sectors.disk);
  disk.has_forced_writes &= is_needless;
  disk.has_cached_writes = false;
  if (!fails) {
    store_.faults(sectors.disk).note_flush(now, answered);
  }
  return {fails ? SIMCLOCK_IO_ERROR : SIMCLOCK_GO, answered, answered};
}

void BoardDisks::add_to(guest::Usage& usage, Instant at) const {
  for (const Disk& disk : disks_) {
    disk.statistics.add_to(usage, at);
  }
}

}  // namespace simclock::vm
