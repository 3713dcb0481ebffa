#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace simclock::scenario {

// Shadow calls GLib's g_shell_parse_argv. That drops comments, takes no carriage return for white space, and keeps an
// escaped newline between double quotes.
enum class Dialect : uint8_t { kOwn, kOfGlib };

// Splits at white space, and honours quotes and backslashes, as a POSIX shell does. Nothing is expanded.
// Throws InputError for a quote that is not closed.
std::vector<std::string> split_words(std::string_view command, Dialect dialect = Dialect::kOwn);

}  // namespace simclock::scenario
