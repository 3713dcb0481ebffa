#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace simclock {

// zstd's levels: lower is faster.
std::string compress(std::string_view plain, int level = 1);
// Throws std::runtime_error if it is not what compress made, or would be longer than `limit`.
std::string decompress(std::string_view compressed, size_t limit = SIZE_MAX);

// Passes on the result of a call to zstd. Throws std::runtime_error, saying that `what` is damaged, if it is an error.
size_t checked_zstd(size_t result, const char* what);

}  // namespace simclock
