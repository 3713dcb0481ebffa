#include "guest/machine/observers/spin_finder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <span>

#include "base/hash.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

constexpr uint64_t kArithmeticFlags = 0x8d5;

std::optional<uint64_t> hash_memory(uint64_t address, size_t size, uint64_t hash) {
  std::array<uint8_t, sizeof(VectorState)> room;
  const MutableByteView value = std::span(room).first(std::min(size, room.size()));
  return size <= room.size() && copy_from_user(value, address) ? std::optional(hash64(value, hash)) : std::nullopt;
}

}  // namespace

uint32_t SpinFinder::steps_for_look(uint32_t nth) {
  return std::min(kShortestLook << (std::countr_zero(nth | 1U << 20) / 3 * 3), kLongestLook);
}

void SpinFinder::see(const SeenInstruction& sighting, const Registers& registers) {
  if (!wants_more()) {
    return;
  }
  std::optional<uint64_t> inputs = context_.hash_vector_state();
  for (const SeenInstruction::Access& access : sighting.accesses) {
    inputs = inputs ? hash_memory(access.place.address(registers), access.bytes, *inputs) : inputs;
  }
  if (!inputs || sighting.reaches_other_memory) {
    most_steps_ = 0;
    return;
  }
  Registers portable = registers;
  portable.rflags &= ~kArithmeticFlags;  // CPUs differ in those that an instruction leaves undefined.
  steps_.push_back({hash64(bytes_of(portable)), *inputs});
  if (const size_t period = steps_.size() == most_steps_ || std::has_single_bit(steps_.size()) ? repeating_tail() : 0) {
    spin_ = std::ranges::min(std::span(steps_).last(period), {}, &Step::registers).registers;
  }
}

size_t SpinFinder::repeating_tail() const {
  for (ptrdiff_t period = 1; 2 * period < std::ssize(steps_); ++period) {
    if (std::equal(steps_.rbegin(), steps_.rbegin() + period + 1, steps_.rbegin() + period)) {
      return period;
    }
  }
  return 0;
}

}  // namespace simclock::machine
