#pragma once

#include <filesystem>

#include "scenario/guests/bundle.h"

namespace simclock::scenario {

// What a guest with an image will find in its tree when it starts, by the mounts and files that it has so far.
class GuestTree {
 public:
  GuestTree(const Guest& guest, const Bundle& bundle) : guest_(guest), bundle_(bundle) {}

  // It has no type if nothing is there.
  struct Thing {
    uint32_t type = 0;
    std::filesystem::path link_target;
    // Where its contents come from, which is at most one of these three.
    const GuestMount* text = nullptr;
    std::filesystem::path on_this_machine;
    const rootfs::Image* image = nullptr;
    const rootfs::Entry* entry = nullptr;  // In that image.
  };

  // Where a path leads, through all its links.
  [[nodiscard]] std::filesystem::path resolve(const std::filesystem::path& path) const;
  // For a path whose folder is resolved.
  [[nodiscard]] Thing at(std::filesystem::path path) const;

 private:
  // The innermost that hides the image there, if any.
  [[nodiscard]] const GuestMount* mount_over(const std::filesystem::path& path) const;

  const Guest& guest_;
  const Bundle& bundle_;
};

}  // namespace simclock::scenario
