#pragma once

#include "guest/machine/translation/memory_use.h"
#include "guest/vm/translation/code_writer.h"

namespace simclock::vm {

// A program's host process also holds its kernel, so the host would let a wild pointer through. This probes the
// addresses of one block's instructions first. The stack pointer and the segments' bases are checked when they are
// loaded, and what lies near them is not.
class Guard {
 public:
  explicit Guard(CodeWriter& code) : a(code) {}

  // The program has r11, if the instruction names it. Both may change r10.
  void add_before(const CodeWriter::GuestInstruction& instruction, machine::Work unearned);
  void add_after(const CodeWriter::GuestInstruction& instruction, machine::Work unearned);

 private:
  struct Access {
    CodeWriter::GuestInstruction::Pointer pointer;
    int64_t displacement = 0;
    bool stores = false;
    bool is_rip_relative = false;

    [[nodiscard]] simclock_site_kind kind() const {
      return stores ? SIMCLOCK_SITE_STORE_PROBE : SIMCLOCK_SITE_LOAD_PROBE;
    }
  };

  void add_probe(const CodeWriter::GuestInstruction& instruction, const Access& access, machine::Work unearned);
  void add_far_probes(const CodeWriter::GuestInstruction& instruction, const Access& access,
                      const machine::translation::MemoryUse& use, machine::Work unearned);
  // Returns where to go on if a count or a mask leaves the access out. `elements` has a bit for each that counts.
  asmjit::Label skip_if_left_out(const CodeWriter::GuestInstruction& instruction,
                                 const machine::translation::MemoryUse& use, uint32_t elements);
  void load_address(const CodeWriter::GuestInstruction& instruction, const Access& access);

  CodeWriter& a;
  uint16_t probed_bases_ = 0;  // That have not changed since.
};

}  // namespace simclock::vm
