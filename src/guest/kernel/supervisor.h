#pragma once

#include <string>
#include <vector>

#include "events/timeline.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/services.h"

namespace simclock::kernel {

class Cpu;

// A guest's init. It starts and stops the scenario's processes, judges how they end, and carries out the guest's
// events: power loss, power on, pauses, signals and changes of its settings.
class Supervisor final : private InitProcess {
 public:
  Supervisor(Kernel& kernel, Cpu& cpu);

  void note_picked(scenario::PickId pick) { timeline_.note_picked(pick); }

  // When it next has something to do.
  [[nodiscard]] Instant next_action() const { return next_action_; }
  void act();
  // A checkpoint may be restored under other events to come than it was taken under.
  void foresee();

  // While so, no thread runs and no timer fires.
  [[nodiscard]] bool paused() const { return paused_; }
  // From the end of a pause until the timers that came due in it have fired, and sent their signals.
  [[nodiscard]] bool resuming() const { return resuming_; }
  void finish_resuming();

  // If the run were to end now.
  [[nodiscard]] bool have_finished() const { return services_.have_finished(); }
  [[nodiscard]] std::vector<std::string> unmet_expectations() const {
    return services_.unmet_expectations(kernel_.spec());
  }

 private:
  void on_child_exit(int pid, int status) override;
  [[nodiscard]] bool may_interrupt() const override { return settled_ || next_action_ != kNever; }

  void apply(const scenario::GuestEvent& event);
  void signal_services(int signal);
  void follow_settings();
  void power_on();
  void power_off();
  void set_paused(bool paused);
  [[nodiscard]] bool waits_for_turn(size_t index) const;
  void start(size_t index);
  void stop(size_t index);
  // Reports settling, and finds the next action.
  void review();

  Instant next_action_;
  bool paused_ = false;
  bool resuming_ = false;
  bool powered_ = false;
  bool settled_ = false;
  Kernel& kernel_;
  Cpu& cpu_;
  events::Timeline timeline_;
  Services services_;
  Instant last_started_;
};

}  // namespace simclock::kernel
