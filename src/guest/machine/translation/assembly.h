#pragma once

// What the Emitter's parts share: the assembler, and its commonest phrases.

#include <asmjit/x86.h>
#include <cpuid.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/error.h"
#include "cpu/model.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/translation/emitter.h"

namespace simclock::machine::translation {

namespace x86 = asmjit::x86;
using asmjit::Imm;
using x86::ecx;
using x86::r10;
using x86::r10d;
using x86::r11;
using x86::r14;
using x86::rax;
using x86::rcx;
using x86::rsp;

inline constexpr uint8_t kRcx = 1, kR10 = 10, kR11 = 11, kR14 = 14;
inline constexpr uint32_t kJumpBytes = 5, kConditionalJumpBytes = 6, kShortJumpBytes = 2;

// One assembler spans all translated code, and writes straight into it, through its writable mapping.
class CodeWriter : public x86::Assembler, asmjit::ErrorHandler {
 public:
  void prepare(uint8_t* writable) {
    holder_.init(asmjit::Environment::host(), kTranslations.start);
    holder_.setErrorHandler(this);
    holder_.textSection()->buffer() = {writable, kTranslations.size(), kTranslations.size(),
                                       asmjit::CodeBufferFlags::kIsExternal | asmjit::CodeBufferFlags::kIsFixed};
    holder_.attach(this);
  }

  [[nodiscard]] CodeAddress here() const { return kTranslations.start + offset(); }
  void move_to(CodeAddress address) { _bufferPtr = writable(address); }
  // Replaces the four bytes that end there.
  void patch(CodeAddress end, uint32_t word) { std::memcpy(writable(end) - sizeof word, &word, sizeof word); }
  void put(ByteView bytes) { _bufferPtr = std::copy(bytes.begin(), bytes.end(), _bufferPtr); }
  // Each of these has a 32-bit distance, so that it can be aimed elsewhere.
  void jump(CodeAddress target) { put_branch(std::array<uint8_t, 1>{0xe9}, target); }
  void jump_if(x86::CondCode condition, CodeAddress target) {
    put_branch(std::array<uint8_t, 2>{0x0f, static_cast<uint8_t>(0x80 | static_cast<int>(condition))}, target);
  }

 private:
  [[nodiscard]] uint8_t* writable(CodeAddress address) const { return _bufferData + (address - kTranslations.start); }
  // These are half of what is assembled, and need none of the assembler's thought.
  void put_branch(ByteView opcode, CodeAddress target) {
    put(opcode);
    _bufferPtr += sizeof target;
    patch(here(), target - here());
  }
  void handleError(asmjit::Error, const char* message, BaseEmitter*) override {
    fatal(std::string("a translation could not be assembled: ") + message);
  }

  asmjit::CodeHolder holder_;
};

inline CodeWriter assembler;

// Recent CPUs forward a store to a load in one cycle if they are rip-relative, and in seven if they are absolute.
template <class T>
x86::Mem at(const T& variable) {
  return x86::ptr_rel(reinterpret_cast<uint64_t>(&variable), sizeof variable);  // NOLINT(bugprone-sizeof-expression)
}

template <class T, size_t size>
x86::Mem entry_of(const std::array<T, size>& table, const x86::Gp& index) {
  return x86::ptr_abs(reinterpret_cast<uint64_t>(table.data()), index, std::countr_zero(sizeof(T)), sizeof(T));
}

inline bool fits_32_bits(int64_t value) { return value == static_cast<int32_t>(value); }

inline void spill_rcx(CodeWriter& a) { a.mov(at(simclock_switch.guest_rcx), rcx); }
inline void restore_rcx(CodeWriter& a) { a.mov(rcx, at(simclock_switch.guest_rcx)); }

// With rcx spilt.
inline void leave(CodeWriter& a) {
  a.mov(at(simclock_switch.guest_r11), r11);
  a.jmp(Imm(simclock_intact_entry));
}

// Unlike other arithmetic, crc32 leaves the flags alone.
inline void hash_r10(CodeWriter& a) {
  a.mov(ecx, at(Translations::tables().seed));
  a.crc32(ecx, r10d);
}

// Functions are aligned, so their low bits would collide. The cases of a switch are not, and are often mispredicted.
inline void index_first_table(CodeWriter& a, Lookup lookup) {
  if (lookup == kByCall) {
    hash_r10(a);
  }
  a.movzx(ecx, lookup == kByCall ? x86::cx : x86::r10w);
}

inline x86::Mem landing_for_r10(CodeWriter& a, Lookup lookup) {
  index_first_table(a, lookup);
  return entry_of(Translations::lookups().first[lookup], rcx);
}

inline int32_t step_of(int32_t work) { return static_cast<int32_t>(Gauge::step(work)); }

// What index_by_gauge gives, but for its low 16 bits, while there is budget left.
inline constexpr uint64_t kIndexWithinBudget = (Gauge::kUsedUp >> Gauge::kShift) - Lookups::kEntries;

// Makes rcx an index of `low_bits`, that is one table further on once the budget is used up.
inline void index_by_gauge(CodeWriter& a, const x86::Gp& low_bits) {
  a.shrx(rcx, r11, r11);
  a.mov(x86::cx, low_bits.r16());
}

// The branches that test rcx, and not the flags, are all short. This gives them a way on that costs the straight path
// only a no-op, in whose operand it lies.
inline CodeAddress add_hidden_jump(CodeWriter& a, CodeAddress target) {
  constexpr std::array<uint8_t, 3> kStartOfLongNop{0x0f, 0x1f, 0x84};
  a.put(kStartOfLongNop);
  a.jump(target);
  return a.here() - kJumpBytes;
}

// It leaves the flags alone, but not rcx.
inline void jump_if_used_up(CodeWriter& a, const x86::Gp& gauge, CodeAddress target) {
  constexpr int kByteThatTurnsZero = 6;
  a.rorx(rcx, gauge, 8 * kByteThatTurnsZero);
  a.movzx(ecx, x86::cl);
  a.jecxz(rcx, Imm(add_hidden_jump(a, target)));
}

// `loop` tests rcx without a taken branch, but is quick only on AMD's CPUs.
inline bool is_loop_quick() {
  static const bool is_quick = cpu::host_cpuid(0, 0).ebx == signature_AMD_ebx;
  return is_quick;
}

// Jumps unless (rcx << shift) + r10 + addend is zero. `way` is an earlier jump to the target, and is replaced if it is
// too far.
inline void jump_unless_sum_is_zero(CodeWriter& a, int32_t addend, CodeAddress target, CodeAddress& way,
                                    uint32_t shift = 0) {
  constexpr uint32_t kReach = 128 - 8 - kShortJumpBytes;
  if (is_loop_quick()) {
    way = a.here() - way <= kReach ? way : add_hidden_jump(a, target);
    a.lea(rcx, x86::ptr(r10, rcx, shift, addend + 1));
    a.loop(rcx, Imm(way));
  } else {
    a.lea(rcx, x86::ptr(r10, rcx, shift, addend));
    a.jecxz(rcx, Imm(a.here() + kShortJumpBytes + kJumpBytes));
    way = a.here();
    a.jump(target);
  }
}

// While one exists, code is written from `cursor` on.
class Emitter::Elsewhere {
 public:
  explicit Elsewhere(CodeAddress& cursor) : cursor_(cursor), outer_(assembler.here()) { assembler.move_to(cursor); }
  Elsewhere(const Elsewhere&) = delete;
  ~Elsewhere() {
    cursor_ = assembler.here();
    assembler.move_to(outer_);
  }

 private:
  CodeAddress& cursor_;
  CodeAddress outer_;
};

}  // namespace simclock::machine::translation
