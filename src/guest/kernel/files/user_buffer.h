#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "guest/machine/layout.h"
#include "guest/machine/user_memory.h"

namespace simclock::kernel {

class LentBytes;

// A cursor over the bytes that a read fills or a write takes: one stretch of guest memory, an iovec, or our own memory.
class UserBuffer {
 public:
  UserBuffer(machine::UserBytes start, size_t size);
  static Result<UserBuffer> from_iovec(machine::UserPtr<iovec> parts, size_t count);
  static UserBuffer from_kernel(MutableByteView bytes, const LentBytes* lent = nullptr);

  [[nodiscard]] size_t remaining() const { return remaining_; }
  // Whether it reaches past the addresses that any program can have, which fails a call before it moves a byte.
  [[nodiscard]] bool out_of_range() const { return out_of_range_; }
  void skip(size_t count);
  // Leaves at most `count` bytes to go.
  void limit(size_t count) { remaining_ = std::min(remaining_, count); }
  // Bytes past the next `count` can no longer be reached.
  void spoil_after(size_t count);
  // Whether every address and length is a multiple of `block`, as O_DIRECT demands.
  [[nodiscard]] bool aligned_to(size_t block) const;
  // Each moves all of its argument, which may not exceed remaining(), and advances. They fail with EFAULT.
  Status copy_in(MutableByteView to);
  Status copy_out(ByteView from);
  // These stop at the first byte that cannot be reached, and give the number before it.
  size_t copy_in_until_fault(MutableByteView to);
  size_t copy_out_until_fault(ByteView from);
  [[nodiscard]] bool may_be_lent() const { return lent_ != nullptr; }
  // For the last `count` bytes that were taken from it, which are now at that place.
  void pass_on_loans(size_t count, LentBytes& to, uint64_t place) const;
  // Where its next `count` bytes lie.
  [[nodiscard]] std::vector<machine::Range> ranges(size_t count) const;

 private:
  UserBuffer() = default;

  // Hands `move` each stretch of the next `count` bytes, with how many came before it.
  template <class Move>
  Status advance(size_t count, Move move);
  template <class View>
  size_t copy_until_fault(View bytes, Status (UserBuffer::*copy)(View));

  struct Part {
    uint64_t address;
    size_t size;
  };
  boost::container::small_vector<Part, 4> parts_;
  size_t current_ = 0;
  size_t remaining_ = 0;
  const LentBytes* lent_ = nullptr;
  bool in_kernel_ = false;
  bool out_of_range_ = false;
};

}  // namespace simclock::kernel
