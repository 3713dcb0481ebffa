#pragma once

#include <map>
#include <string>

#include "guest/guest.h"

namespace simclock::kernel {

class Node;
class StoredDirectory;

// Whether the guest has made or changed it.
bool is_changed(const Node& node);
// A file of the image may have been changed through just one of its names.
void load_other_names_of_changes(StoredDirectory& top);

// Each entry is recorded with its whole path, so the records of a tree grow with the square of its depth. A folder past
// either limit begins anew at the top, and a link in its place gives its new name.
inline constexpr size_t kMostExportedLevels = 4096;
inline constexpr size_t kLongestExportedPath = 64 << 10;
inline constexpr const char* kDeepFolderPrefix = "simclock-deep.";

// Hands over the folders, regular files and links below the working folder, and then each volume under its name. With
// `only_changes`, it leaves out of the first whatever is as the guest got it. Calls `sink` inside a
// Machine::WorkerScope.
void export_folders(StoredDirectory& working_folder, bool only_changes,
                    const std::map<std::string, StoredDirectory*>& volumes, guest::FileSink& sink);

}  // namespace simclock::kernel
