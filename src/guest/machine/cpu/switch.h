#pragma once

// What switch.S and user_copy.S share with the C++ around them.

#include <signal.h>

#include <cstddef>
#include <cstdint>

#include "guest/machine/context.h"

namespace simclock::machine {

// How guest code left. The first two are from the vDSO, run in place. kIntact is from translated code.
enum class Exit : uint32_t { kCall, kClockRead, kIntact, kSignal, kUnresumable };

// One for each host process.
struct alignas(64) SwitchState {
  Context* context;
  uint64_t worker_stack;
  uint64_t worker_fs_base;
  uint64_t resume_address;
  uint64_t guest_stack;
  uint64_t gs_base;
  uint8_t in_guest;  // Also the selector of Syscall User Dispatch.
  bool can_ask_state_in_use;
  bool has_avx512;
  uint8_t* wide_image;     // If set, leaving by an entry saves the AVX-512 registers there, as xsave lays them out.
  uint64_t guest_fs_base;  // As code that runs in place has left it.
  uint64_t guest_rcx;      // Code that leaves by simclock_intact_entry puts these two here first.
  uint64_t guest_r11;
  uint64_t copy_fault_address;  // Where and how simclock_copy last failed.
  int copy_fault_signal;
};

}  // namespace simclock::machine

extern "C" {

extern simclock::machine::SwitchState simclock_switch;

// See enter_guest.
void simclock_enter();
extern const char simclock_enter_end[];
// Makes enter_guest return, from a signal handler.
[[noreturn]] void simclock_leave(simclock::machine::Exit exit);
// Guest code jumps to these with its `rip` in rcx. They lose r11.
void simclock_call_entry();
void simclock_clock_entry();
void simclock_intact_entry();
// Puts the x87 unit in its initial state if the worker has used it.
void simclock_clean_x87();

// The handler of every signal. It calls simclock_handle_signal with the worker's thread pointer.
void simclock_signal_entry(int, siginfo_t*, void*);
void simclock_signal_return();

// Returns false if it faults: the handler moves on from any instruction up to simclock_copy_failed to there.
bool simclock_copy(void* to, const void* from, size_t size);
extern const char simclock_copy_failed[];
}

namespace simclock::machine {

// Runs guest code from `address`. With an `image`, those components are loaded from it and not from the context.
// It is a call made of jumps, so that the guest's own returns are still predicted.
inline Exit enter_guest(Context* context, uint64_t address, const void* image, uint32_t components) {
  Exit exit{};
  asm volatile("lea -128(%%rsp), %%rsp; lea 1f(%%rip), %%rax; push %%rax; jmp simclock_enter; 1: lea 128(%%rsp), %%rsp"
               : "=a"(exit), "+D"(context), "+S"(address), "+d"(image), "+c"(components)
               :
               : "r8", "r9", "r10", "r11", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8",
                 "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15", "cc", "memory");
  return exit;
}

}  // namespace simclock::machine
