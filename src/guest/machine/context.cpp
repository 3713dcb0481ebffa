#include "guest/machine/context.h"

#include <algorithm>
#include <cstddef>
#include <cstring>

namespace simclock::machine {
namespace {

constexpr VectorState kInitial{};
constexpr uint64_t kAllComponents = VectorState::kX87 | VectorState::kSse | VectorState::kAvx;

// How Linux marks a signal frame's xsave area: `struct _fpx_sw_bytes` at the end of `reserved`, and a last word.
constexpr uint32_t kFrameMagic = 0x46505853;
constexpr uint32_t kFrameEndMagic = 0x46505845;
constexpr size_t kFrameMagicIndex = 12;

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
  static_assert(offsetof(VectorState, xmm) == 160 && offsetof(VectorState, ymm_high) == 576);
  registers.rflags = 0x202;
}

size_t Context::frame_state_size() { return sizeof(VectorState) + sizeof kFrameEndMagic; }

void Context::write_frame_state(MutableByteView to) const {
  VectorState state = portable_vector_state();
  const std::array<uint32_t, 5> marks{kFrameMagic, static_cast<uint32_t>(frame_state_size()), kAllComponents, 0,
                                      sizeof(VectorState)};
  std::ranges::copy(marks, &state.reserved[kFrameMagicIndex]);
  std::memcpy(to.data(), &state, sizeof state);
  std::memcpy(to.data() + sizeof state, &kFrameEndMagic, sizeof kFrameEndMagic);
}

void Context::read_frame_state(ByteView from) {
  reset_vector_state();
  std::memcpy(static_cast<void*>(&vector_), from.data(), std::min(from.size(), sizeof vector_));
  if (vector_.reserved[kFrameMagicIndex] != kFrameMagic) {
    vector_.components = VectorState::kX87 | VectorState::kSse;
  }
  // The guest may have written anything, and reserved bits would fault in our code.
  vector_.mxcsr &= kInitial.mxcsr_mask;
  vector_.header = {};
  settle_vector_state();
}

void Context::reset_vector_state() {
  vector_ = kInitial;
  extended_ = false;
  has_wide_state_ = false;
}

void Context::set_wide_state_aside(uint64_t frame) {
  // A handler that jumps out never takes its state back.
  constexpr size_t kMostAside = 16;
  std::erase_if(wide_states_aside_, [frame](const auto& aside) { return aside.first == frame; });
  if (has_wide_state_) {
    if (wide_states_aside_.size() == kMostAside) {
      wide_states_aside_.erase(wide_states_aside_.begin());
    }
    wide_states_aside_.emplace_back(frame, wide_state_);
  }
}

void Context::take_back_wide_state(uint64_t frame) {
  const auto aside = std::ranges::find(wide_states_aside_, frame, &std::pair<uint64_t, Bytes>::first);
  if (aside != wide_states_aside_.end()) {
    wide_state_ = std::move(aside->second);
    has_wide_state_ = true;
    wide_states_aside_.erase(aside);
  }
}

void Context::settle_vector_state() {
  keep_components(vector_, vector_.components);
  vector_.components = VectorState::kSse | (x87_is_initial(vector_) ? 0 : VectorState::kX87) |
                       (vector_.ymm_high == kInitial.ymm_high ? 0 : VectorState::kAvx);
  extended_ = vector_.components != VectorState::kSse;
}

VectorState Context::portable_vector_state() const {
  VectorState state = vector_;
  keep_components(state, extended_ ? kAllComponents : VectorState::kSse);
  // CPUs differ in when they record these.
  state.x87_opcode = 0;
  state.x87_instruction = 0;
  state.x87_operand = 0;
  state.mxcsr_mask = kInitial.mxcsr_mask;
  state.reserved = {};
  state.components = kAllComponents;
  return state;
}

}  // namespace simclock::machine
