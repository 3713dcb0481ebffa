#pragma once

// The only way into a guest's memory. It reaches the address space of the thread whose call is being handled, so
// timers and packet handlers may not use it.

#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>

#include "base/bytes.h"
#include "base/result.h"
#include "guest/machine/page_access.h"

namespace simclock::machine {

// Both fail with EFAULT.
Status copy_from_user(MutableByteView to, uint64_t from);
Status copy_to_user(uint64_t to, ByteView from);
// Fails with ENAMETOOLONG if there is no terminator within `limit` bytes.
Result<std::string> read_user_string(uint64_t from, size_t limit);
// Where an operand of at most a page has to wait for the disk. A copy would not wait, so whatever carries out an
// instruction for a thread asks this first.
std::optional<uint64_t> find_awaited_byte(uint64_t address, size_t size, PageAccess access);

template <class T>
struct UserPtr {
  uint64_t address = 0;

  explicit operator bool() const { return address != 0; }
  UserPtr operator+(size_t index) const { return {address + index * sizeof(T)}; }
  template <class U>
  [[nodiscard]] UserPtr<U> as() const {
    return {address};
  }

  Result<T> read() const {
    T value;
    TRY(copy_from_user(mutable_bytes_of(value), address));
    return value;
  }
  // Padding goes along, so zero the value first: a stale byte of ours would make the run unrepeatable.
  Status write(const T& value) const { return copy_to_user(address, bytes_of(value)); }
  // For results that a caller may decline with a null pointer.
  Status write_if_set(const T& value) const { return address != 0 ? write(value) : Status{}; }
};

using UserBytes = UserPtr<uint8_t>;
using UserString = UserPtr<char>;

}  // namespace simclock::machine
