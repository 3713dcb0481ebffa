#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "guest/machine/address_space.h"
#include "guest/machine/context.h"
#include "guest/machine/switch.h"

namespace simclock::machine {

// Runs a thread one instruction at a time, and leaves no trace of that in it.
class Stepper {
 public:
  struct Instruction {
    uint64_t address = 0;
    // What its explicit operands read or write.
    boost::container::static_vector<Range, 2> memory;
    bool has_unknown_operand = false;
  };

  Stepper(const AddressSpace& space, Context& context) : space_(space), context_(context) {}

  // Nothing if the next instruction may not be stepped: it enters the kernel, or could show the trap flag.
  [[nodiscard]] std::optional<Instruction> peek() const;
  // Returns false if the thread stopped for a reason of its own.
  bool step();
  // Lets the thread run on, unless it has stopped already.
  Exit finish();

 private:
  const AddressSpace& space_;
  Context& context_;
  std::optional<Exit> stop_;
};

}  // namespace simclock::machine
