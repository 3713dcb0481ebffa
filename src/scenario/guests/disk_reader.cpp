#include "scenario/guests/disk_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "scenario/document/budget.h"
#include "scenario/guest_paths.h"
#include "scenario/limits.h"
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

uint64_t parse_cache(std::string_view text) {
  constexpr uint64_t kMostCache = uint64_t{1} << 44;
  const uint64_t size = parse_bytes(text);
  if (size < kLeastSize || size > kMostCache) {
    throw InputError("a page cache must be from 1MiB to 16TiB, such as 256MiB");
  }
  return size;
}

std::pair<Duration, Duration> parse_range_of_times(std::string_view text) {
  const auto [least, most] = split_range(text);
  const std::pair range(parse_duration(least), parse_duration(most));
  if (range.second < range.first) {
    throw InputError(fmt::format("the range {} ends before it starts", text));
  }
  if (range.second > 24h) {
    throw InputError("this may be at most 24 hours");
  }
  return range;
}

DiskStalls read_stalls(const Field& field) {
  if (!field.is_map()) {
    if (field.is_list() || field.text() != "none") {
      field.fail("write a period and a length, such as {every: 1s..5s, for: 20ms}, or none");
    }
    return {};
  }
  field.allow_keys({"every", "for"});
  const auto [least_period, most_period] = field.require("every").as(parse_range_of_times);
  const auto [shortest, longest] = field.require("for").as(parse_range_of_times);
  if (least_period < 1ms) {
    field.require("every").fail("stalls may come at most once in 1ms");
  }
  if (longest * 100 > least_period * 99) {
    field.require("for").fail(
        "`every` counts from the start of one stall to the start of the next, so `for` may be at most 99% of it");
  }
  return longest == 0ns ? DiskStalls{} : DiskStalls{least_period, most_period, shortest, longest};
}

struct DiskPreset {
  Duration latency;
  int64_t iops;
  uint64_t bytes_a_second;
  Duration fsync;
  Duration seek{};
};

// docs/disks.md gives the source of each figure.
void read_like(const Field& field, Disk& disk) {
  const auto preset = field.choice<DiskPreset>({{"nvme", {92us, 840'000, 3'500'000'000, 21us}},
                                                {"ssd", {130us, 94'000, 560'000'000, 200us}},
                                                {"hdd", {80us, 41'708, 174'000'000, 8330us, 11'560us}},
                                                {"cloud", {1ms, 3000, 125 << 20, 1ms}}});
  disk.latency = preset.latency;
  disk.iops = preset.iops;
  disk.bandwidth = {8 * preset.bytes_a_second};
  disk.fsync = preset.fsync;
  disk.seek = preset.seek;
}

constexpr auto kDiskKeys =
    std::to_array<std::string_view>({"at", "device", "like", "fsync", "spread", "bandwidth", "latency", "iops", "seek",
                                     "stalls", "size", "cache", "writeback", "errors", "crash", "failed_sync"});
constexpr size_t kKeysOfPlace = 2;

void read_disk_settings(const Field& field, Disk& disk) {
  if (const auto like = field.find("like")) {
    read_like(*like, disk);
  }
  field.read("seek", disk.seek, parse_delay);
  if (const auto stalls = field.find("stalls")) {
    disk.stalls = read_stalls(*stalls);
  }
  field.read("cache", disk.cache, parse_cache);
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

// Linux's DISK_NAME_LEN has room for no more.
bool is_plain_disk_name(std::string_view name) {
  constexpr size_t kLongest = 31;
  const auto is_plain = [](unsigned char each) { return std::isalnum(each) != 0 || each == '_' || each == '-'; };
  return !name.empty() && name.size() <= kLongest && std::ranges::all_of(name, is_plain);
}

std::string parse_device(std::string_view text) {
  constexpr std::string_view kFolder = "/dev/";
  constexpr auto kTaken = std::to_array<std::string_view>(
      {"sda",   "vda",    "null",   "zero", "full", "random", "urandom", "tty",  "ptmx",     "fd",
       "stdin", "stdout", "stderr", "pts",  "shm",  "mqueue", "console", "kmsg", "simclock", "antithesis"});
  if (!text.starts_with(kFolder) || !is_plain_disk_name(text.substr(kFolder.size()))) {
    throw InputError(fmt::format("'{}' is not a name directly in /dev, such as /dev/sdb or /dev/nvme0n1", text));
  }
  if (std::ranges::count(kTaken, text.substr(kFolder.size())) > 0) {
    throw InputError(fmt::format("a guest has {} already; choose another name, such as /dev/sdb", text));
  }
  return std::string(text.substr(kFolder.size()));
}

NamedDisk read_named_disk(const Field& entry) {
  constexpr uint64_t kLargestDevice = uint64_t{1} << 42;
  constexpr uint64_t kBlock = 4096;
  entry.allow_keys(kDiskKeys);
  if (!is_plain_disk_name(entry.key())) {
    entry.fail("a disk's name has up to 31 letters, digits and any of _-");
  }
  NamedDisk disk{.name = entry.key()};
  read_disk_settings(entry, disk.settings);
  if (const Field place = entry.require_one_of({"at", "device"}); place.key() == "device") {
    disk.is_raw = true;
    disk.device = place.as(parse_device);
    if (disk.settings.size > kLargestDevice) {
      entry.require("size").fail("a raw device holds at most 4TiB");
    }
    disk.settings.size -= disk.settings.size % kBlock;
  }
  return disk;
}

// As Linux names them: vda to vdz, and then vdaa.
std::string virtual_device_name(size_t number) {
  constexpr size_t kLetters = 26;
  const auto letter = [](size_t place) { return std::string(1, static_cast<char>('a' + place)); };
  return "vd" + (number < kLetters ? "" : letter(number / kLetters - 1)) + letter(number % kLetters);
}

void fit_disk_to_vm(const std::optional<Field>& field, bool is_raw, Disk& disk) {
  constexpr uint64_t kLeastOfVm = uint64_t{128} << 20;
  constexpr uint64_t kUsualOfVm = uint64_t{16} << 30;
  constexpr uint64_t kMostOfVm = uint64_t{1} << 40;
  const auto find = [&](const char* key) { return field ? field->find(key) : std::nullopt; };
  if (const auto size = find("size"); !size) {
    disk.size = kUsualOfVm;
  } else if (!is_raw && (disk.size < kLeastOfVm || disk.size > kMostOfVm)) {
    size->fail("a virtual machine needs a disk of at least 128MiB and at most 1TiB");
  }
  if (const auto pages = find("failed_sync"); pages && disk.failed_sync != Disk::FailedSync::kClean) {
    pages->fail("a virtual machine's Linux always leaves the pages of a failed sync clean");
  }
  if (const auto cache = find("cache")) {
    cache->fail(
        "Linux caches in all the memory that is free, so a guest of kind: vm cannot have a `cache`; give it less "
        "`memory`");
  }
}

}  // namespace

void fit_disks_to_vm(const Field& field, Guest& guest) {
  // The kernel's command line lists them, and they lie in one file of the host's.
  constexpr size_t kMostDisksOfVm = 31;
  constexpr uint64_t kMostBytesOfVm = uint64_t{15} << 40;
  fit_disk_to_vm(field.find("disk"), false, guest.disk);
  if (guest.disk.writeback < kWritebackOfVm) {
    field.require("disk").require("writeback").fail(kWritebackOfVmIsFixed);
  }
  uint64_t bytes = guest.disk.size;
  for (size_t index = 0; const Field& entry : field.given_entries_of("disks")) {
    NamedDisk& disk = guest.disks[index++];
    fit_disk_to_vm(entry, disk.is_raw, disk.settings);
    if (const auto writeback = entry.find("writeback")) {
      writeback->fail(kWritebackOfVmIsForAllDisks);
    }
    if (bytes += disk.settings.size; index > kMostDisksOfVm || bytes > kMostBytesOfVm) {
      entry.fail(fmt::format("a guest of kind: vm may have at most {} `disks`, and 15TiB in all", kMostDisksOfVm));
    }
  }
}

void read_disk(const Field& field, Disk& disk) {
  field.allow_keys(std::span(kDiskKeys).subspan(kKeysOfPlace));
  read_disk_settings(field, disk);
}

std::vector<NamedDisk> read_named_disks(const Field& guest) {
  std::vector<NamedDisk> disks;
  const auto is_taken = [&](const std::string& device) {
    return std::ranges::count(disks, device, &NamedDisk::device) > 0;
  };
  for (const Field& entry : guest.given_entries_of("disks")) {
    NamedDisk disk = read_named_disk(entry);
    if (disk.is_raw && is_taken(disk.device)) {
      entry.require("device").fail(fmt::format("two disks are /dev/{}", disk.device));
    }
    if (disks.size() == kMaxDisks) {
      entry.fail(fmt::format("this makes more disks than a guest's limit of {}", kMaxDisks));
    }
    entry.blame([&] { Budget::spend(sizeof disk); });
    disks.push_back(std::move(disk));
  }
  for (size_t number = 1; NamedDisk & disk : disks) {
    while (disk.device.empty()) {
      const std::string name = virtual_device_name(number++);
      disk.device = is_taken(name) ? "" : name;
    }
  }
  return disks;
}

}  // namespace simclock::scenario
