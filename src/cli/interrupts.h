#pragma once

#include <functional>

namespace simclock::cli {

// From now on, Ctrl-C and SIGTERM are only counted. What it returns says how many there have been.
std::function<int()> catch_interrupts();

}  // namespace simclock::cli
