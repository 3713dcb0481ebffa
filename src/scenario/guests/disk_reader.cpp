#include "scenario/guests/disk_reader.h"

#include "scenario/units.h"

namespace simclock::scenario {
namespace {

constexpr int64_t kMostIops = 1'000'000'000;
constexpr uint64_t kLeastSize = uint64_t{1} << 20;

Duration parse_delay(std::string_view text) {
  const Duration delay = parse_duration(text);
  if (delay > 1h) {
    throw InputError("a disk may take at most 1 hour to answer");
  }
  return delay;
}

uint64_t parse_size(std::string_view text) {
  const uint64_t size = parse_bytes(text);
  if (size < kLeastSize) {
    throw InputError("a disk holds at least 1MiB; write a number and a unit, such as 20GB");
  }
  return size;
}

}  // namespace

void read_disk(const Field& field, Disk& disk) {
  field.allow_keys(
      {"fsync", "spread", "bandwidth", "latency", "iops", "size", "writeback", "errors", "crash", "failed_sync"});
  field.read("fsync", disk.fsync, parse_delay);
  field.read("spread", disk.spread, parse_probability);
  field.read("bandwidth", disk.bandwidth, parse_bandwidth);
  field.read("latency", disk.latency, parse_delay);
  disk.iops = field.integer_or("iops", disk.iops, 1, kMostIops);
  field.read("errors", disk.errors, parse_probability);
  field.read("size", disk.size, parse_size);
  field.read("writeback", disk.writeback, parse_duration);
  if (const auto crash = field.find("crash")) {
    disk.crash = crash->choice<Disk::Crash>({{"ext4", Disk::Crash::kExt4}, {"torn", Disk::Crash::kTorn}});
  }
  if (const auto pages = field.find("failed_sync")) {
    disk.failed_sync =
        pages->choice<Disk::FailedSync>({{"dirty", Disk::FailedSync::kDirty}, {"clean", Disk::FailedSync::kClean}});
  }
}

}  // namespace simclock::scenario
