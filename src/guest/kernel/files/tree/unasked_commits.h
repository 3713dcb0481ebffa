#pragma once

#include "guest/kernel/core/timer.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/journal.h"

namespace simclock::kernel {

// Writes each transaction that has grown old with no sync, so that a stalled disk holds up writers that never sync.
class UnaskedCommits final : private Timer {
 public:
  UnaskedCommits(Kernel& kernel, Disk& disk);

  // To the running transaction.
  void note_change(Transaction running);
  // A sync has begun to commit it.
  void note_commit() { is_waiting_ = false; }
  void lose_power();

 private:
  void write_if_due();
  void on_expiry() override;

  Kernel& kernel_;
  Disk& disk_;
  Transaction transaction_ = 0;
  Duration due_{};  // By CLOCK_MONOTONIC.
  bool is_waiting_ = false;
};

}  // namespace simclock::kernel
