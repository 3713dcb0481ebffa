#pragma once

#include <optional>

#include "guest/machine/address_space.h"
#include "guest/machine/context.h"
#include "guest/machine/cpu/switch.h"

namespace simclock::machine {

// Finds loops that make no call and change nothing, by stepping through a thread that has been busy for a while.
// A look leaves no trace in the thread, so when and how often it happens does not matter.
class SpinWatch {
 public:
  static void note_progress(Context& context) { context.busy_ticks_ = 0; }
  static void note_tick(Context& context) { context.spin_check_due_ = ++context.busy_ticks_ >= kTicksBeforeFirstLook; }
  static bool is_due(const Context& context) { return context.spin_check_due_; }

  // Stands in for Cpu::resume. Nothing means that the thread spins, and is now at the loop's own stopping point.
  static std::optional<Exit> look(const AddressSpace& space, Context& context);

 private:
  static constexpr uint32_t kTicksBeforeFirstLook = 2;

  class Search;
};

}  // namespace simclock::machine
