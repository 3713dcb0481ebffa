#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/time.h"

namespace simclock::profile {

struct Profile {
  std::map<std::string, Duration> stacks;  // Each is its frames from the outermost on, with `;` between.
  bool lacks_perf_map = false;             // Some generated code has no names.
};

// From the folder that guest/stack_samples.h describes.
Profile unwind_samples(const std::filesystem::path& folder);

}  // namespace simclock::profile
