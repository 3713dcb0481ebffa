#pragma once

// Programs are looked up before the run, but a `copy` may then bring another of the same name to the PATH.

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <sstream>
#include <string>
#include <vector>

#include "scenario/guest_paths.h"

namespace simclock::scenario {

inline constexpr const char* kDefaultPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

inline std::string search_path_of(const Process& process) {
  constexpr std::string_view kKey = "PATH=";
  const auto found =
      std::ranges::find_if(process.environment, [&](const auto& each) { return each.starts_with(kKey); });
  return found == process.environment.end() ? kDefaultPath : found->substr(kKey.size());
}

// The first of these that is an executable file as the process starts takes the place of its `program`.
inline std::vector<std::string> places_of_program(const Guest& guest, const Process& process) {
  const std::string& name = process.arguments.front();
  if (process.is_carrier() || name.find('/') != std::string::npos ||
      std::ranges::none_of(guest.mounts, &GuestMount::is_copy)) {
    return {};
  }
  std::vector<std::string> places;
  std::istringstream folders(search_path_of(process));
  for (std::string folder; getline(folders, folder, ':');) {
    const std::filesystem::path place = std::filesystem::path(guest.working_folder) / folder / name;
    // An image's links may lead into a copy. The host's programs have been chosen from already.
    if (!guest.image.empty() || is_copied(guest, place.lexically_normal()) || place == process.program) {
      places.push_back(place);
    }
  }
  if (!guest.image.empty()) {
    places.push_back(std::filesystem::path(guest.working_folder) / name);
  }
  return places;
}

// Any other error of such a place, such as a disk's, must not let another program run.
inline bool means_no_program(int error) { return error == ENOENT || error == ENOTDIR || error == EACCES; }

}  // namespace simclock::scenario
