#include "guest/kernel/memory/held_bytes.h"

#include <bit>
#include <utility>

#include "base/content_id.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kMostWaitingInArena = uint64_t{1} << 30;
constexpr uint64_t kBytesOfARecord = 320;    // What stays in the arena, with a sender's longest name.
constexpr uint64_t kOnlyZeros = UINT64_MAX;  // A place that takes no room.

}  // namespace

uint64_t Overflow::add(ByteView bytes) {
  if (is_all_zeros(bytes)) {
    return kOnlyZeros;
  }
  const size_t room = std::bit_ceil(bytes.size());
  std::vector<uint64_t>& free = free_places_[room];
  if (free.empty()) {
    free.push_back(std::exchange(end_, end_ + room));
  }
  const uint64_t place = free.back();
  free.pop_back();
  file_.write(place, bytes);
  return place;
}

void Overflow::remove(uint64_t place, size_t size) {
  if (place != kOnlyZeros) {
    free_places_[std::bit_ceil(size)].push_back(place);
  }
}

ByteView Overflow::read(uint64_t place, size_t size) {
  last_read_.assign(size, 0);
  if (place != kOnlyZeros) {
    file_.read(place, last_read_);
  }
  return last_read_;
}

HeldBytes::HeldBytes(BufferMemory& memory, Bytes bytes, uint64_t cost) : size_(bytes.size()) {
  if (memory.bytes_in_arena() < kMostWaitingInArena) [[likely]] {
    charge_ = {memory, cost};
    bytes_ = std::move(bytes);
    return;
  }
  charge_ = {memory, cost, cost - kBytesOfARecord};
  overflow_ = memory.overflow();
  place_ = overflow_->add(bytes);
}

HeldBytes& HeldBytes::operator=(HeldBytes&& other) noexcept {
  charge_ = std::move(other.charge_);
  std::swap(bytes_, other.bytes_);
  std::swap(overflow_, other.overflow_);
  std::swap(place_, other.place_);
  std::swap(size_, other.size_);
  return *this;
}

HeldBytes::~HeldBytes() {
  if (overflow_) {
    overflow_->remove(place_, size_);
  }
}

Bytes HeldBytes::take() {
  if (!overflow_) {
    return std::move(bytes_);
  }
  const ByteView bytes = view();
  return {bytes.begin(), bytes.end()};
}

}  // namespace simclock::kernel
