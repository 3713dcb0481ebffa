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

struct ExportedMounts {
  std::map<std::string, StoredDirectory*> volumes;  // By name.
  // For the top of a mount: what is exported whole at its path, or null for nothing.
  std::map<const Node*, Node*> in_place_of;
};

// Hands over each volume under its name, and the folders, regular files and links below the working folder. With
// `only_changes`, it leaves out of the last whatever is as the guest got it. Calls `sink` inside a
// Machine::WorkerScope.
void export_folders(StoredDirectory& working_folder, bool only_changes, const ExportedMounts& mounts,
                    guest::FileSink& sink);

}  // namespace simclock::kernel
