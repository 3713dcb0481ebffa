#pragma once

#include <string>
#include <string_view>

namespace simclock::scenario {

// Empty is no rack. Throws InputError.
std::string parse_rack_name(std::string_view text);

// Equal for names that look alike. Those are one rack: to take two for one costs at most a choice of places, but to
// take one for two would put both copies of a file in it.
std::string looks_of_rack(std::string_view name);

}  // namespace simclock::scenario
