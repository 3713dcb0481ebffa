#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "guest/machine/decoded.h"
#include "guest/machine/pricing/operation.h"
#include "guest/machine/translation/guest_instruction.h"

namespace simclock::machine {

// What is known of an observed instruction, wherever it lies.
struct SeenInstruction {
  static constexpr size_t kMostAccesses = 2;

  struct Access {
    MemoryPlace place;
    uint16_t bytes;
    bool stores;
  };

  Operation operation;
  uint8_t size = 0;
  bool reaches_other_memory = false;  // A repeated string, a gather or a scatter.
  bool is_pause = false;
  boost::container::static_vector<Access, kMostAccesses> accesses;
};

SeenInstruction sighting_of(const translation::GuestInstruction& instruction, const std::optional<Decoded>& decoded);

class AddressObserver;

// Sees each instruction that a metered thread runs, at about 70 ns each. Where the thread stops and what it is charged
// are the same with an observer as without.
class InstructionObserver {
 public:
  // It is asked before each basic block. After a no it is not asked again in that run.
  [[nodiscard]] virtual bool wants_more() const = 0;
  // The instruction at `rip` is about to run. Status flags that the code will not read may hold anything.
  virtual void see(const SeenInstruction& sighting, const Registers& registers) = 0;
  // Null unless it is one.
  virtual AddressObserver* of_addresses() { return nullptr; }

 protected:
  ~InstructionObserver() = default;
};

// One that needs only addresses. It is shown them afterwards, from a log, which takes a tenth of the time. So it must
// pass over any that come after it has ceased to want them.
class AddressObserver : public InstructionObserver {
 public:
  struct Step {
    const SeenInstruction* sighting;
    uint64_t address;
    std::array<uint64_t, SeenInstruction::kMostAccesses> accessed;
  };

  // How many more instructions are worth logging before it is asked again.
  [[nodiscard]] virtual uint32_t surely_wanted() const = 0;
  virtual void see_steps(std::span<const Step> steps) = 0;

  [[nodiscard]] bool wants_more() const final { return surely_wanted() > 0; }
  void see(const SeenInstruction& sighting, const Registers& registers) final;
  AddressObserver* of_addresses() override { return this; }

 protected:
  ~AddressObserver() = default;
};

}  // namespace simclock::machine
