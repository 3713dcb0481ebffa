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

// With no loop, whose end would be mispredicted.
template <size_t kCount>
void prefetch_lines(const void* start) {
#pragma GCC unroll 32
  for (size_t line = 0; line < kCount; ++line) {
    __builtin_prefetch(static_cast<const char*>(start) + line * kCacheLine);
  }
  asm volatile("");
}

template <class T>
void prefetch(const T& object) {
  prefetch_lines<(sizeof(T) + kCacheLine - 1) / kCacheLine>(&object);
  if constexpr ((sizeof(T) - 1) % kCacheLine >= alignof(T)) {
    prefetch_lines<1>(reinterpret_cast<const char*>(&object) + sizeof(T) - 1);
  }
}

}  // namespace simclock
