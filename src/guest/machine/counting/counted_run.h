#pragma once

#include <cstdint>
#include <optional>

#include "guest/machine/address_space.h"
#include "guest/machine/context.h"
#include "guest/machine/cpu/switch.h"

namespace simclock::machine {

// Runs a thread for a number of instructions, from translations that count them, and stops it after the next branch.
// So where it stops follows from the guest's own execution: not from the host, the cache, or rewritten call sites.
class CountedRun {
 public:
  CountedRun(const AddressSpace& space, Context& context, int32_t instructions)
      : space_(space), context_(context), left_(instructions) {}

  // Stands in for Cpu::resume. Nothing means that the instructions have run, or that it has given up.
  std::optional<Exit> resume();
  // It met code that it cannot translate, such as AVX-512.
  [[nodiscard]] bool gave_up() const { return gave_up_; }
  [[nodiscard]] int32_t left() const { return left_; }

 private:
  [[nodiscard]] uint64_t entry_for(bool one_step) const;
  [[nodiscard]] bool is_stopping_branch(uint64_t address) const;
  // All three return an exit if the thread has left its code.
  std::optional<Exit> run_translation(uint64_t entry, int32_t allowance);
  std::optional<Exit> run_untranslated();
  std::optional<Exit> run_in_place();

  const AddressSpace& space_;
  Context& context_;
  int32_t left_;
  bool gave_up_ = false;
};

}  // namespace simclock::machine
