#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <string>

namespace simclock::rootfs {

// Visits all that lies below a folder, in order of name, and follows no link. `name` is relative to the folder. It
// leaves out what /dev, /proc and /sys hold, which guests have their own of. Throws InputError.
void walk_folder(const std::filesystem::path& folder,
                 const std::function<void(const std::string& name, const struct stat& status)>& visit);

// Of what the path leads to. Throws InputError.
struct stat status_of(const std::filesystem::path& path);

}  // namespace simclock::rootfs
