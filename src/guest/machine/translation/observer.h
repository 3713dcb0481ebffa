#pragma once

#include <boost/container/static_vector.hpp>

#include "guest/machine/decoded.h"
#include "guest/machine/pricing/operation.h"
#include "guest/machine/translation/guest_instruction.h"

namespace simclock::machine {

// What is known of an observed instruction, wherever it lies.
struct SeenInstruction {
  struct Access {
    MemoryPlace place;
    uint16_t bytes;
    bool stores;
  };

  Operation operation;
  uint8_t size = 0;
  bool reaches_other_memory = false;  // A repeated string, a gather or a scatter.
  bool is_pause = false;
  boost::container::static_vector<Access, 2> accesses;
};

SeenInstruction sighting_of(const translation::GuestInstruction& instruction, const std::optional<Decoded>& decoded);

// Sees each instruction that a metered thread runs, at about 70 ns each. Where the thread stops and what it is charged
// are the same with an observer as without.
class InstructionObserver {
 public:
  // It is asked before each basic block. After a no it is not asked again in that run.
  [[nodiscard]] virtual bool wants_more() const = 0;
  // The instruction at `rip` is about to run. Status flags that the code will not read may hold anything.
  virtual void see(const SeenInstruction& sighting, const Registers& registers) = 0;

 protected:
  ~InstructionObserver() = default;
};

}  // namespace simclock::machine
