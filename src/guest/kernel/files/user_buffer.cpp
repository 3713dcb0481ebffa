#include "guest/kernel/files/user_buffer.h"

#include <climits>
#include <cstring>
#include <tuple>

namespace simclock::kernel {
namespace {

// Linux's MAX_RW_COUNT.
constexpr size_t kLargestTransfer = 0x7ffff000;

}  // namespace

UserBuffer::UserBuffer(machine::UserBytes start, size_t size) : remaining_(std::min(size, kLargestTransfer)) {
  parts_.push_back({start.address, remaining_});
}

Result<UserBuffer> UserBuffer::from_iovec(machine::UserPtr<iovec> parts, size_t count) {
  static_assert(sizeof(Part) == sizeof(iovec));
  if (count > IOV_MAX) {
    return Errno{EINVAL};
  }
  UserBuffer buffer;
  if (count == 0) {
    return buffer;
  }
  buffer.parts_.resize(count);
  TRY(machine::copy_from_user({reinterpret_cast<uint8_t*>(buffer.parts_.data()), count * sizeof(Part)}, parts.address));
  for (Part& part : buffer.parts_) {
    if (part.size > SSIZE_MAX) {
      return Errno{EINVAL};
    }
    part.size = std::min(part.size, kLargestTransfer - buffer.remaining_);
    buffer.remaining_ += part.size;
  }
  return buffer;
}

UserBuffer UserBuffer::from_kernel(MutableByteView bytes) {
  UserBuffer buffer({reinterpret_cast<uint64_t>(bytes.data())}, bytes.size());
  buffer.in_kernel_ = true;
  return buffer;
}

template <class Move>
Status UserBuffer::advance(size_t count, Move move) {
  for (size_t done = 0; done < count;) {
    Part& part = parts_[current_];
    const size_t step = std::min(part.size, count - done);
    if (step > 0) {
      TRY(move(part.address, done, step));
    }
    part.address += step;
    part.size -= step;
    remaining_ -= step;
    done += step;
    if (part.size == 0) {
      ++current_;
    }
  }
  return {};
}

void UserBuffer::skip(size_t count) {
  std::ignore = advance(std::min(count, remaining_), [](uint64_t, size_t, size_t) { return Status{}; });
}

bool UserBuffer::aligned_to(size_t block) const {
  return in_kernel_ ||
         std::ranges::all_of(parts_, [&](const Part& part) { return (part.address | part.size) % block == 0; });
}

Status UserBuffer::copy_in(MutableByteView to) {
  return advance(to.size(), [&](uint64_t address, size_t done, size_t size) -> Status {
    if (!in_kernel_) {
      return machine::copy_from_user(to.subspan(done, size), address);
    }
    std::memcpy(to.data() + done, reinterpret_cast<const void*>(address), size);
    return {};
  });
}

Status UserBuffer::copy_out(ByteView from) {
  return advance(from.size(), [&](uint64_t address, size_t done, size_t size) -> Status {
    if (!in_kernel_) {
      return machine::copy_to_user(address, from.subspan(done, size));
    }
    std::memcpy(reinterpret_cast<void*>(address), from.data() + done, size);
    return {};
  });
}

}  // namespace simclock::kernel
