#pragma once

#include <string>
#include <vector>

#include "common/clock.h"

namespace corvid {

// Returns a connected, non-blocking socket for each HOST:PORT. Tries again while a server refuses, until `deadline`.
std::vector<int> dial(const std::vector<std::string>& addresses, Time deadline);

// Returns whether one of poll's `events` came before `deadline`.
bool wait_for(int descriptor, short events, Time deadline);

}  // namespace corvid
