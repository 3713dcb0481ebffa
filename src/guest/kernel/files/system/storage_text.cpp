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

Disk& disk_of(const Subject& about) { return about.kernel.files().volume().disk(); }

Totals answered(const Subject& about, devices::DiskStatistics::Kind kind) {
  return disk_of(about).statistics.answered(kind, about.kernel.now());
}

Totals in_flight(const Subject& about, devices::DiskStatistics::Kind kind) {
  return disk_of(about).statistics.in_flight(kind, about.kernel.now());
}

}  // namespace

std::string proc_meminfo(const Subject& about) {
  const PageCache& cache = disk_of(about).cache;
  const MemoryShares memory = share_out_memory(about.kernel);
  const uint64_t active = std::min(cache.active_count() * kPage, memory.cached);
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
      {"Dirty", cache.dirty().count() * kPage},
      {"Writeback", in_flight(about, devices::DiskStatistics::kWrite).bytes},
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
    return answered(about, kind).bytes + in_flight(about, kind).bytes;
  };
  const std::pair<const char*, uint64_t> lines[] = {
      {"nr_free_pages", memory.free / kPage},
      {"nr_anon_pages", memory.used / kPage},
      {"nr_file_pages", (memory.cached + memory.in_memory_files) / kPage},
      {"nr_dirty", disk.cache.dirty().count()},
      {"nr_writeback", in_flight(about, devices::DiskStatistics::kWrite).bytes / kPage},
      {"nr_shmem", memory.in_memory_files / kPage},
      {"nr_dirty_threshold", disk.dirty_limit()},
      {"nr_dirty_background_threshold", disk.background_limit()},
      {"pgpgin", submitted(devices::DiskStatistics::kRead) / kKiB},
      {"pgpgout", submitted(devices::DiskStatistics::kWrite) / kKiB},
      {"pswpin", 0},
      {"pswpout", 0},
      {"pgmajfault", disk.major_faults},
  };
  std::string text;
  for (const auto& [name, count] : lines) {
    text += format("%s %lu\n", name, count);
  }
  return text;
}

// See Linux's Documentation/block/stat.rst. No request is merged, and none is a discard.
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

std::string proc_diskstats(const Subject& about) { return " 254       0 vda " + block_stat(about); }

std::string proc_partitions(const Subject& about) {
  return format("major minor  #blocks  name\n\n 254        0 %10lu vda\n", disk_of(about).settings().size / kKiB);
}

}  // namespace simclock::kernel
