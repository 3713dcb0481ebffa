#include "scenario/guests/guest_reader.h"

#include <fmt/format.h>
#include <linux/limits.h>

#include <array>

#include "scenario/document/budget.h"
#include "scenario/guests/container_reader.h"
#include "scenario/guests/cpu_reader.h"
#include "scenario/guests/disk_reader.h"
#include "scenario/guests/disk_room.h"
#include "scenario/guests/kept_paths.h"
#include "scenario/guests/members.h"
#include "scenario/guests/name_reader.h"
#include "scenario/guests/process_reader.h"
#include "scenario/guests/router_picker.h"
#include "scenario/guests/tree_reader.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

namespace fs = std::filesystem;

constexpr auto kGuestKeys = std::to_array<std::string_view>(
    {"count",      "at",      "access",    "run",    "expect",  "done",    "start",    "stop",    "stop_signal",
     "env",        "files",   "tcp",       "disk",   "cpu",     "clock",   "host",     "user",    "isolate",
     "kind",       "core_at", "memory",    "sysctl", "members", "image",   "mounts",   "groups",  "workdir",
     "entrypoint", "args",    "ready",     "after",  "delay",   "restart", "hostname", "aliases", "names",
     "dns",        "address", "container", "disks",  "keep"});

int64_t count_of(const Field& group) { return group.integer_or("count", 1, 0, kMaxGuests); }

// A group that --set has made, with nothing to run, is a misspelling of one in the file.
void refuse_accidental_group(const Field& group, const Field& guests) {
  if (group.is_from_flag() && !group.find("run") && !group.find("image")) {
    std::vector<std::string_view> known;
    for (const Field& other : guests.entries()) {
      if (!other.is_from_flag()) {
        known.emplace_back(other.key());
      }
    }
    group.fail(unknown_name("group", group.key(), known) + " (a new one needs a 'run')");
  }
}

bool is_inside(const GuestFile& file, const GuestFile& folder) {
  return file.name.starts_with(folder.name) && file.name[folder.name.size()] == '/';
}

// Only the innermost of the entries that hold it counts, since that replaces what the others have there.
void refuse_plain_file_above(const GuestFile& file, std::span<const GuestFile> files, const Bundle& bundle,
                             const Field& entry) {
  const auto outer = std::find_if(files.rbegin(), files.rend(), std::bind_front(is_inside, file));
  if (outer == files.rend()) {
    return;
  }
  fs::path name = outer->name;
  fs::path source = bundle.source_of_bundled(outer->bundled);
  for (const fs::path& step : fs::path(file.name).lexically_relative(outer->name)) {
    if (std::error_code missing; fs::exists(source, missing) && !fs::is_directory(source)) {
      entry.fail(fmt::format("'{}' cannot go into '{}', which is not a folder", file.name, name.string()));
    }
    name /= step;
    source /= step;
  }
}

// A map from names to sources, or a list of sources that keep their own names.
std::vector<GuestFile> read_files(const Field& settings, const Guest& guest, Bundle& bundle) {
  const auto field = settings.find("files");
  if (!field) {
    return {};
  }
  std::vector<GuestFile> files;
  std::map<std::string, Field> entries;
  for (const Field& entry : field->is_map() ? field->entries() : field->items()) {
    const std::string source = entry.text();
    const fs::path given =
        (fs::path(field->is_map() ? entry.expanded_key() : source) / "").lexically_normal().parent_path();
    const fs::path name = field->is_map() ? given : given.filename();
    if (name.empty() || name.is_absolute() || *name.begin() == ".." || name == ".") {
      entry.fail("a file needs a name inside the guest's working folder, such as conf/app.conf");
    }
    if (std::any_of(name.begin(), name.end(), [](const fs::path& step) { return step.native().size() > NAME_MAX; })) {
      entry.fail(fmt::format("a file's name may have at most {} bytes", NAME_MAX));
    }
    if (entries.contains(name.string())) {
      entry.fail(fmt::format("duplicate name: two files would be called '{}'", name.string()));
    }
    files.push_back({name.string(), entry.blame([&] { return bundle.add(source); })});
    const GuestFile added = files.back();
    entries.emplace(added.name, entry);
    // A folder must be in place before what goes into it.
    std::stable_partition(files.begin(), files.end(), [&](const GuestFile& file) { return !is_inside(file, added); });
  }
  for (const GuestFile& file : files) {
    refuse_plain_file_above(file, files, bundle, entries.at(file.name));
    entries.at(file.name).blame([&] { refuse_clash_with_mounts(file, guest, bundle); });
  }
  return files;
}

void read_models(const Field& field, ProfileFiles& profiles, Guest& guest) {
  if (const auto tcp = field.find("tcp")) {
    tcp->allow_keys({"congestion"});
    if (const auto congestion = tcp->find("congestion")) {
      guest.congestion = congestion->choice<Congestion>(
          {{"cubic", Congestion::kCubic}, {"reno", Congestion::kReno}, {"dctcp", Congestion::kDctcp}});
    }
  }
  if (const auto disk = field.find("disk")) {
    read_disk(*disk, guest.disk);
  }
  if (const auto clock = field.find("clock")) {
    clock->allow_keys({"offset", "drift"});
    clock->read("offset", guest.clock.offset, parse_signed_duration);
    clock->read("drift", guest.clock.drift_ppb, parse_drift);
  }
  if (const auto cpu = field.find("cpu")) {
    guest.cpu = read_cpu(*cpu, profiles);
  }
}

void read_hosting(const Field& field, Guest& guest) {
  if (const auto host = field.find("host")) {
    guest.host = host->integer(0, kMaxHosts - 1);
  }
  guest.isolate = field.boolean_or("isolate", false);
  if (const auto kind = field.find("kind")) {
    guest.kind = kind->choice<GuestKind>({{"process", GuestKind::kProcess}, {"vm", GuestKind::kVm}});
  }
  if (const auto core_at = field.find("core_at")) {
    if (guest.kind == GuestKind::kVm) {
      core_at->fail("core files are only for process guests");
    }
    guest.core_at = kStart + core_at->as(parse_duration);
  }
}

Keep read_keep(const Field& settings, const Guest& guest) {
  const auto field = settings.find("keep");
  if (!field) {
    return std::nullopt;
  }
  std::vector<std::string> patterns;
  if (!field->is_list() && (field->text() == "all" || field->text() == "none")) {
    patterns.assign(field->text() == "all" ? 1 : 0, "*");
    return patterns;
  }
  for (const Field& item : field->items()) {
    const std::string pattern = item.text();
    if (!field->is_list() && pattern.find_first_of("*?[./") == std::string::npos) {
      item.fail(fmt::format("expected all, none or a list of patterns; for the file or folder, write [{}]", pattern));
    }
    if (pattern.empty() || pattern.starts_with('/') || ("/" + pattern + "/").find("/../") != std::string::npos) {
      item.fail("a pattern names files inside the guest's working folder, such as \"*.log\" or data/wal");
    }
    for (std::string& each : patterns_in_results(pattern, guest)) {
      item.blame([&] { Budget::spend(sizeof(std::string) + each.size()); });
      patterns.push_back(std::move(each));
    }
  }
  return patterns;
}

// Linux's wall clock cannot be earlier than its uptime, which is 100 s when a run starts, nor be set past 2232.
void check_clock_of_vm(const Field& field, int64_t epoch_seconds, const ClockError& clock) {
  constexpr std::chrono::sys_days kLatest = std::chrono::January / 1 / 2232;
  const auto start = std::chrono::seconds(epoch_seconds) + std::chrono::floor<std::chrono::seconds>(clock.offset);
  if (start < 100s || start >= kLatest.time_since_epoch()) {
    field.require("kind").fail(
        "Linux cannot set its clock to this `epoch` plus `clock.offset`: for a guest of kind: vm, that must be from "
        "1970-01-01T00:01:40Z to the end of 2231");
  }
  if (clock.drift_ppb != 0) {
    field.require("clock").require("drift").fail("a guest of kind: vm cannot have a drifting clock");
  }
}

void read_vm_settings(const Field& field, int64_t epoch_seconds, Guest& guest) {
  constexpr uint64_t kLeastMemory = uint64_t{64} << 20;
  guest.memory_bytes = uint64_t{512} << 20;
  field.read("memory", guest.memory_bytes, parse_bytes);
  if (guest.memory_bytes < kLeastMemory) {
    field.require("memory").fail("a virtual machine needs at least 64MiB");
  }
  fit_disks_to_vm(field, guest);
  for (const Field& setting : field.given_entries_of("sysctl")) {
    if (setting.key().find('/') != std::string::npos || setting.key().find("..") != std::string::npos) {
      setting.fail("write a setting's name with single dots, such as net.ipv4.tcp_sack");
    }
    constexpr uint64_t kBytesOfAnEntry = 128;
    setting.blame([&] { Budget::spend(kBytesOfAnEntry + setting.key().size()); });
    guest.sysctl[setting.key()] = setting.text();
  }
  check_clock_of_vm(field, epoch_seconds, guest.clock);
  if (const auto cpu = field.find("cpu")) {
    check_cpu_of_vm(*cpu, guest.cpu);
  }
}

void read_process_guest_settings(const Field& field, Guest& guest) {
  constexpr uint64_t kLeastMemory = uint64_t{1} << 20;
  constexpr uint64_t kMostMemory = uint64_t{1} << 44;
  if (const auto memory = field.find("memory")) {
    guest.memory_bytes = memory->as(parse_bytes);
    if (guest.memory_bytes < kLeastMemory || guest.memory_bytes > kMostMemory) {
      memory->fail("a guest's memory must be from 1MiB to 16TiB, such as 2GiB; leave the key out for no limit");
    }
  }
  if (const auto misplaced = field.find("sysctl")) {
    misplaced->fail("this key is only for guests of kind: vm");
  }
}

// The router's port towards a guest is a port like any other, but the wire has its own speed and is clean.
void read_access(const Field& field, const LinkPatch& link_defaults, Guest& guest) {
  guest.access = LinkPatch{.queue = link_defaults.queue, .ecn = link_defaults.ecn}.applied_to(guest.access);
  if (const auto access = field.find("access")) {
    guest.access = read_access_patch(*access).applied_to(guest.access);
    if (const auto upload = access->find("upload")) {
      guest.set_upload_bandwidth(upload->as(parse_bandwidth));
    }
  }
}

// All the addresses that are written, before any other is given out.
std::map<std::string, Ipv4Address> read_fixed_addresses(const Field& guests, GuestList& guest_list) {
  std::map<std::string, Ipv4Address> addresses;
  for (const Field& group : guests.entries()) {
    const auto has_address = [](const Field& field) { return field.node().find("address") != nullptr; };
    if (!has_address(group) && std::ranges::none_of(group.entries_of("members"), has_address)) {
      continue;
    }
    const int64_t count = count_of(group);
    const Members members(group, count);
    for (int64_t index = 0; index < count; ++index) {
      const Scope scope(group.scope(), index, count);
      if (const auto address = members.settings_of(index).within(scope).find("address")) {
        guest_list.reserve(addresses[name_of_copy(group, index)] = address->as(parse_address));
      }
    }
  }
  return addresses;
}

}  // namespace

void define_group_counts(const Field& guests, Scope& scope) {
  int64_t total = 0;
  for (const Field& group : guests.entries()) {
    group.allow_keys(kGuestKeys);
    for (const Field& member : group.entries_of("members")) {
      member.allow_keys(kGuestKeys);
    }
    refuse_accidental_group(group, guests);
    const int64_t count = count_of(group);
    total += count;
    if (total > kMaxGuests) {
      group.fail(fmt::format("this makes more guests than the limit of {}", kMaxGuests));
    }
    scope.define(group.key() + ".count", std::to_string(count));
  }
  if (total == 0) {
    guests.fail("there are no guests");
  }
}

void read_guests(const Field& guests, const Topology& topology, const LinkPatch& link_defaults, Bundle& bundle,
                 ProfileFiles& profiles, uint64_t seed, int64_t epoch_seconds, Programs& programs, CueReader& cues,
                 GuestList& guest_list) {
  RouterPicker router_picker(topology);
  const std::map<std::string, Ipv4Address> fixed = read_fixed_addresses(guests, guest_list);
  for (const Field& group : guests.entries()) {
    const int64_t count = count_of(group);
    const std::vector<RouterId> routers = router_picker.place(group, count);
    const Members members(group, count);
    guest_list.add_group(group.key());
    for (int64_t index = 0; index < count; ++index) {
      Guest guest{.name = name_of_copy(group, index), .router = routers[index]};
      guest.address = fixed.contains(guest.name) ? fixed.at(guest.name) : guest_list.next_address();
      Scope scope(group.scope(), index, count);
      scope.define("name", guest.name);
      scope.define("ip", guest.address.text());
      const Field field = members.settings_of(index).within(scope);
      if (members.has_own(index, "at")) {
        guest.router = router_picker.place(field, count)[index];
      }
      read_access(field, link_defaults, guest);
      read_names(field, guest);
      read_container(field, guest);
      guest.disks = read_named_disks(field);
      read_tree(field, bundle, guest);
      guest.files = read_files(field, guest, bundle);
      guest.processes = read_processes(field, guest, programs, Random(seed, "start " + guest.name));
      cues.read_guest(field, guest, programs, Random(seed, "delay " + guest.name));
      read_models(field, profiles, guest);
      read_hosting(field, guest);
      guest.keep = read_keep(field, guest);
      if (guest.kind == GuestKind::kVm) {
        read_vm_settings(field, epoch_seconds, guest);
        require_room_on_further_disks(field, guest, bundle);
      } else {
        read_process_guest_settings(field, guest);
      }
      guest_list.add(std::move(guest), group);
    }
  }
  guest_list.check_aliases();
  cues.order_guests();
}

}  // namespace simclock::scenario
