#pragma once

#include <string>
#include <vector>

#include "clock.h"

namespace corvid {

// Returns a connected, non-blocking socket for each HOST:PORT. Tries again while a server refuses, until `deadline`.
std::vector<int> dial(const std::vector<std::string>& addresses, Time deadline);

}  // namespace corvid
