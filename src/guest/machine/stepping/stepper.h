#pragma once

#include <optional>

#include "guest/machine/address_space.h"
#include "guest/machine/context.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/stepping/instruction.h"

namespace simclock::machine {

// Runs a thread one instruction at a time, and leaves no trace of that in it.
// The trap flag costs a signal and, in a virtual machine, an exit to its host. So most instructions are instead copied
// to a scratch page and run there, and branches are carried out by hand.
class Stepper {
 public:
  Stepper(const AddressSpace& space, Context& context);
  Stepper(const Stepper&) = delete;
  ~Stepper();

  // The next instruction, good until the next call. Null if it cannot be stepped.
  const Instruction* peek();
  // Runs what `peek` gave. False means that stepping is over, whether or not the instruction ran.
  bool step(const Instruction& instruction);
  // The time taken so far, in quick steps.
  [[nodiscard]] size_t cost() const { return cost_; }
  // How the thread left its code, if it has.
  [[nodiscard]] std::optional<Exit> stop() const { return stop_; }

 private:
  bool branch(const Instruction& instruction);
  bool return_from_interrupt();
  bool store_x87_environment(const Instruction& instruction);
  bool run_copy(const Instruction& instruction);
  bool run_in_place();

  const AddressSpace& space_;
  Context& context_;
  Range scratch_;  // Empty until it is needed.
  size_t cost_ = 0;
  std::optional<Exit> stop_;
};

}  // namespace simclock::machine
