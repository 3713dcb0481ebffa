#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "base/footprint.h"
#include "base/result.h"
#include "cpu/xsave_area.h"

namespace simclock::machine {

// The first eighteen are in the order of Linux's sigcontext.
struct Registers {
  uint64_t r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, rflags;
  uint64_t fs_base, gs_base;
};

// The x87, SSE and AVX registers in the layout of `xsave`, which up to here is the same on every CPU.
struct alignas(64) VectorState {
  static constexpr uint64_t kX87 = 1, kSse = 2, kAvx = 4;

  uint16_t x87_control = 0x37f;
  uint16_t x87_status = 0;
  uint16_t x87_tags = 0;
  uint16_t x87_opcode = 0;
  uint64_t x87_instruction = 0;
  uint64_t x87_operand = 0;
  uint32_t mxcsr = 0x1f80;
  uint32_t mxcsr_mask = 0xffff;
  std::array<uint8_t, 128> x87_stack{};
  std::array<uint8_t, 256> xmm{};
  std::array<uint32_t, 24> reserved{};
  uint64_t components = kSse;
  std::array<uint64_t, 7> header{};
  std::array<uint8_t, 256> ymm_high{};
};

// A stopped thread's whole CPU state. It lives in the arena, and a copy of it starts a clone.
// After a system call `rip` is just past the `syscall` instruction.
class Context {
 public:
  using WideState = std::array<uint8_t, cpu::kWideBytes>;

  Context();

  Registers registers{};
  uint32_t steps_to_find_spin = 0;  // Unless 0, a look of this many is due.

  // The vector and x87 state as a signal frame holds it: the same bytes on every host, however the thread stopped.
  // It is an xsave area, so the frame aligns it to 64 bytes and sets UC_FP_XSTATE.
  // AVX-512's registers, which guests are not told of, follow its end if the thread has anything in them.
  [[nodiscard]] size_t frame_state_size() const;
  void write_frame_state(MutableByteView to) const;
  // From the guest's memory.
  Status read_frame_state(uint64_t address);
  void reset_vector_state();
  // Of all the vector and x87 registers.
  [[nodiscard]] uint64_t hash_vector_state(uint64_t seed = 0) const;
  [[nodiscard]] VectorState portable_vector_state() const;
  void set_vector_state(const VectorState& state);
  // AVX-512's registers. Empty if they hold only zeros.
  [[nodiscard]] ByteView wide_state() const { return has_wide_state_ ? ByteView(wide_state_) : ByteView(); }
  void set_wide_state(const WideState& state);

  // Adds what an ordinary switch touches.
  void trace_footprint(Footprint& footprint) const {
    footprint.add(this, reinterpret_cast<const char*>(&vector_.mxcsr + 1) - reinterpret_cast<const char*>(this));
    footprint.add(vector_.xmm);
  }

 private:
  friend class HostCpu;

  // Gives unused components their initial values, and decides `extended_`.
  void settle_vector_state();

  // switch.S knows the offsets of these.
  bool extended_ = false;  // Otherwise only `xmm` and `mxcsr` count, and the rest is in its initial state.
  bool has_wide_state_ = false;
  VectorState vector_;
  Bytes wide_state_;  // AVX-512 registers, for a program that uses them without asking.

 public:
  // These two follow only translated code.
  uint32_t x87_site = 0;  // Of the last x87 instruction, as `fnstenv` gives it.
  uint32_t pauses = 0;    // In its last run.

  uint32_t length_of_wait = 0;  // For a lock, so far, in bursts and pauses.

  // For finding a wait with no `pause`, on several cores.
  enum class Wait : uint8_t { kNone, kOnOwnMemory, kOnSharedMemory };
  uint32_t state_at_last_stop = 0;  // A hash of its registers, if that burst used up its budget.
  Wait wait = Wait::kNone;
  std::optional<bool> polls;  // Whether the loop does in which it was last stopped, once it has been there twice.
  uint64_t last_stop = 0;
};

}  // namespace simclock::machine
