#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace corvid {

inline constexpr size_t kExtentBytes = 64 << 10;
inline constexpr uint64_t kExtentsInObject = 16;

// Names what one extent of an object holds. Its bytes follow from this, so any client can check what any other wrote.
struct Label {
  uint64_t object = 0;
  uint64_t extent = 0;
  uint64_t write = 0;  // No two writes have one number, and 0 is for what was loaded.
};

// An extent is blocks of 4 KiB. An object's first block, and a write's, is a header that no other shares. If
// `is_pooled`, the other blocks are drawn from 256 MiB of random bytes, and otherwise none of them is shared either.
struct Contents {
  uint64_t seed = 1;
  bool is_pooled = true;

  void fill(const Label& label, std::span<char> extent) const;
  // Which write these bytes are, if they are all of one write to that place.
  [[nodiscard]] std::optional<uint64_t> write_in(uint64_t object, uint64_t extent, std::span<const char> bytes) const;
};

}  // namespace corvid
