#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace simclock::scenario {

// Splits at white space, and honours quotes and backslashes, as a POSIX shell does. Nothing is expanded.
// Throws InputError for a quote that is not closed.
std::vector<std::string> split_words(std::string_view command);

}  // namespace simclock::scenario
