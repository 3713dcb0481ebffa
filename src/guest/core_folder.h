#pragma once

// How a core file lies among a guest's files: in a folder that is a prefix and a pid, beside the programs and libraries
// that were the guest's own.

namespace simclock::guest {

inline constexpr const char* kCrashFolderPrefix = "simclock-crash.";
inline constexpr const char* kSnapshotFolderPrefix = "simclock-core.";
inline constexpr const char* kCoreName = "core";
inline constexpr const char* kProgramLinkName = "executable";

}  // namespace simclock::guest
