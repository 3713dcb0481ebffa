#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace simclock {

// zstd's levels: lower is faster.
std::string compress(std::string_view plain, int level = 1);
// What it has in common with `earlier` takes next to no room. Decompressing needs the same `earlier`.
std::string compress_after(std::string_view earlier, std::string_view plain);
// Throws std::runtime_error if it is not what those made, or would be longer than `limit`.
std::string decompress(std::string_view compressed, size_t limit = SIZE_MAX, std::string_view earlier = {});

// Passes on the result of a call to zstd. Throws std::runtime_error, saying that `what` is damaged, if it is an error.
size_t checked_zstd(size_t result, const char* what);

}  // namespace simclock
