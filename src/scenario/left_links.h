#pragma once

// Symbolic links among the files that a guest leaves.

#include <sys/stat.h>

#include <cstdint>
#include <string_view>

namespace simclock::scenario {

// Whether a link with that target may lead out of the folder that is saved.
inline bool may_lead_out(std::string_view target) {
  return target.starts_with('/') || target.find("..") != std::string_view::npos;
}

// A link's mode has no use for this bit. In the records, such a link has it if it leads to a file that the guest has
// made or changed, or to a folder with one. Releases up to 0.17.0 never set it.
inline constexpr uint32_t kLeadsToAChange = S_ISVTX;

}  // namespace simclock::scenario
