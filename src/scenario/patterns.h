#pragma once

#include <re2/re2.h>

#include <memory>
#include <string>

namespace simclock::scenario {

// A regular expression for a line of a guest's output. Throws InputError.
std::unique_ptr<RE2> compile_pattern(const std::string& text);

// The same text, once it is known to be one. Throws InputError, also if it is empty.
std::string parse_pattern(const std::string& text);

}  // namespace simclock::scenario
