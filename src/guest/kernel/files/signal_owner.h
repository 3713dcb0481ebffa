#pragma once

#include <fcntl.h>
#include <signal.h>

#include "guest/kernel/core/wait_queue.h"

namespace simclock::kernel {

class File;
class Kernel;

// Whom a file with O_ASYNC signals when it becomes ready.
class SignalOwner final : public Waiter {
 public:
  // Gives the file one if it has none.
  static SignalOwner& of(File& file, Kernel& kernel);

  SignalOwner(File& file, Kernel& kernel);
  void on_events(Events events) override;
  // As for kill(2), a process group is negative.
  [[nodiscard]] int target() const { return owner.type == F_OWNER_PGRP ? -owner.pid : owner.pid; }

  f_owner_ex owner{F_OWNER_PID, 0};
  int signal = 0;  // Zero stands for SIGIO.

 private:
  File& file_;
  Kernel& kernel_;
};

}  // namespace simclock::kernel
