#include "scenario/events/settings_change.h"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/guests/cpu_reader.h"
#include "scenario/guests/disk_reader.h"
#include "scenario/guests/name_reader.h"
#include "scenario/network/link_patch.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

// Only events of one cue come in an order that is known.
Duration furthest_clock_offset(const Scenario& scenario, const Guest& guest, CueId cue) {
  const auto last_step = std::find_if(guest.events.rbegin(), guest.events.rend(), [&](const GuestEvent& event) {
    return event.kind == GuestEvent::Kind::kSet && event.cued.cue == cue &&
           scenario.changes[event.value].sets("clock.offset");
  });
  return last_step == guest.events.rend() ? guest.clock.offset : scenario.changes[last_step->value].values.clock.offset;
}

void add_key(std::string key, std::string_view value, SettingsChange& change) {
  change.text += fmt::format("{}{}={}", change.text.empty() ? "" : ", ", key, value);
  change.keys.push_back(std::move(key));
}

void read_change_of_disk(const Field& field, Disk& disk) {
  read_disk(field, disk);
  for (const char* key : {"crash", "failed_sync", "cache"}) {
    if (const auto fixed = field.find(key)) {
      fixed->fail("this cannot change during a run; write it in the guest's own 'disk' or 'disks'");
    }
  }
}

void add_keys(const Field& part, const std::string& prefix, SettingsChange& change) {
  for (const Field& setting : part.entries()) {
    if (!part.find(setting.key())) {
      continue;
    }
    if (prefix == "disks.") {
      add_keys(setting, prefix + setting.key() + ".", change);
    } else if (setting.is_map()) {
      add_key(prefix + setting.key(),
              fmt::format("{} every {}", setting.require("for").text(), setting.require("every").text()), change);
    } else {
      add_key(prefix + setting.key(), setting.text(), change);
    }
    if (setting.key() == "like" && prefix != "disks.") {
      for (const char* key : kKeysOfLike) {
        change.keys.push_back(prefix + key);
      }
    }
  }
}

void admit_change_of_disks(const SettingsChange& change, const Guest& guest) {
  for (const NamedDisk& changed : change.values.disks) {
    const auto disk = std::ranges::find(guest.disks, changed.name, &NamedDisk::name);
    if (disk == guest.disks.end()) {
      std::vector<std::string_view> known;
      std::ranges::transform(guest.disks, std::back_inserter(known), &NamedDisk::name);
      throw InputError(fmt::format("{}: {}", guest.name, unknown_name("disk", changed.name, known)));
    }
    if ((disk->is_raw || guest.kind == GuestKind::kVm) && change.sets("disks." + disk->name + ".size")) {
      throw InputError(fmt::format("the size of {}'s disk '{}' cannot change, since it is {}", guest.name, disk->name,
                                   disk->is_raw ? "a raw device" : "a VM's"));
    }
    if (guest.kind == GuestKind::kVm && change.sets("disks." + disk->name + ".writeback")) {
      throw InputError(fmt::format("{}: {}", guest.name, kWritebackOfVmIsForAllDisks));
    }
  }
}

}  // namespace

SettingsChange read_settings_change(const Field& set, bool is_temporary) {
  set.allow_keys({"disk", "disks", "access", "clock", "cpu", "dns"});
  SettingsChange change;
  GuestSettings& values = change.values;
  if (const auto disk = set.find("disk")) {
    read_change_of_disk(*disk, values.disk);
  }
  for (const Field& disk : set.entries_of("disks")) {
    values.disks.push_back({.name = disk.key()});
    read_change_of_disk(disk, values.disks.back().settings);
  }
  if (const auto access = set.find("access")) {
    values.downlink = values.uplink = read_access_patch(*access, {"down"}).applied_to({});
    access->read("upload", values.uplink.bandwidth, parse_bandwidth);
  }
  if (const auto clock = set.find("clock")) {
    clock->allow_keys({"offset", "drift"});
    clock->read("offset", values.clock.offset, parse_signed_duration);
    clock->read("drift", values.clock.drift_ppb, parse_drift);
    if (const auto offset = clock->find("offset"); offset && is_temporary) {
      offset->fail("a clock never goes back, so a step cannot have a 'for'");
    }
  }
  if (const auto cpu = set.find("cpu")) {
    cpu->allow_keys({"speed", "quota"});
    cpu->read("quota", values.quota_thousandths, parse_quota);
    cpu->read("speed", values.speed_thousandths, parse_speed);
  }
  if (const auto dns = set.find("dns")) {
    read_name_service(*dns, values.dns);
  }
  for (const Field& part : set.entries()) {
    add_keys(part, part.key() + ".", change);
  }
  if (change.keys.empty()) {
    set.fail("it changes nothing; write settings such as {disk: {errors: 100%}}");
  }
  if (change.sets("access.bandwidth") || change.sets("access.upload")) {
    change.keys.emplace_back(SettingsChange::kQueuedToo);
  }
  if (change.sets("access.bandwidth")) {
    change.keys.emplace_back(SettingsChange::kSparesUpload);
  }
  return change;
}

void admit_change(const GuestEvent& event, const Scenario& scenario, Guest& guest, bool is_left_to_chance) {
  const SettingsChange& change = scenario.changes[event.value];
  for (const char* key : {"disk.size", "clock.drift", "cpu.speed"}) {
    if (guest.kind == GuestKind::kVm && change.sets(key)) {
      throw InputError(fmt::format("{} is of kind: vm, so its {} cannot change", guest.name, key));
    }
  }
  admit_change_of_disks(change, guest);
  const GuestSettings& values = change.values;
  if (guest.kind == GuestKind::kVm && change.sets("disk.writeback") && values.disk.writeback < kWritebackOfVm) {
    throw InputError(fmt::format("{}: {}", guest.name, kWritebackOfVmIsFixed));
  }
  check_quota(values.quota_thousandths, guest.cpu);
  // What was drawn is no mistake of the user's, so the run only counts it as missed.
  if (!is_left_to_chance && change.sets("clock.offset") &&
      values.clock.offset < furthest_clock_offset(scenario, guest, event.cued.cue)) {
    throw InputError(fmt::format("this would move {}'s clock back; an offset may only grow", guest.name));
  }
  if (std::ranges::any_of(change.keys, [](const std::string& key) { return key.starts_with("access."); })) {
    LinkSpec best = guest.fastest_access.value_or(guest.access);
    best.latency = change.sets("access.latency") ? std::min(best.latency, values.downlink.latency) : best.latency;
    best.bandwidth = {std::max({best.bandwidth.bits_per_second, guest.uplink().bandwidth.bits_per_second,
                                change.sets("access.bandwidth") ? values.downlink.bandwidth.bits_per_second : 0,
                                change.sets("access.upload") ? values.uplink.bandwidth.bits_per_second : 0})};
    guest.fastest_access = best;
  }
}

}  // namespace simclock::scenario
