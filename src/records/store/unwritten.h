#pragma once

// Once Linux has failed to write part of a file, it goes on showing that part from memory, and later syncs succeed.
// Nothing says whether some earlier process has met such a failure, so only the disk itself can tell.

#include <filesystem>
#include <vector>

namespace simclock::records {

// Compares these files and folders of a results folder with what the disk has, and writes again what that lacks. Call
// it before taking any of them as found. It throws std::system_error if it cannot open a file, or if the disk fails
// again.
void write_again_what_is_unwritten(const std::filesystem::path& results, const std::vector<std::string>& names);

}  // namespace simclock::records
