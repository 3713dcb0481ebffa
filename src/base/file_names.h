#pragma once

// For names that were read from a results folder or a host, either of which may have come from anyone.

#include <string_view>

namespace simclock {

// Whether a folder can have an entry of that name.
bool is_file_name(std::string_view name);

// Whether the path, joined to a folder, names nothing outside it. Links are not looked at.
bool stays_inside(std::string_view path);

}  // namespace simclock
