#pragma once

// A mapping shows at once whatever happens to its file on the host, so guests map a sealed copy in memory instead.
// A host's agent and workers share one copy of each file, which they find through notes in the scratch folder.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

namespace simclock::guest {

// Names a folder of further notes, through which runs that overlap in time hand their copies on. That gains each run
// the copying, and its memory. It is off because only a study or `shrink` has such runs, and they turn it on. See
// journal/decisions/study/cheap-branches.md.
inline constexpr const char* kCopiesOfOtherRuns = "SIMCLOCK_MAPPED_COPIES";

// A descriptor for the copy that has this checksum, or -1. If there is none, `fill` writes it, or returns false.
// `path_for_others` gives the name by which another process can open one of the caller's descriptors.
int open_mapped_copy(const std::filesystem::path& scratch, uint64_t checksum, std::string (*path_for_others)(int),
                     const std::function<bool(int descriptor)>& fill);

}  // namespace simclock::guest
