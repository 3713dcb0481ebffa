#pragma once

#include <cstddef>

#include "base/time.h"

namespace simclock::machine::translation {

// Decides when to drop all translations although there is room. Code lies in the order in which it first ran, so a
// server's requests go through what its start has left, a line here and a line there. Translated afresh, they run
// straight through code that lies together. See journal/decisions/machine/renewing-translations.md.
class Renewal {
 public:
  // For the next generation of translations.
  [[nodiscard]] Renewal successor() const;

  // Real time in translated code. Returns whether to judge without waiting for a look.
  bool note_running(Duration time);
  void note_wake() { running_at_wake_ = running_; }
  // A thread has used up its budget, in code that could be inlined.
  void note_stop() { ++steady_stops_; }
  [[nodiscard]] bool wants_look(Instant now) const { return now >= next_look_; }
  void look(Instant now, size_t translated_blocks);
  void judge(size_t translated_blocks);
  [[nodiscard]] bool is_due() const { return is_due_; }

 private:
  Instant next_look_ = kStart;
  Duration running_{};
  Duration running_at_wake_{};
  Duration in_earlier_generations_{};
  size_t steady_blocks_ = 0;
  size_t steady_stops_ = 0;  // Since there were not many fewer blocks than now.
  bool is_due_ = false;
};

}  // namespace simclock::machine::translation
