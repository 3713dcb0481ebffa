#pragma once

#include <cstdint>
#include <initializer_list>

#include "base/bytes.h"
#include "guest/machine/cpu/switch.h"

namespace simclock::machine {

// Puts together the few kinds of instruction that we place in a guest's memory.
class Assembler {
 public:
  static constexpr uint8_t kJump = 0xe9;

  explicit Assembler(uint64_t start) : start_(start) {}

  [[nodiscard]] uint64_t start() const { return start_; }
  [[nodiscard]] uint64_t here() const { return start_ + code_.size(); }
  [[nodiscard]] ByteView code() const { return code_; }

  void add(ByteView bytes) { append(code_, bytes); }
  void add(std::initializer_list<uint8_t> bytes) { append(code_, bytes); }
  void pad_to(size_t size) { code_.resize(size, kBreakpoint); }
  void jump(uint64_t target) { relative({kJump}, target); }

  // Both stop the thread at `guest_rip`, to go on from `resume_at`. The second keeps rcx and r11 in SwitchState.
  void leave_for_call(uint64_t guest_rip, uint64_t resume_at) {
    leave(&simclock_switch.call_entry, guest_rip, resume_at);
  }
  void leave_intact(uint64_t guest_rip, uint64_t resume_at) {
    absolute({0x48, 0x89, 0x0c, 0x25}, &simclock_switch.guest_rcx);
    absolute({0x4c, 0x89, 0x1c, 0x25}, &simclock_switch.guest_r11);
    leave(&simclock_switch.intact_entry, guest_rip, resume_at);
  }

 private:
  static constexpr uint8_t kBreakpoint = 0xcc;

  void leave(const void* entry_pointer, uint64_t guest_rip, uint64_t resume_at) {
    relative({0x48, 0x8d, 0x0d}, guest_rip);  // lea to rcx
    relative({0x4c, 0x8d, 0x1d}, resume_at);  // lea to r11
    absolute({0xff, 0x24, 0x25}, entry_pointer);
  }
  // Pointers must be below 2 GiB, as the worker's data is.
  void absolute(std::initializer_list<uint8_t> opcode, const void* target) {
    add(opcode);
    add(bytes_of(static_cast<uint32_t>(reinterpret_cast<uint64_t>(target))));
  }
  void relative(std::initializer_list<uint8_t> opcode, uint64_t target) {
    add(opcode);
    add(bytes_of(static_cast<uint32_t>(target - (here() + sizeof(uint32_t)))));
  }

  uint64_t start_;
  Bytes code_;
};

}  // namespace simclock::machine
