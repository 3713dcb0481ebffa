#pragma once

#include <optional>
#include <vector>

#include "guest/machine/address_space.h"
#include "guest/machine/context.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/translation/observer.h"

namespace simclock::machine {

// Finds loops that make no call and change nothing, by stepping through a thread that has been busy for a while.
// A look leaves no trace in the thread, so when and how often it happens does not matter.
class SpinWatch {
 public:
  static void note_progress(Context& context) { context.busy_ticks_ = 0; }
  static void note_tick(Context& context) { context.spin_check_due_ = ++context.busy_ticks_ >= kTicksBeforeFirstLook; }
  static bool is_due(const Context& context) { return context.spin_check_due_; }

  struct Finding {
    bool spins = false;        // The thread is now at the loop's own stopping point.
    std::optional<Exit> exit;  // It has left its code.
  };

  // The look that is due.
  static Finding look(const AddressSpace& space, Context& context);
  static Finding look(const AddressSpace& space, Context& context, size_t most_steps);

  // For a thread's nth look in a row. Long looks, for loops with a delay inside, come seldom enough that real
  // computation loses only a few percent.
  static size_t steps_for_look(uint32_t nth);
  static constexpr size_t kShortestLook = 64;
  static constexpr size_t kLongestLook = kShortestLook << 12;

 private:
  static constexpr uint32_t kTicksBeforeFirstLook = 2;

  class Search;
};

// All that one instruction depends on. What pop, ret and leave read shows in the registers of the next.
struct SpinStep {
  uint64_t address = 0;
  uint64_t portable_inputs = 0;  // General registers and memory: the same on every host.
  uint64_t other_inputs = 0;

  bool operator==(const SpinStep&) const = default;
};

// The same look for a metered thread, as it runs. That is the same on every run, so the thread can stop anywhere.
class SpinFinder final : public InstructionObserver {
 public:
  SpinFinder(const Context& context, size_t most_steps) : context_(context), most_steps_(most_steps) {}

  [[nodiscard]] bool found_spin() const { return found_; }
  [[nodiscard]] bool wants_more() const override { return !found_ && steps_.size() < most_steps_; }
  void see(const SeenInstruction& sighting, const Registers& registers) override;

 private:
  const Context& context_;
  size_t most_steps_;
  bool found_ = false;
  std::vector<SpinStep> steps_;
};

}  // namespace simclock::machine
