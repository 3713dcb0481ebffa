#pragma once

#include "guest/guest.h"

namespace simclock::kernel {

class StoredDirectory;

// Each entry is recorded with its whole path, so the records of a tree grow with the square of its depth. A folder past
// either limit begins anew at the top, and a link in its place gives its new name.
inline constexpr size_t kMostExportedLevels = 4096;
inline constexpr size_t kLongestExportedPath = 64 << 10;
inline constexpr const char* kDeepFolderPrefix = "simclock-deep.";

// Hands over the folders, regular files and links below `folder`. Calls `sink` inside a Machine::WorkerScope.
void export_folder(StoredDirectory& folder, guest::FileSink& sink);

}  // namespace simclock::kernel
