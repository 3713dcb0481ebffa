#pragma once

// For what the coordinator sends to every host: a large run's routes are 19 MB, and a tenth of that compressed.

#include <string>
#include <string_view>

namespace simclock::cluster {

std::string compress(std::string_view plain);
// Throws std::runtime_error if it is not what compress made.
std::string decompress(std::string_view compressed);

}  // namespace simclock::cluster
