#pragma once

#include <asmjit/x86.h>

#include "guest/machine/pricing/work.h"
#include "guest/machine/translation/guest_instruction.h"
#include "guest/vm/linux/board/translation.h"

namespace simclock::vm {

inline constexpr uint32_t kCodeStart = offsetof(simclock_translations, code);

// Of the simclock_workspace, which begins with the simclock_variables.
inline asmjit::x86::Mem variable(size_t offset, uint32_t size = 8) {
  return asmjit::x86::ptr_rel(SIMCLOCK_LINK_AT + offset, size);
}
inline asmjit::x86::Mem page_address() { return variable(offsetof(simclock_variables, page)); }
inline asmjit::x86::Mem kept(uint8_t number) {
  return variable(offsetof(simclock_variables, kept) + number * sizeof(uint64_t));
}

// Writes straight into the translations, from one place on. Unless it says so, nothing that it adds changes a flag.
// Translations have r10 to work in, the work that is left in r11, and the probes' table as the base of gs. The
// program's own values of those are kept in memory, and an instruction that names one is given it back.
class CodeWriter : public asmjit::x86::Assembler, asmjit::ErrorHandler {
 public:
  using GuestInstruction = machine::translation::GuestInstruction;
  static constexpr uint8_t kScratch = SIMCLOCK_SCRATCH_REGISTER, kCount = SIMCLOCK_COUNT_REGISTER;

  CodeWriter(simclock_translations& memory, uint32_t start);

  [[nodiscard]] uint32_t here() const { return start_ + offset(); }

  // `borrowed` has a bit for each further register that has been kept.
  void note(uint64_t offset, machine::Work unearned, uint16_t borrowed = 0,
            simclock_site_kind kind = SIMCLOCK_SITE_PROGRAM);
  // Where a thread stops whose last instruction has met a watchpoint. Even one that became no code needs its own.
  void note_boundary(uint64_t offset, machine::Work unearned);
  void trap(simclock_site_kind kind, uint64_t offset, machine::Work unearned = 0, uint16_t borrowed = 0);
  // The same, out of the way: the code comes with `add_later_traps`.
  asmjit::Label trap_later(simclock_site_kind kind, uint64_t offset, machine::Work unearned, uint16_t borrowed);
  void add_later_traps();
  // It faults unless the register holds a number that a program's address could be, and changes the scratch register.
  void probe(const asmjit::x86::Gp& number, simclock_site_kind kind, uint64_t offset, machine::Work unearned,
             int16_t displacement = 0);

  void keep(uint8_t number) { mov(kept(number), asmjit::x86::gpq(number)); }
  void restore(uint8_t number) { mov(asmjit::x86::gpq(number), kept(number)); }
  void give_count_register();
  void take_count_register(bool was_written);
  // For good: the thread has to stop next.
  void give_scratch_register();
  // These two change no register.
  void give_gs();
  void take_gs();

  void jump_unless_rcx_is_zero(const asmjit::Label& target);
  // It changes rcx.
  void jump_if_rcx_is_negative(const asmjit::Label& target);
  // Returns what is left to add to the register, for the address of that offset.
  int32_t load_page(uint8_t number, uint64_t offset);
  void load_address(uint8_t number, uint64_t offset);

  // Any block may be entered from anywhere.
  void begin_block() { taken_ = kAllTaken; }

 private:
  static constexpr uint16_t kAllTaken = 1 << kScratch | 1 << kCount | 1 << SIMCLOCK_GS_REGISTER;

  struct Trap {
    asmjit::Label label;
    simclock_site_kind kind;
    uint64_t offset;
    machine::Work unearned;
    uint16_t kept;
  };

  [[nodiscard]] bool has_site_here() const;
  simclock_site& last_site() { return memory_.sites[memory_.site_count - 1]; }
  void set_gs(const asmjit::Operand& base);
  void handleError(asmjit::Error, const char* message, BaseEmitter*) override;

  asmjit::CodeHolder holder_;
  simclock_translations& memory_;
  uint32_t start_;
  uint16_t taken_ = kAllTaken;  // Of those three, the ones that the program does not have just now.
  std::vector<Trap> traps_;
};

}  // namespace simclock::vm
