#pragma once

// Looks into what gzip, zlib, zstd, xz or bzip2 has packed: on its own, or in a tar file, a zip file or a pack of
// git's.

#include <functional>
#include <string_view>

namespace simclock {

inline constexpr size_t kBytesThatShowPacking = 512;

// By a file's first bytes.
[[nodiscard]] bool is_packed(std::string_view start);

// Gives each stream to `sink` in parts, for as long as that returns true, and asks `is_done` after each stream.
void for_each_packed_stream(std::string_view file, const std::function<bool(std::string_view)>& sink,
                            const std::function<bool()>& is_done);

// Whether `test` holds for any stream in the file, or in one that is packed within it. The file may be cut short. It
// gives up once it has unpacked `most_bytes`.
[[nodiscard]] bool is_in_packed_stream(std::string_view file, size_t most_bytes,
                                       const std::function<bool(std::string_view)>& test);

}  // namespace simclock
