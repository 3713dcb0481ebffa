#pragma once

// The one table of a guest's files: which disk holds each path, what it starts with, and whether the results get it.
// Both kinds of guest boot, renew and export from it. See journal/decisions/files/one-layout.md.

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/guest_paths.h"

namespace simclock::scenario {

// What `files` put into an area whenever it begins, on top of what its mount gives. That is before any area inside it
// is mounted, so a seed never displaces a mount.
struct Seed {
  enum class Kind : uint8_t {
    kWorkingFolder,  // The user's own, unless a folder is there.
    kSent,           // It replaces whatever has that path.
    kEntriesOfSent,  // Each of them does so, if the bundle has such a folder. The path is the area's.
  };
  Kind kind = Kind::kSent;
  std::string path;
  std::string bundled;
};

// The root, a mount, or a folder that every guest has in memory, without the areas inside it. One on a disk begins when
// that disk is blank, and one in memory at each boot and each start of a container.
struct Area {
  // How the results of the working folder or of a volume treat it, if it lies in that.
  enum class Saving : uint8_t { kLikeItsSurroundings, kWhole, kLeftOut };

  std::string path;
  std::optional<size_t> mount;  // In Guest::mounts.
  std::optional<uint8_t> disk;  // By number. It has none if it is in memory.
  GuestMount::Kind kind = GuestMount::Kind::kWhatIsThere;
  uint32_t permissions = 0;
  bool is_users = false;  // Whose it is, if it is to be what is there, and nothing is.
  Saving saving = Saving::kLikeItsSurroundings;
  std::vector<Seed> seeds;

  [[nodiscard]] bool is_on_further_disk() const { return disk.value_or(0) != 0; }
};

class Layout {
 public:
  explicit Layout(const Guest& guest) {
    areas_.push_back({.path = "/", .disk = 0});
    areas_.push_back({.path = "/dev/shm", .kind = Kind::kInMemory});
    if (guest.image.empty()) {
      areas_.push_back({.path = "/run", .kind = Kind::kInMemory});
    }
    for (size_t index = 0; index < guest.mounts.size(); ++index) {
      areas_.push_back(area_of_mount(guest, index));
    }
    sow(guest);
  }

  // Each comes before those inside it.
  [[nodiscard]] const std::vector<Area>& areas() const { return areas_; }
  // The innermost that holds the path, which may be the area's own.
  [[nodiscard]] const Area& area_at(const std::string& path) const { return areas_[index_at(path)]; }

 private:
  using Kind = GuestMount::Kind;

  // As `is_within`, for the plain absolute paths that are here. A guest may have thousands of `files`, and each start
  // of its container asks about them all, so this takes no path apart.
  static bool holds(std::string_view folder, std::string_view path) {
    return path.starts_with(folder) && (path.size() == folder.size() || folder == "/" || path[folder.size()] == '/');
  }

  [[nodiscard]] size_t index_at(std::string_view path) const {
    size_t index = areas_.size() - 1;
    // A mount at the root only protects it.
    while (index > 0 && (areas_[index].path == "/" || !holds(areas_[index].path, path))) {
      --index;
    }
    return index;
  }

  [[nodiscard]] Area area_of_mount(const Guest& guest, size_t index) const {
    const GuestMount& mount = guest.mounts[index];
    Area area{.path = mount.path, .mount = index, .kind = mount.kind, .permissions = mount.permissions};
    if (mount.in_memory()) {
      area.saving = Area::Saving::kLeftOut;
      return area;
    }
    area.disk = disk_holding(guest, mount.path);
    area.is_users = guest.image.empty() || area.is_on_further_disk();
    const bool lies_in_memory = !area_at(mount.path).disk;
    if (lies_in_memory && mount.kind == Kind::kWhatIsThere) {
      area.kind = Kind::kEmpty;
      area.permissions = 0755;
    }
    const bool is_second_place = mount.kind == Kind::kSecondPlace;
    const bool may_be_secret = lies_in_memory && (mount.read_only || mount.kind == Kind::kText);
    const bool shows_what_is_saved = is_second_place && (mount.read_only || is_saved_in_first_place(guest, mount));
    // A volume is saved under its own name.
    if (!mount.volume.empty() || may_be_secret || (shows_what_is_saved && lies_in_memory)) {
      area.saving = Area::Saving::kLeftOut;
    } else if (!shows_what_is_saved && (is_second_place || lies_in_memory || area.is_on_further_disk())) {
      area.saving = Area::Saving::kWhole;
    }
    return area;
  }

  static bool is_saved_in_first_place(const Guest& guest, const GuestMount& second) {
    const std::string working_folder = first_place_of(guest, guest.working_folder);
    const bool is_in_working_folder = is_within(second.source, working_folder);
    bool is_saved = is_in_working_folder;
    for (const GuestMount& mount : guest.mounts) {
      if (is_within(second.source, mount.path) && (mount.in_memory() || !mount.volume.empty())) {
        is_saved = !mount.in_memory() || (is_in_working_folder && is_within(working_folder, mount.path));
      }
    }
    return is_saved;
  }

  void sow(const Guest& guest) {
    const std::string working_folder = first_place_of(guest, guest.working_folder);
    areas_[index_at(working_folder)].seeds.push_back({Seed::Kind::kWorkingFolder, working_folder});
    std::vector<Seed> sent;
    sent.reserve(guest.files.size());
    for (const GuestFile& file : guest.files) {
      sent.push_back({Seed::Kind::kSent, place_of(guest, file), file.bundled});
    }
    // Second places can put a folder after what goes into it.
    std::ranges::stable_sort(sent, {}, [](const Seed& seed) { return std::ranges::count(seed.path, '/'); });
    for (Area& area : areas_) {
      const auto innermost =
          std::find_if(sent.rbegin(), sent.rend(), [&](const Seed& seed) { return holds(seed.path, area.path); });
      if (area.kind != Kind::kWhatIsThere && innermost != sent.rend() &&
          !is_hidden_by_mount(guest, innermost->path, area.path)) {
        area.seeds.push_back(
            {Seed::Kind::kEntriesOfSent, area.path, innermost->bundled + area.path.substr(innermost->path.size())});
      }
    }
    for (Seed& seed : sent) {
      const Area& area = area_at(seed.path);
      if (area.path != seed.path || area.kind == Kind::kWhatIsThere) {
        areas_[index_at(std::string_view(seed.path).substr(0, seed.path.rfind('/')))].seeds.push_back(std::move(seed));
      }
    }
  }

  std::vector<Area> areas_;
};

}  // namespace simclock::scenario
