#pragma once

#include <string_view>

namespace simclock::events {

// A guest notes this, and then a line that the Antithesis SDK has written.
inline constexpr std::string_view kAssertionNote = "assertion: ";

}  // namespace simclock::events
