#include "guest/kernel/files/system/mount_list.h"

#include <fmt/format.h>

#include "guest/kernel/core/scheduler.h"
#include "guest/kernel/core/thread.h"
#include "scenario/guest_paths.h"

namespace simclock::kernel {
namespace {

struct Line {
  MountFacts facts = facts_of(Mount::kDisk);
  std::string path;
  std::string access = "rw";
  std::string source = facts.source;
};

std::string escaped(std::string_view path) {
  std::string text;
  for (const char each : path) {
    const bool is_plain = std::string_view(" \t\n\\").find(each) == std::string_view::npos;
    text += is_plain ? std::string(1, each) : fmt::format("\\{:03o}", int{each});
  }
  return text;
}

std::vector<Line> lines_for(const scenario::Guest& guest, bool has_quota) {
  std::vector<Line> lines;
  for (const MountFacts& facts : kMounts) {
    // An image's /run is on the disk.
    if (facts.path != nullptr && (guest.image.empty() || facts.minor != facts_of(Mount::kRun).minor)) {
      lines.push_back({facts, facts.path});
    }
  }
  if (has_quota) {
    lines.push_back({kControlGroup, kControlGroup.path});
  }
  for (size_t index = 0; index < guest.mounts.size(); ++index) {
    const scenario::GuestMount& mount = guest.mounts[index];
    const uint8_t disk = mount.in_memory() ? 0 : scenario::disk_holding(guest, mount.path);
    Line line{facts_of(mount.in_memory() ? mount_of_scenario(index) : mount_of_disk(disk)), escaped(mount.path),
              mount.read_only ? "ro" : "rw"};
    line.access += mount.forbids_code ? ",noexec" : "";
    if (disk > 0) {
      line.source = "/dev/" + guest.disks[disk - 1].device;
    }
    const auto replaced = std::ranges::find(lines, line.path, &Line::path);
    (replaced != lines.end() ? *replaced : lines.emplace_back()) = line;
  }
  return lines;
}

}  // namespace

bool has_quota(Kernel& kernel) {
  return kernel.spec().cpu.quota_thousandths > 0 || kernel.scheduler().throttling.budget > 0ns;
}

std::string mounts_text(const scenario::Guest& guest, bool has_quota) {
  std::string text;
  for (const auto& [facts, path, access, source] : lines_for(guest, has_quota)) {
    text += fmt::format("{} {} {} {},noatime 0 0\n", source, path, facts.type, access);
  }
  return text;
}

std::string mount_info_text(const scenario::Guest& guest, bool has_quota) {
  std::string text;
  for (int id = 1; const auto& [facts, path, access, source] : lines_for(guest, has_quota)) {
    const bool is_bound = source == facts_of(Mount::kDisk).source;
    text += fmt::format("{} 1 {}:{} {} {} {},noatime - {} {} rw\n", id++, facts.major, facts.minor,
                        is_bound ? path : "/", path, access, facts.type, source);
  }
  return text;
}

}  // namespace simclock::kernel
