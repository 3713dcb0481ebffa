#pragma once

// What `xsave` stores and `xrstor` loads, in both kinds of guest.
//
// A program may use AVX-512 without asking, and its C library's lazy binding then counts on these two to keep those
// registers. So if it asks for all three wide components, `xsave` adds them unless they hold only zeros, and `xrstor`
// loads or clears them. If it does not, both leave them alone.

#include <cstddef>
#include <cstdint>
#include <optional>

namespace simclock::cpu {

inline constexpr uint32_t kAnnouncedComponents = 0x07;  // x87, SSE and AVX.
inline constexpr uint32_t kWideComponents = 0xe0;

inline constexpr size_t kAvxAt = 576, kAvxBytes = 256;
// As on Intel's CPUs. The three follow each other.
inline constexpr size_t kWideAt = 1088, kCompactWideAt = kAvxAt + kAvxBytes, kWideBytes = 1600;
inline constexpr size_t kAreaBytes = 2696;

// Where this host's own `xsave` puts them, if it has them.
std::optional<size_t> wide_place_on_host();

}  // namespace simclock::cpu
