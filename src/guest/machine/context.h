#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace simclock::machine {

// The first eighteen are in the order of Linux's sigcontext.
struct Registers {
  uint64_t r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, rflags;
  uint64_t fs_base, gs_base;
};

// A stopped thread's whole CPU state. It lives in the arena, and a copy of it starts a clone.
// After a system call `rip` is just past the guest's own `syscall` instruction, rewritten or not.
class Context {
 public:
  Context();

  Registers registers{};

  // The vector and x87 state as a signal frame holds it: the same bytes on every host, however the thread stopped.
  static size_t frame_state_size();
  void write_frame_state(MutableByteView to) const;
  void read_frame_state(ByteView from);
  void reset_vector_state();
};

}  // namespace simclock::machine
