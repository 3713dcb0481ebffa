#pragma once

#include <cstddef>
#include <cstdint>

namespace simclock {

inline constexpr size_t kCacheLine = 64;

// With dozens of guests to a core nearly everything is cold, and misses cost little only when they overlap.
inline void prefetch(const void* start, size_t size) {
  const auto end = reinterpret_cast<uintptr_t>(start) + size;
  for (uintptr_t line = reinterpret_cast<uintptr_t>(start) & ~(kCacheLine - 1); line < end; line += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));
  }
  asm volatile("");  // GCC takes a function that only prefetches for one with no effect, and drops calls to it.
}

template <class T>
void prefetch(const T& object) {
  prefetch(&object, sizeof object);
}

}  // namespace simclock
