#pragma once

#include <string>

namespace simclock::tester {

// Offers this guest's test commands to the conductor at that address, and runs those that it asks for.
[[noreturn]] void follow(const std::string& guest, const std::string& address);

}  // namespace simclock::tester
