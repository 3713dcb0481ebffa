#pragma once

// What a guest's `files` and `mounts` put where.

#include <algorithm>
#include <filesystem>
#include <optional>

#include "scenario/scenario.h"

namespace simclock::scenario {

// Or is that folder itself. It goes by the text alone.
inline bool is_within(const std::filesystem::path& path, const std::filesystem::path& folder) {
  return std::mismatch(folder.begin(), folder.end(), path.begin(), path.end()).first == folder.end();
}

inline bool is_bundled_image(const std::filesystem::path& name) { return name.parent_path() == kBundledImages; }

// Whether that process finds the folders in memory empty when it starts again. Another of `run` would still use them.
inline bool starts_as_container(const Guest& guest, size_t process) {
  return guest.container && process == 0 &&
         std::ranges::count(guest.processes, Process::Role::kRun, &Process::role) == 1;
}

// The files of /etc that Docker writes anew whenever it starts a container.
inline std::vector<std::string> renewed_in_etc(const Guest& guest) {
  std::vector<std::string> names{"hostname", "hosts"};
  std::erase_if(names, [&](const std::string& name) {
    return std::ranges::any_of(guest.mounts, [&](const auto& mount) { return is_within("/etc/" + name, mount.path); });
  });
  return names;
}

// The carrier is ours, and is not bound by them.
inline Bounds bounds_of(const Guest& guest, const Process& process) {
  return guest.container && !process.is_carrier() ? guest.container->bounds : Bounds{};
}

inline bool has_open_input(const Guest& guest, const Process& process) {
  return guest.container && guest.container->has_open_input && process.role == Process::Role::kRun;
}

// The path itself, unless it lies in a mount with `same_as`.
inline std::string first_place_of(const Guest& guest, const std::string& path) {
  for (const GuestMount& mount : guest.mounts) {
    if (mount.kind == GuestMount::Kind::kSecondPlace && is_within(path, mount.path)) {
      return mount.source + path.substr(mount.path.size());
    }
  }
  return path;
}

// Where one of its `files` goes.
inline std::string place_of(const Guest& guest, const GuestFile& file) {
  return first_place_of(guest, std::filesystem::path(guest.working_folder) / file.name);
}

// The number of the innermost of the guest's `disks` whose folder has the path, or else 0. A mount there lies on it.
inline uint8_t disk_holding(const Guest& guest, const std::filesystem::path& path) {
  uint8_t disk = 0;
  for (const GuestMount& mount : guest.mounts) {
    disk = mount.disk != 0 && is_within(path, mount.path) ? mount.disk : disk;
  }
  return disk;
}

// For a path in one of the guest's `files`. A mount inside that hides it only if it brings contents of its own.
inline bool is_hidden_by_mount(const Guest& guest, const std::string& sent, const std::filesystem::path& path) {
  using enum GuestMount::Kind;
  return std::ranges::any_of(guest.mounts, [&](const GuestMount& mount) {
    return mount.kind != kWhatIsThere && mount.kind != kEmpty && mount.kind != kInMemory && mount.path != sent &&
           is_within(mount.path, sent) && is_within(path, mount.path);
  });
}

// Whether its working folder is in memory. A volume never is.
inline bool has_results_in_memory(const Guest& guest) {
  const std::string folder = first_place_of(guest, guest.working_folder);
  return is_within(folder, "/dev") || is_within(folder, "/run") ||
         std::ranges::any_of(
             guest.mounts, [&](const GuestMount& mount) { return mount.in_memory() && is_within(folder, mount.path); });
}

// Where in the bundle a guest's absolute path leads, if it lies among what the guest is given. It may not exist.
inline std::optional<std::filesystem::path> bundled_at(const Guest& guest, const std::filesystem::path& path) {
  std::optional<std::filesystem::path> found;
  const auto consider = [&](const std::filesystem::path& place, const std::filesystem::path& bundled) {
    if (!bundled.empty() && is_within(path, place)) {
      found = path == place ? bundled : bundled / path.lexically_relative(place);
    }
  };
  for (const GuestMount& mount : guest.mounts) {
    if (mount.kind != GuestMount::Kind::kWhatIsThere && is_within(path, mount.path)) {
      found.reset();
    }
    consider(mount.path, mount.kind == GuestMount::Kind::kBundled ? mount.source : "");
  }
  for (const GuestFile& file : guest.files) {
    if (const std::string place = place_of(guest, file);
        is_within(path, place) && !is_hidden_by_mount(guest, place, path)) {
      consider(place, file.bundled);
    }
  }
  return found;
}

// Whether it lies in a folder that another guest will fill.
inline bool is_copied(const Guest& guest, const std::filesystem::path& path) {
  return std::ranges::any_of(guest.mounts,
                             [&](const auto& mount) { return mount.is_copy && is_within(path, mount.path); });
}

// Null unless a mount gives the text of that file.
inline const GuestMount* text_at(const Guest& guest, const std::filesystem::path& path) {
  const auto mount = std::ranges::find(guest.mounts, path.native(), &GuestMount::path);
  return mount != guest.mounts.end() && mount->kind == GuestMount::Kind::kText ? &*mount : nullptr;
}

}  // namespace simclock::scenario
