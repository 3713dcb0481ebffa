#include "guest/kernel/files/user_buffer.h"
#include "guest/kernel/files/tree/lent_bytes.h"
#include "guest/machine/layout.h"

#include <climits>
#include <cstring>
#include <tuple>

namespace simclock::kernel {
namespace {

// Linux's MAX_RW_COUNT.
constexpr size_t kLargestTransfer = 0x7ffff000;

bool is_out_of_range(uint64_t address, size_t size) {
  return size > machine::kUserAddressLimit || address > machine::kUserAddressLimit - size;
}

}  // namespace

UserBuffer::UserBuffer(machine::UserBytes start, size_t size)
    : remaining_(std::min(size, kLargestTransfer)), out_of_range_(is_out_of_range(start.address, size)) {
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
    buffer.out_of_range_ |= is_out_of_range(part.address, part.size);
  }
  return buffer;
}

UserBuffer UserBuffer::from_kernel(MutableByteView bytes, const LentBytes* lent) {
  UserBuffer buffer({reinterpret_cast<uint64_t>(bytes.data())}, bytes.size());
  buffer.in_kernel_ = true;
  buffer.lent_ = lent;
  return buffer;
}

void UserBuffer::pass_on_loans(size_t count, LentBytes& to, uint64_t place) const {
  if (may_be_lent()) {
    to.pass_on(place, *lent_, parts_.front().address - count, count);
  }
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

std::vector<machine::Range> UserBuffer::ranges(size_t count) const {
  std::vector<machine::Range> ranges;
  std::ignore = UserBuffer(*this).advance(count, [&](uint64_t address, size_t /*done*/, size_t size) {
    ranges.push_back({address, address + size});
    return Status{};
  });
  return ranges;
}

void UserBuffer::skip(size_t count) {
  std::ignore = advance(std::min(count, remaining_), [](uint64_t, size_t, size_t) { return Status{}; });
}

void UserBuffer::spoil_after(size_t count) {
  if (count >= remaining_) {
    return;
  }
  const std::vector<machine::Range> sound = ranges(count);
  parts_.clear();
  current_ = 0;
  for (const machine::Range range : sound) {
    parts_.push_back({range.start, range.size()});
  }
  parts_.push_back({machine::page_ceil(machine::kUserAddressLimit), remaining_ - count});
}

bool UserBuffer::aligned_to(size_t block) const {
  return in_kernel_ ||
         std::ranges::all_of(parts_, [&](const Part& part) { return (part.address | part.size) % block == 0; });
}

template <class View>
size_t UserBuffer::copy_until_fault(View bytes, Status (UserBuffer::*copy)(View)) {
  const size_t before = remaining_;
  // The cursor stays at the start of a part that fails, which is then taken a page at a time.
  for (bool going = !(this->*copy)(bytes); going && before - remaining_ < bytes.size();) {
    const View rest = bytes.subspan(before - remaining_);
    const auto part = std::find_if(parts_.begin() + static_cast<ptrdiff_t>(current_), parts_.end(),
                                   [](const Part& each) { return each.size > 0; });
    const size_t in_page = machine::kPageSize - part->address % machine::kPageSize;
    going = static_cast<bool>((this->*copy)(rest.first(std::min({rest.size(), part->size, in_page}))));
  }
  return before - remaining_;
}

size_t UserBuffer::copy_in_until_fault(MutableByteView to) { return copy_until_fault(to, &UserBuffer::copy_in); }

size_t UserBuffer::copy_out_until_fault(ByteView from) { return copy_until_fault(from, &UserBuffer::copy_out); }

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
