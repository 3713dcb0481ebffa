#include "guest/kernel/files/system/storage_text.h"

#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/system/text.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/memory/guest_memory.h"

namespace simclock::kernel {
namespace {

using Totals = devices::DiskStatistics::Totals;

constexpr uint64_t kPage = Pages::kBytesEach;
constexpr uint64_t kSector = 512;
constexpr uint64_t kKiB = 1024;

Drive& drive_of(const Subject& about) { return about.kernel.files().volume().drive(about.disk); }

Disk& disk_of(const Subject& about) { return drive_of(about).disk(); }

std::vector<Subject> each_disk(Subject about) {
  std::vector<Subject> all;
  for (about.disk = 0; about.disk < about.kernel.spec().disk_count(); ++about.disk) {
    all.push_back(about);
  }
  return all;
}

Totals answered(const Subject& about, devices::DiskStatistics::Kind kind) {
  return disk_of(about).statistics.answered(kind, about.kernel.now());
}

Totals in_flight(const Subject& about, devices::DiskStatistics::Kind kind) {
  return disk_of(about).statistics.in_flight(kind, about.kernel.now());
}

uint64_t bytes_on_all_disks(const Subject& about, decltype(answered)* which, devices::DiskStatistics::Kind kind) {
  uint64_t bytes = 0;
  for (const Subject& disk : each_disk(about)) {
    bytes += which(disk, kind).bytes;
  }
  return bytes;
}

}  // namespace

std::string proc_meminfo(const Subject& about) {
  const FileMemory::Totals cache = disk_of(about).memory.totals();
  const MemoryShares memory = share_out_memory(about.kernel);
  const uint64_t active = std::min(cache.active * kPage, memory.cached);
  const std::pair<const char*, uint64_t> lines[] = {
      {"MemTotal", memory.total},
      {"MemFree", memory.free},
      {"MemAvailable", memory.free + memory.cached},
      {"Buffers", 0},
      {"Cached", memory.cached + memory.in_memory_files},
      {"SwapCached", 0},
      {"Active", memory.used + memory.in_memory_files + active},
      {"Inactive", memory.cached - active},
      {"Active(anon)", memory.used + memory.in_memory_files},
      {"Inactive(anon)", 0},
      {"Active(file)", active},
      {"Inactive(file)", memory.cached - active},
      {"SwapTotal", 0},
      {"SwapFree", 0},
      {"Dirty", cache.dirty * kPage},
      {"Writeback", bytes_on_all_disks(about, in_flight, devices::DiskStatistics::kWrite)},
      {"AnonPages", memory.used},
      {"Shmem", memory.in_memory_files},
      {"Slab", 0},
      {"SReclaimable", 0},
      {"CommitLimit", memory.total / 2},
  };
  std::string text;
  for (const auto& [name, bytes] : lines) {
    text += size_line(name, bytes);
  }
  return text + "HugePages_Total:       0\nHugePages_Free:        0\n" + size_line("Hugepagesize", 2 << 20);
}

std::string proc_vmstat(const Subject& about) {
  const Disk& disk = disk_of(about);
  const MemoryShares memory = share_out_memory(about.kernel);
  const auto submitted = [&](devices::DiskStatistics::Kind kind) {
    return bytes_on_all_disks(about, answered, kind) + bytes_on_all_disks(about, in_flight, kind);
  };
  const std::pair<const char*, uint64_t> lines[] = {
      {"nr_free_pages", memory.free / kPage},
      {"nr_anon_pages", memory.used / kPage},
      {"nr_file_pages", (memory.cached + memory.in_memory_files) / kPage},
      {"nr_dirty", disk.memory.totals().dirty},
      {"nr_writeback", bytes_on_all_disks(about, in_flight, devices::DiskStatistics::kWrite) / kPage},
      {"nr_shmem", memory.in_memory_files / kPage},
      {"nr_dirty_threshold", disk.dirty_limit()},
      {"nr_dirty_background_threshold", disk.background_limit()},
      {"pgpgin", submitted(devices::DiskStatistics::kRead) / kKiB},
      {"pgpgout", submitted(devices::DiskStatistics::kWrite) / kKiB},
      {"pswpin", 0},
      {"pswpout", 0},
      {"pgmajfault", disk.memory.major_faults},
  };
  std::string text;
  for (const auto& [name, count] : lines) {
    text += format("%s %lu\n", name, count);
  }
  return text;
}

// See Linux's Documentation/block/stat.rst. Requests that merge count apart, and a discard counts as a write.
std::string block_stat(const Subject& about) {
  std::string text;
  uint64_t under_way = 0;
  Duration waited{};
  for (const devices::DiskStatistics::Kind kind : {devices::DiskStatistics::kRead, devices::DiskStatistics::kWrite}) {
    const Totals done = answered(about, kind);
    text += format("%lu 0 %lu %ld ", done.requests, done.bytes / kSector, done.time / 1ms);
    under_way += in_flight(about, kind).requests;
    waited += done.time;
  }
  const Totals flushes = answered(about, devices::DiskStatistics::kFlush);
  return text + format("%lu %ld %ld 0 0 0 0 %lu %ld\n", under_way,
                       disk_of(about).statistics.busy(about.kernel.now()) / 1ms, (waited + flushes.time) / 1ms,
                       flushes.requests, flushes.time / 1ms);
}

std::string block_size(const Subject& about) { return format("%lu\n", disk_of(about).settings().size / kSector); }

std::string block_name(const Subject& about) { return about.kernel.files().volume().drive(about.disk).device_name(); }

std::string block_rotational(const Subject& about) { return drive_of(about).is_rotational() ? "1\n" : "0\n"; }

std::string block_event(const Subject& about) {
  const MountFacts facts = facts_of(mount_of_disk(about.disk));
  return format("MAJOR=%u\nMINOR=%u\nDEVNAME=%s\nDEVTYPE=disk\n", facts.major, facts.minor, block_name(about).c_str());
}

std::string device_number_text(size_t disk) {
  const MountFacts facts = facts_of(mount_of_disk(disk));
  return format("%u:%u", facts.major, facts.minor);
}

std::string proc_diskstats(const Subject& about) {
  std::string text;
  for (const Subject& disk : each_disk(about)) {
    const MountFacts facts = facts_of(mount_of_disk(disk.disk));
    text += format("%4u %7u %s ", facts.major, facts.minor, block_name(disk).c_str()) + block_stat(disk);
  }
  return text;
}

std::string proc_partitions(const Subject& about) {
  std::string text = "major minor  #blocks  name\n\n";
  for (const Subject& disk : each_disk(about)) {
    const MountFacts facts = facts_of(mount_of_disk(disk.disk));
    text += format("%4u  %7u %10lu %s\n", facts.major, facts.minor, disk_of(disk).settings().size / kKiB,
                   block_name(disk).c_str());
  }
  return text;
}

}  // namespace simclock::kernel
