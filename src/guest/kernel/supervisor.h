#pragma once

#include <string>
#include <vector>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/services.h"

namespace simclock::kernel {

// A guest's init. It starts and stops the scenario's processes, judges how they end, and carries out the guest's
// events: power loss, power on and pauses.
class Supervisor final : private InitProcess {
 public:
  explicit Supervisor(Kernel& kernel);

  // When it next has something to do.
  [[nodiscard]] Instant next_action() const { return next_action_; }
  void act();

  // While so, no thread runs and no timer fires.
  [[nodiscard]] bool paused() const { return paused_; }

  // If the run were to end now.
  [[nodiscard]] std::vector<std::string> unmet_expectations() const {
    return services_.unmet_expectations(kernel_.spec());
  }

 private:
  void on_child_exit(int pid, int status) override;
  [[nodiscard]] bool may_interrupt() const override { return settled_ || next_action_ != kNever; }

  void apply(scenario::GuestEvent::Kind event);
  void power_on();
  void power_off();
  void set_paused(bool paused);
  void start(size_t index);
  void stop(size_t index);
  // Reports settling, and finds the next action.
  void review();

  Instant next_action_;
  bool paused_ = false;
  bool powered_ = false;
  bool settled_ = false;
  size_t next_event_ = 0;
  Kernel& kernel_;
  Services services_;
};

}  // namespace simclock::kernel
