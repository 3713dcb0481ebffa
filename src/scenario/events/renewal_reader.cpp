#include "scenario/events/renewal_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "scenario/document/budget.h"
#include "scenario/guest_paths.h"
#include "scenario/guests/process_reader.h"
#include "scenario/guests/tree_reader.h"

namespace simclock::scenario {
namespace {

// Of one guest. A HostPath numbers its images and its mounts together in 16 bits.
constexpr int64_t kMaxRenewals = 10'000;

// It keeps its origin, for messages.
DocumentNode with_templates_expanded(const Field& field) {
  DocumentNode copy = field.node();
  copy.is_literal = true;
  copy.text = copy.kind == DocumentNode::Kind::kScalar ? field.text() : copy.text;
  for (size_t child = 0; child < copy.children.size(); ++child) {
    copy.children[child] = with_templates_expanded({field.node().children[child], field.scope()});
  }
  return copy;
}

void require_word_empty(const Field& disk) {
  if (disk.is_map() || disk.is_list() || disk.text() != "empty") {
    disk.fail("here a disk can only be `empty`; a `guest` event changes its settings");
  }
}

void read_emptied_disks(const Field& event, const Guest& guest, Renewal& renewal, std::vector<std::string>& words) {
  if (const auto all = event.find("disk")) {
    require_word_empty(*all);
    if (const auto some = event.find("disks")) {
      some->fail("`disk: empty` empties all the guest's disks, so give either that or this");
    }
    renewal.emptied_disks.resize(guest.disk_count());
    std::iota(renewal.emptied_disks.begin(), renewal.emptied_disks.end(), 0);
    words.emplace_back(guest.disks.empty() ? "an empty disk" : "empty disks");
  }
  for (const Field& entry : event.entries_of("disks")) {
    require_word_empty(entry);
    const std::string name = entry.expanded_key();
    const auto disk = std::ranges::find(guest.disks, name, &NamedDisk::name);
    if (disk == guest.disks.end()) {
      entry.fail(fmt::format("{} has no disk called '{}'", guest.name, name));
    }
    renewal.emptied_disks.push_back(disk - guest.disks.begin() + 1);
    words.push_back(fmt::format("an empty disk `{}`", name));
  }
  for (const GuestMount& mount : guest.mounts) {
    if (mount.is_copy && std::ranges::count(renewal.emptied_disks, disk_holding(guest, mount.path)) > 0) {
      event.require(event.find("disk") ? "disk" : "disks")
          .fail(fmt::format("another guest fills {}'s {} only once, so its disk cannot be emptied", guest.name,
                            mount.path));
    }
  }
}

// Its data belongs to that user, and lies in those places.
void require_same_places(const Guest& before, const Guest& after, const Field& image) {
  if (after.user != before.user) {
    image.fail(
        fmt::format("with this image {} would start as another user, or in other groups; give the guest a `user` "
                    "in numbers, such as {}:{}",
                    before.name, before.user.uid, before.user.gid));
  }
  if (after.working_folder != before.working_folder) {
    image.fail(fmt::format("with this image {} would start in {}, and not in {}; give the guest a `workdir`",
                           before.name, after.working_folder, before.working_folder));
  }
  for (const GuestMount& mount : after.mounts) {
    if (std::ranges::count(before.mounts, mount.path, &GuestMount::path) == 0) {
      image.fail(fmt::format("this image's links would move one of {}'s mounts to {}", before.name, mount.path));
    }
  }
}

Guest version_of(const Guest& guest, const Renewal& renewal) {
  return {.name = guest.name,
          .processes = renewal.processes,
          .working_folder = guest.working_folder,
          .files = guest.files,
          .user = guest.user,
          .image = renewal.image,
          .mounts = guest.mounts,
          .hostname = guest.hostname,
          .container = guest.container};
}

}  // namespace

uint32_t RenewalReader::read(const Field& event, GuestId id) {
  Guest& guest = guests_[id];
  if (std::ssize(guest.renewals) == kMaxRenewals) {
    event.fail(fmt::format("this renews {} more often than the limit of {}", guest.name, kMaxRenewals));
  }
  event.blame([] { Budget::spend(3 * sizeof(Renewal)); });
  Renewal renewal;
  std::vector<std::string> words;
  if (event.find("image") || event.find("run")) {
    read_programs(event, id, renewal);
  }
  if (const auto image = event.find("image")) {
    words.push_back("the image " + (image->is_map() ? image->require("from") : *image).text());
  }
  if (event.find("run")) {
    words.emplace_back("a new command");
  }
  read_emptied_disks(event, guest, renewal, words);
  if (words.empty()) {
    event.require("disks").fail("write which disks, such as {data: empty}");
  }
  renewal.text = fmt::format("{}", fmt::join(words, " and "));
  guest.renewals.push_back(std::move(renewal));
  return guest.renewals.size() - 1;
}

const RenewalReader::Group& RenewalReader::group_of(GuestId id) {
  const std::string& name = guests_[id].group;
  if (const auto known = by_name_.find(name); known != by_name_.end()) {
    return known->second;
  }
  const int64_t count = std::ranges::count(guests_, name, &Guest::group);
  const auto first = static_cast<GuestId>(std::ranges::find(guests_, name, &Guest::group) - guests_.begin());
  return by_name_.emplace(name, Group{{groups_.require(name), count}, first, count}).first->second;
}

// The guest's own entry is read again, with the event's keys in place of its own.
void RenewalReader::read_programs(const Field& event, GuestId id, Renewal& renewal) {
  const Guest& guest = guests_[id];
  const Group& group = group_of(id);
  const auto image = event.find("image");
  const auto run = event.find("run");
  if (image && guest.image.empty()) {
    image->fail(
        fmt::format("{} began with no `image`, so it cannot get one; `run` can give it other programs", guest.name));
  }
  DocumentNode entry = group.members.settings_of(id - group.first).node();
  std::erase_if(entry.children, [&](const DocumentNode& own) {
    return (image && own.key == "image") || (run && (own.key == "run" || own.key == "entrypoint" || own.key == "args"));
  });
  if (image) {
    entry.children.push_back(with_templates_expanded(*image));
  } else {
    runs_without_image_.emplace(id, *run);
  }
  if (run) {
    entry.children.push_back(run->node());
    for (const Field& item : run->items()) {
      item.is_map() ? item.allow_keys({"command", "env"}) : void();
    }
  }
  Scope scope(groups_.scope(), id - group.first, group.count);
  scope.define("name", guest.name);
  scope.define("ip", guest.address.text());
  const Field field(entry, &scope);

  renewal.image = guest.image;
  if (image) {
    Guest fresh{.name = guest.name, .container = guest.container};
    read_tree(field, bundle_, fresh);
    require_same_places(guest, fresh, *image);
    renewal.image = fresh.image;
    for (const GuestMount& mount : fresh.mounts) {
      if (mount.kind == GuestMount::Kind::kOfImage &&
          std::ranges::find(guest.mounts, mount.path, &GuestMount::path)->source != mount.source) {
        moved_sources_.emplace(id, std::pair(*image, mount.path));
      }
    }
  }
  Guest version = version_of(guest, renewal);
  version.processes = read_processes(field, version, programs_, Random());
  const Field blamed = run ? *run : *image;
  const auto own = std::ranges::count(guest.processes, Process::Role::kRun, &Process::role);
  if (std::ssize(version.processes) != own) {
    blamed.fail(fmt::format("each command takes the place of one of {}'s own, so there must be {}, and not {}",
                            guest.name, own, version.processes.size()));
  }
  for (auto next = version.processes.begin(); Process process : guest.processes) {
    if (process.role == Process::Role::kRun) {
      process.program = next->program;
      process.arguments = next->arguments;
      process.environment = next++->environment;
    } else if (process.role == Process::Role::kCheck) {
      process = blamed.blame([&] { return further_process_in(version, process); });
    } else if (process.role == Process::Role::kExec) {
      break;
    }
    renewal.processes.push_back(std::move(process));
  }
}

Process RenewalReader::further_process_in(const Guest& version, Process process) {
  process.environment = version.processes.front().environment;
  Budget::spend(bytes_in(process));
  if (!is_within(process.program, kBundleMount)) {
    process.program = programs_.find(process.arguments.front(), search_path_of(process), version);
  }
  return process;
}

void RenewalReader::add_command(const Field& command, Expectation expect, Guest& guest) try {
  add_further_process(command, Process::Role::kExec, expect, guest, programs_);
} catch (const InputError&) {
  for (const Renewal& renewal : guest.renewals) {
    try {
      Guest version = version_of(guest, renewal);
      add_further_process(command, Process::Role::kExec, expect, version, programs_);
      return guest.processes.push_back(version.processes.back());
    } catch (const InputError&) {
      continue;  // The first complaint stands for all.
    }
  }
  throw;
}

void RenewalReader::finish() {
  for (const auto& [id, moved] : moved_sources_) {
    const Guest& guest = guests_[id];
    const uint32_t disk = disk_holding(guest, moved.second);
    if (std::ranges::any_of(guest.renewals,
                            [&](const Renewal& each) { return std::ranges::count(each.emptied_disks, disk) > 0; })) {
      moved.first.fail(
          fmt::format("this image's links would move the folder that refills {}'s {} once its disk is "
                      "emptied; give that mount an `image`",
                      guest.name, moved.second));
    }
  }
  for (const auto& [id, run] : runs_without_image_) {
    const Guest& guest = guests_[id];
    if (std::ranges::any_of(guest.renewals,
                            [&](const Renewal& each) { return each.has_programs() && each.image != guest.image; })) {
      run.fail(fmt::format("another event gives {} a new image, so say which `image` this command is in", guest.name));
    }
  }
  for (Guest& guest : guests_) {
    for (Renewal& renewal : guest.renewals) {
      const Guest version = version_of(guest, renewal);
      while (renewal.has_programs() && renewal.processes.size() < guest.processes.size()) {
        const Process& exec = guest.processes[renewal.processes.size()];
        groups_.blame([&] { Budget::spend(bytes_in(exec)); });
        try {
          renewal.processes.push_back(further_process_in(version, exec));
        } catch (const InputError&) {
          renewal.processes.push_back(exec);  // It is meant for another version. In this one the run says so.
        }
      }
    }
  }
}

}  // namespace simclock::scenario
