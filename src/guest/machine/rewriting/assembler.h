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
  enum Register : uint8_t { kRax = 0, kRcx = 1 };

  explicit Assembler(uint64_t start) : start_(start) {}

  [[nodiscard]] uint64_t start() const { return start_; }
  [[nodiscard]] uint64_t here() const { return start_ + code_.size(); }
  [[nodiscard]] ByteView code() const { return code_; }

  void add(ByteView bytes) { append(code_, bytes); }
  void add(std::initializer_list<uint8_t> bytes) { append(code_, bytes); }
  void pad_to(size_t size) { code_.resize(size, kBreakpoint); }
  void jump(uint64_t target) { relative({kJump}, target); }
  void jump_if(uint8_t condition, uint64_t target) { relative({0x0f, static_cast<uint8_t>(0x80 | condition)}, target); }

  // A jump forward is known by where it ends, and is aimed later.
  uint64_t short_jump(uint8_t opcode) {
    add({opcode, 0});
    return here();
  }
  void aim_short_here(uint64_t jump_end) { code_[jump_end - start_ - 1] = here() - jump_end; }
  void aim_here(uint64_t jump_end) {
    copy_bytes(bytes_of(static_cast<uint32_t>(here() - jump_end)), &code_[jump_end - start_ - sizeof(uint32_t)]);
  }

  // Pointers must be below 2 GiB, as the worker's data is.
  void absolute(std::initializer_list<uint8_t> opcode, const void* target) {
    add(opcode);
    add(bytes_of(static_cast<uint32_t>(reinterpret_cast<uint64_t>(target))));
  }
  void load(Register to, const uint64_t* from) {
    absolute({0x48, 0x8b, static_cast<uint8_t>(to << 3 | 4), 0x25}, from);
  }
  void store(Register from, uint64_t* to) { absolute({0x48, 0x89, static_cast<uint8_t>(from << 3 | 4), 0x25}, to); }
  void set(Register to, uint64_t value) {
    add({0x48, static_cast<uint8_t>(0xb8 | to)});
    add(bytes_of(value));
  }
  void store_constant(uint32_t* to, uint32_t value) {
    absolute({0xc7, 0x04, 0x25}, to);
    add(bytes_of(value));
  }
  void store_constant(uint64_t* to, uint64_t value) {
    store_constant(reinterpret_cast<uint32_t*>(to), value);
    store_constant(reinterpret_cast<uint32_t*>(to) + 1, value >> 32);
  }

  // Both stop the thread at `guest_rip`, to go on from `resume_at`. The second keeps rcx and r11 in SwitchState.
  void leave_for_call(uint64_t guest_rip, uint64_t resume_at) {
    leave(&simclock_switch.call_entry, guest_rip, resume_at);
  }
  void leave_intact(uint64_t guest_rip, uint64_t resume_at) {
    store(kRcx, &simclock_switch.guest_rcx);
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
  void relative(std::initializer_list<uint8_t> opcode, uint64_t target) {
    add(opcode);
    add(bytes_of(static_cast<uint32_t>(target - (here() + sizeof(uint32_t)))));
  }

  uint64_t start_;
  Bytes code_;
};

}  // namespace simclock::machine
