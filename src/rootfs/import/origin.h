#pragma once

#include <filesystem>
#include <string>

namespace simclock::rootfs {

// Where an image comes from.
struct Origin {
  // An archive from `docker save`, an OCI archive or layout, or a folder or tar that is a root file system.
  std::filesystem::path path;
  std::string name;  // Which of its images, if it has several.

  bool operator==(const Origin&) const = default;
};

}  // namespace simclock::rootfs
