#pragma once

#include <climits>
#include <filesystem>
#include <string>

#include "scenario/scenario.h"

namespace simclock::scenario {

// Such as curl.1000: what Shadow names a process's output after. A long name is cut, so that the file can be made.
inline std::string shadow_output_stem(const Process& process, size_t position) {
  constexpr size_t kFirstPid = 1000;
  const std::string pid = "." + std::to_string(kFirstPid + position);
  const std::string program = std::filesystem::path(process.arguments.front()).filename();
  return program.substr(0, NAME_MAX - pid.size() - std::string_view(".stdout").size()) + pid;
}

}  // namespace simclock::scenario
