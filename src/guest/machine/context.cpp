#include "guest/machine/context.h"

#include <algorithm>
#include <cstddef>
#include <cstring>

#include "base/hash.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

constexpr VectorState kInitial{};

// How Linux marks a signal frame's xsave area: `struct _fpx_sw_bytes` at the end of `reserved`, and a last word.
constexpr uint32_t kFrameMagic = 0x46505853;
constexpr uint32_t kFrameEndMagic = 0x46505845;
constexpr size_t kFrameMagicIndex = 12;
constexpr size_t kFrameSizeIndex = 13;
constexpr size_t kNarrowFrameBytes = sizeof(VectorState) + sizeof kFrameEndMagic;
constexpr size_t kWideFrameBytes = cpu::kWideAt + cpu::kWideBytes + sizeof kFrameEndMagic;

bool x87_is_initial(const VectorState& state) {
  return std::memcmp(&state, &kInitial, offsetof(VectorState, mxcsr)) == 0 && state.x87_stack == kInitial.x87_stack;
}

// Makes each component outside `keep` initial.
void keep_components(VectorState& state, uint64_t keep) {
  if ((keep & VectorState::kX87) == 0) {
    std::memcpy(static_cast<void*>(&state), &kInitial, offsetof(VectorState, mxcsr));
    state.x87_stack = {};
  }
  if ((keep & VectorState::kSse) == 0) {
    state.xmm = {};
  }
  if ((keep & VectorState::kAvx) == 0) {
    state.ymm_high = {};
  }
}

}  // namespace

Context::Context() {
  static_assert(offsetof(VectorState, xmm) == 160 && offsetof(VectorState, ymm_high) == cpu::kAvxAt);
  registers.rflags = 0x202;
}

size_t Context::frame_state_size() const { return has_wide_state_ ? kWideFrameBytes : kNarrowFrameBytes; }

void Context::write_frame_state(MutableByteView to) const {
  VectorState state = portable_vector_state();
  const uint32_t size = frame_state_size(), end = size - sizeof kFrameEndMagic;
  const uint32_t wide = has_wide_state_ ? cpu::kWideComponents : 0;
  const std::array<uint32_t, 5> marks{kFrameMagic, size, cpu::kAnnouncedComponents | wide, 0, end};
  std::ranges::copy(marks, &state.reserved[kFrameMagicIndex]);
  state.components |= wide;
  std::memcpy(to.data(), &state, sizeof state);
  std::memcpy(to.data() + end, &kFrameEndMagic, sizeof kFrameEndMagic);
  if (has_wide_state_) {
    std::ranges::copy(wide_state_, to.data() + cpu::kWideAt);
  }
}

Status Context::read_frame_state(uint64_t address) {
  VectorState state = TRY(UserPtr<VectorState>{address}.read());
  const bool is_xsave_area = state.reserved[kFrameMagicIndex] == kFrameMagic;
  state.components = is_xsave_area ? state.components : VectorState::kX87 | VectorState::kSse;
  reset_vector_state();
  set_vector_state(state);
  if (is_xsave_area && state.reserved[kFrameSizeIndex] == kWideFrameBytes) {
    set_wide_state(TRY(UserPtr<WideState>{address + cpu::kWideAt}.read()));
  }
  return {};
}

void Context::set_vector_state(const VectorState& state) {
  vector_ = state;
  // The guest may have written anything, and reserved bits would fault in our code.
  vector_.mxcsr &= kInitial.mxcsr_mask;
  vector_.header = {};
  settle_vector_state();
}

void Context::set_wide_state(const WideState& state) {
  static constexpr WideState kZeros{};
  has_wide_state_ = state != kZeros;
  if (has_wide_state_) {
    wide_state_.assign(state.begin(), state.end());
  }
}

void Context::reset_vector_state() {
  vector_ = kInitial;
  extended_ = false;
  has_wide_state_ = false;
}

uint64_t Context::hash_vector_state(uint64_t seed) const {
  const uint64_t narrow = hash64(bytes_of(portable_vector_state()), seed);
  return has_wide_state_ ? hash64(wide_state_, narrow) : narrow;
}

void Context::settle_vector_state() {
  keep_components(vector_, vector_.components);
  vector_.components = VectorState::kSse | (x87_is_initial(vector_) ? 0 : VectorState::kX87) |
                       (vector_.ymm_high == kInitial.ymm_high ? 0 : VectorState::kAvx);
  extended_ = vector_.components != VectorState::kSse;
}

VectorState Context::portable_vector_state() const {
  VectorState state = vector_;
  keep_components(state, extended_ ? cpu::kAnnouncedComponents : VectorState::kSse);
  // CPUs differ in when they record these.
  state.x87_opcode = 0;
  state.x87_instruction = 0;
  state.x87_operand = 0;
  state.mxcsr_mask = kInitial.mxcsr_mask;
  state.reserved = {};
  state.components = cpu::kAnnouncedComponents;
  return state;
}

}  // namespace simclock::machine
