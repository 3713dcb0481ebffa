#include "scenario/guests/kept_paths.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <set>

#include "scenario/guest_paths.h"

namespace simclock::scenario {
namespace {

namespace fs = std::filesystem;
using Steps = std::vector<std::string>;

Steps steps_of_pattern(const fs::path& pattern) {
  Steps steps(pattern.begin(), pattern.end());
  std::erase_if(steps, [](const std::string& step) { return step.empty() || step == "."; });
  return steps;
}

// The steps at which the pattern can go on inside that folder. Its end stands for all that the folder has.
std::set<size_t> steps_reached_in(const fs::path& folder, const Steps& pattern) {
  std::set<size_t> reached{0};
  for (const std::string& name : steps_of_pattern(folder)) {
    std::set<size_t> next;
    for (size_t step : reached) {
      for (; step < pattern.size() && pattern[step] == "**"; ++step) {
        next.insert(step);
      }
      if (step == pattern.size() || fnmatch(pattern[step].c_str(), name.c_str(), 0) == 0) {
        next.insert(std::min(step + 1, pattern.size()));
      }
    }
    reached = std::move(next);
  }
  return reached;
}

std::string without_wildcards(const std::string& path) {
  std::string pattern;
  for (const char letter : path) {
    pattern.append(std::string_view("*?[\\").find(letter) == std::string_view::npos ? 0 : 1, '\\').push_back(letter);
  }
  return pattern;
}

// Where the results have what that mount shows, if that is not its own path. Otherwise empty.
std::string other_name_of(const GuestMount& mount, const Guest& guest) {
  if (!mount.volume.empty()) {
    return kVolumeFolderPrefix + mount.volume;
  }
  if (mount.kind != GuestMount::Kind::kSecondPlace) {
    return "";
  }
  std::string name;
  if (is_within(mount.source, guest.working_folder)) {
    name = "./" + fs::path(mount.source).lexically_relative(guest.working_folder).native();
  }
  for (const GuestMount& holder : guest.mounts) {
    if (!holder.volume.empty() && is_within(mount.source, holder.path)) {
      name = kVolumeFolderPrefix + holder.volume + mount.source.substr(holder.path.size());
    }
  }
  return name;
}

}  // namespace

std::vector<std::string> patterns_in_results(const std::string& pattern, const Guest& guest) {
  const Steps steps = steps_of_pattern(pattern.find('/') == std::string::npos ? "**/" + pattern : pattern);
  std::vector<std::string> patterns{pattern};
  for (const GuestMount& mount : guest.mounts) {
    const std::string name = is_within(mount.path, guest.working_folder) ? other_name_of(mount, guest) : "";
    if (name.empty()) {
      continue;
    }
    for (const size_t step : steps_reached_in(fs::path(mount.path).lexically_relative(guest.working_folder), steps)) {
      patterns.push_back(fmt::format("{}/{}", without_wildcards(name), fmt::join(std::span(steps).subspan(step), "/")));
    }
  }
  return patterns;
}

}  // namespace simclock::scenario
