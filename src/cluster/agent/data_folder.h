#pragma once

#include <filesystem>

namespace simclock::cluster {

enum class FolderUse {
  kOwn,        // No other user may control it.
  kInResults,  // Whoever may write to the results folder could replace it anyway.
};

// Makes an agent's data folder if need be, and closes the runs in it to other users and to guests. Throws InputError
// if others control it, and std::system_error if it cannot be made.
void claim_data_folder(const std::filesystem::path& folder, FolderUse use);

}  // namespace simclock::cluster
