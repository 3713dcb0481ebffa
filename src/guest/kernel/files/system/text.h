#pragma once

#include <string>
#include <string_view>

#include "base/random.h"

namespace simclock::kernel {

class Kernel;

// printf, in which Linux's formats are written.
[[gnu::format(printf, 1, 2)]] std::string format(const char* pattern, ...);

// "Name:   12 kB", as in /proc/meminfo.
std::string size_line(const char* name, uint64_t bytes);

// For an identifier that is this guest's own and the same whenever it is read.
Random identity_stream(const Kernel& kernel, std::string_view purpose);

}  // namespace simclock::kernel
