#pragma once

#include <filesystem>
#include <string>

namespace simclock::scenario {

// The whole of a file that the user named. Throws InputError if it is unreadable or too large.
std::string read_input_file(const std::filesystem::path& file);

// Unpacks what xz packed, within the same limit. Throws InputError.
std::string decompress_xz(const std::string& packed);

// The absolute path that `written` means when it stands in `file`. A leading ~/ is the user's home.
std::filesystem::path path_beside(const std::filesystem::path& file, const std::string& written);

}  // namespace simclock::scenario
