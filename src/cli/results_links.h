#pragma once

#include <filesystem>

namespace simclock::cli {

// For a command that is about to write in a results folder, which may have come from anyone. Throws InputError if a
// symbolic link stands where simclock keeps a file or folder of its own, since writing there would change what is
// outside.
void refuse_links(const std::filesystem::path& results);
// The same for one name.
void refuse_link(const std::filesystem::path& path);

}  // namespace simclock::cli
