#include "guest/machine/stepping/spin_watch.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "base/hash.h"
#include "guest/machine/stepping/stepper.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

constexpr size_t kWidestOperand = 32;
constexpr uint64_t kArithmeticFlags = 0x8d5;

using Step = SpinStep;

std::optional<uint64_t> hash_memory(Range operand, uint64_t hash) {
  std::array<uint8_t, kWidestOperand> value{};
  if (operand.size() > value.size() || !copy_from_user({value.data(), operand.size()}, operand.start)) {
    return std::nullopt;
  }
  return hash64(value, hash);
}

std::optional<uint64_t> hash_operands(const Instruction& instruction, const Registers& registers) {
  std::optional<uint64_t> hash = hash64(bytes_of(registers));
  for (const Instruction::Operand& named : instruction.memory) {
    hash = hash ? hash_memory(named.place(registers), *hash) : hash;
  }
  return instruction.reads_unknown_memory ? std::nullopt : hash;
}

// The shortest p for which the last p + 1 steps repeat those p before them, or 0.
size_t repeating_tail(const std::vector<Step>& steps) {
  for (ptrdiff_t period = 1; 2 * period < std::ssize(steps); ++period) {
    if (std::equal(steps.rbegin(), steps.rbegin() + period + 1, steps.rbegin() + period)) {
      return period;
    }
  }
  return 0;
}

// The index at which a cycle, read round from there, sorts first.
size_t least_rotation(std::span<const Step> cycle) {
  size_t best = 0;
  for (size_t start = 1; start < cycle.size(); ++start) {
    size_t same = 0;
    const auto at = [&](size_t from) {
      const Step& step = cycle[(from + same) % cycle.size()];
      return std::pair{step.address, step.portable_inputs};
    };
    while (same < cycle.size() && at(start) == at(best)) {
      ++same;
    }
    best = at(start) < at(best) ? start : best;
  }
  return best;
}

}  // namespace

// If two rounds of a loop have the same registers and read the same values at every step, they also write the same.
// So the second leaves memory as the first did, and every later round is like it.
class SpinWatch::Search {
 public:
  Search(Stepper& stepper, const Context& context) : stepper_(stepper), context_(context) {}

  // Returns the loop's length in instructions, or 0.
  size_t find_period(size_t most_steps) {
    while (stepper_.cost() < most_steps && record_step()) {
      const bool time_to_check = stepper_.cost() >= most_steps || std::has_single_bit(steps_.size());
      if (const size_t period = time_to_check ? repeating_tail(steps_) : 0) {
        return period;
      }
    }
    return 0;
  }

  // Where we came into the loop depends on real time, so we leave it at its least state, which does not.
  bool go_to_least_state(size_t period) {
    size_t left = least_rotation(std::span(steps_).last(period));
    while (left > 0 && record_step()) {
      --left;
    }
    return left == 0;
  }

 private:
  bool record_step() {
    const Instruction* next = stepper_.peek();
    Registers registers = context_.registers;
    registers.rflags &= ~kArithmeticFlags;  // CPUs differ in those that an instruction leaves undefined.
    const std::optional<uint64_t> inputs = next != nullptr ? hash_operands(*next, registers) : std::nullopt;
    if (!inputs) {
      return false;
    }
    steps_.push_back({registers.rip, *inputs, context_.hash_vector_state(context_.registers.rflags)});
    return stepper_.step(*next);
  }

  Stepper& stepper_;
  const Context& context_;
  std::vector<Step> steps_;
};

void SpinFinder::see(const SeenInstruction& sighting, const Registers& registers) {
  if (!wants_more()) {
    return;
  }
  Registers portable = registers;
  portable.rflags &= ~kArithmeticFlags;
  std::optional<uint64_t> inputs = hash64(bytes_of(portable));
  for (const SeenInstruction::Access& access : sighting.accesses) {
    const uint64_t address = access.place.address(registers);
    inputs = inputs ? hash_memory({address, address + access.bytes}, *inputs) : inputs;
  }
  if (!inputs || sighting.reaches_other_memory) {
    most_steps_ = 0;
    return;
  }
  steps_.push_back({registers.rip, *inputs, context_.hash_vector_state()});
  found_ = (steps_.size() == most_steps_ || std::has_single_bit(steps_.size())) && repeating_tail(steps_) > 0;
}

size_t SpinWatch::steps_for_look(uint32_t nth) {
  return std::min(kShortestLook << (std::countr_zero(nth | 1U << 20) / 3 * 3), kLongestLook);
}

SpinWatch::Finding SpinWatch::look(const AddressSpace& space, Context& context) {
  const Finding finding = look(space, context, steps_for_look(context.busy_ticks_));
  // It may well still be spinning when it is next run, and a look as long as this one will show that at once.
  context.spin_check_due_ = finding.spins;
  return finding;
}

SpinWatch::Finding SpinWatch::look(const AddressSpace& space, Context& context, size_t most_steps) {
  Stepper stepper(space, context);
  Search search(stepper, context);
  const size_t period = search.find_period(most_steps);
  const bool spins = period > 0 && search.go_to_least_state(period);
  return {spins, stepper.stop()};
}

}  // namespace simclock::machine
