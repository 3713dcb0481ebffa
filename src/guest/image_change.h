#pragma once

// What both kinds of guest go by when they get a new image. docs/events.md has the rules.

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <string>

#include "base/bytes.h"
#include "guest/corruption_notes.h"
#include "guest/kernel/files/standard_files.h"
#include "scenario/guest_paths.h"

namespace simclock::guest {

// Where the guest is given something that is no part of any image, apart from its mounts.
inline std::set<std::string> paths_laid_over_images(const scenario::Guest& guest) {
  std::set<std::string> paths{scenario::kBundleMount};
  for (const std::string_view name : kernel::kOwnFilesOverImage) {
    paths.insert("/etc/" + std::string(name));
  }
  for (const scenario::GuestFile& file : guest.files) {
    const std::filesystem::path path = std::filesystem::path(guest.working_folder) / file.name;
    paths.insert(scenario::first_place_of(guest, path.lexically_normal()));
  }
  return paths;
}

// Damage is none of the guest's writing, so a copy's piece at `offset` takes the image's bytes where it was hit.
inline void overlook_flips(std::span<const CorruptionNotes::Place> flips, uint64_t offset, Bytes& copy,
                           ByteView given) {
  const uint64_t end = offset + std::min(copy.size(), given.size());
  for (auto flip = std::ranges::lower_bound(flips, offset, {}, &CorruptionNotes::Place::offset);
       flip != flips.end() && flip->offset < end; ++flip) {
    copy[flip->offset - offset] = given[flip->offset - offset];
  }
}

struct ModeAndOwner {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  bool operator==(const ModeAndOwner&) const = default;
};

// What chmod and chown have done to something of the old image's. It is done to the new image's too.
struct AccessChange {
  ModeAndOwner given;
  ModeAndOwner left;

  [[nodiscard]] bool is_none() const { return given == left; }
  [[nodiscard]] bool suits(uint32_t mode) const { return (mode & S_IFMT) == (given.mode & S_IFMT); }
  [[nodiscard]] ModeAndOwner applied_to(const ModeAndOwner& fresh) const {
    return {left.mode != given.mode ? left.mode : fresh.mode, left.uid != given.uid ? left.uid : fresh.uid,
            left.gid != given.gid ? left.gid : fresh.gid};
  }
};

}  // namespace simclock::guest
