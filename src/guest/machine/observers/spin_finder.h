#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "guest/machine/context.h"
#include "guest/machine/translation/observer.h"

namespace simclock::machine {

// Finds loops that make no call and change nothing, by watching a thread that has been busy for a while.
//
// If two rounds of a loop have the same registers and read the same values at every step, they also write the same.
// So the second leaves memory as the first did, and every later round is like it.
class SpinFinder final : public InstructionObserver {
 public:
  static constexpr uint32_t kShortestLook = 64;
  static constexpr uint32_t kLongestLook = kShortestLook << 12;
  // For a thread's nth look in a row. Long looks, for loops with a delay inside, come seldom enough that real
  // computation loses only a few percent.
  static uint32_t steps_for_look(uint32_t nth);

  SpinFinder(const Context& context, size_t most_steps) : context_(context), most_steps_(most_steps) {}

  // Names the loop that was found and its registers, alike wherever in it the thread stops.
  [[nodiscard]] std::optional<uint64_t> spin() const { return spin_; }
  [[nodiscard]] bool wants_more() const override { return !spin_ && steps_.size() < most_steps_; }
  void see(const SeenInstruction& sighting, const Registers& registers) override;

 private:
  // Hashes of all that one instruction depends on.
  struct Step {
    uint64_t registers = 0;
    uint64_t memory_and_vectors = 0;

    bool operator==(const Step&) const = default;
  };

  // The shortest p for which the last p + 1 steps repeat those p before them, or 0.
  [[nodiscard]] size_t repeating_tail() const;

  const Context& context_;
  size_t most_steps_;
  std::optional<uint64_t> spin_;
  std::vector<Step> steps_;
};

}  // namespace simclock::machine
