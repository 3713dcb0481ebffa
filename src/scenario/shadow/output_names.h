#pragma once

#include <filesystem>
#include <string>

#include "scenario/scenario.h"

namespace simclock::scenario {

// Such as curl.1000: what Shadow names a process's output after.
inline std::string shadow_output_stem(const Process& process, size_t position) {
  constexpr size_t kFirstPid = 1000;
  return std::filesystem::path(process.arguments.front()).filename().string() + "." +
         std::to_string(kFirstPid + position);
}

}  // namespace simclock::scenario
