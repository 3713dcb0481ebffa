#pragma once

#include <filesystem>
#include <string>

namespace simclock::cluster {

// A run's id is the name of its folder on each host. This gives its one spelling, from any path to that folder, such as
// a shell completes. It is empty if the path ends with no name.
inline std::string run_id_in(const std::string& path) {
  const std::string name = (std::filesystem::path(path) / "").lexically_normal().parent_path().filename();
  return name == "." || name == ".." ? "" : name;
}

}  // namespace simclock::cluster
