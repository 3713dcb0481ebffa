#pragma once

#include <fcntl.h>
#include <signal.h>
#include <vector>

#include "base/result.h"
#include "guest/kernel/core/wait_queue.h"

namespace simclock::kernel {

class File;
class Kernel;
class Process;

// Whom a file with O_ASYNC signals when it becomes ready.
class SignalOwner final : public Waiter {
 public:
  // Gives the file one if it has none.
  static SignalOwner& of(File& file, Kernel& kernel);

  SignalOwner(File& file, Kernel& kernel);
  void on_events(Events events) override;
  // `reason` is POLL_IN or the like. It does nothing unless the file has been armed.
  void send(int reason);
  // SIGURG needs only an owner.
  void send_urgent();

  // For F_SETOWN_EX. The signals carry the setter's right to send them.
  Status set_owner(const Process& setter, f_owner_ex owner);
  // Its id is 0 once it has gone.
  [[nodiscard]] f_owner_ex owner() const;
  // As for kill(2), a process group is negative.
  [[nodiscard]] int target() const { return owner_.type == F_OWNER_PGRP ? -owner().pid : owner().pid; }

  int signal = 0;           // Zero stands for SIGIO, with no details.
  int descriptor = -1;      // The one through which O_ASYNC was set, or -1 while it is not.
  bool wants_room = false;  // A write has found none since the last POLL_OUT.

 private:
  // If `chosen` is zero it sends `plain`, with no details.
  void signal_owners(int chosen, int plain, int reason);
  [[nodiscard]] std::vector<Process*> processes_of(f_owner_ex owner) const;

  f_owner_ex owner_{F_OWNER_TID, 0};
  uint32_t setter_origin_ = 0;
  uint32_t setter_uid_ = 0;
  uint32_t setter_effective_uid_ = 0;
  File& file_;
  Kernel& kernel_;
};

}  // namespace simclock::kernel
