#pragma once

// When a process that has caught a signal counts as having survived it. See
// journal/bugs/kernel/bug-survived-signal-excused-a-death.md.

#include <vector>

#include "base/time.h"

namespace simclock::guest {

// A handler may report a signal, or tidy up, and then die of it. A process that lives longer has survived it.
inline constexpr Duration kTimeToDieOfASignal = 500ms;

// So has one that has left the handler and gone back to sleep. Nothing tells init of that, so it looks.
class CaughtSignals {
 public:
  void add(uint32_t process, int signal, Instant now) {
    signals_.push_back({process, signal});
    next_look_ = now + kPeriod;
  }

  [[nodiscard]] Instant next_look() const { return signals_.empty() ? kNever : next_look_; }

  // Calls is_settled(process, signal) if it is time.
  void look(Instant now, auto is_settled) {
    if (now >= next_look()) {
      next_look_ = now + kPeriod;
      for (Signal& each : signals_) {
        each.looks_left = is_settled(each.process, each.number) ? 0 : each.looks_left - 1;
      }
      std::erase_if(signals_, [](const Signal& each) { return each.looks_left == 0; });
    }
  }

 private:
  static constexpr Duration kPeriod = 1ms;

  struct Signal {
    uint32_t process = 0;
    int number = 0;
    int64_t looks_left = kTimeToDieOfASignal / kPeriod;
  };

  std::vector<Signal> signals_;
  Instant next_look_;
};

}  // namespace simclock::guest
