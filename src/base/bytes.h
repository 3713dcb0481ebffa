#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

namespace simclock {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableByteView = std::span<uint8_t>;

inline ByteView as_view(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }
inline std::string_view as_text(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

template <class T>
ByteView bytes_of(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof value};
}

template <class T>
MutableByteView mutable_bytes_of(T& value) {
  return {reinterpret_cast<uint8_t*>(&value), sizeof value};
}

// Reads a value that need not be aligned.
template <class T>
T load(const uint8_t* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

// Gives the end of the copy. In GCC 12's library, std::ranges::copy from const bytes is a loop over single bytes.
inline uint8_t* copy_bytes(ByteView from, uint8_t* to) { return std::copy_n(from.data(), from.size(), to); }

inline void append(Bytes& to, ByteView more) { to.insert(to.end(), more.begin(), more.end()); }

// Both throw when they cannot move every byte.
class ByteSink {
 public:
  virtual ~ByteSink() = default;
  virtual void write(ByteView bytes) = 0;
  struct Origin {
    uint64_t address = 0;  // As the program knows it.
    int process = 0;       // The host's, if that watches them for writes.
  };
  // Whole pages of memory. A sink may store only how they have changed.
  virtual void write_pages(Origin /*origin*/, ByteView pages) { write(pages); }
  // For pages that nobody has written to since they were last saved. If it returns false, the sink needs their bytes.
  virtual bool repeat_pages(Origin /*origin*/, size_t /*bytes*/) { return false; }
  // For bytes that are dear to fetch and seldom change. `name` is a hash that differs whenever they do, and
  // `write_them` writes them to this sink. A sink that still has what was written under that name need not call it.
  virtual void write_named(uint64_t /*name*/, const std::function<void()>& write_them) { write_them(); }
};

class ByteSource {
 public:
  virtual ~ByteSource() = default;
  virtual void read(MutableByteView bytes) = 0;
};

}  // namespace simclock
