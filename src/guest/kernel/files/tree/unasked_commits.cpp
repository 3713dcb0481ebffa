#include "guest/kernel/files/tree/unasked_commits.h"

#include "guest/kernel/core/kernel.h"

namespace simclock::kernel {

UnaskedCommits::UnaskedCommits(Kernel& kernel, Disk& disk) : Timer(kernel.timers()), kernel_(kernel), disk_(disk) {}

// The timer is left running, since most transactions end in a sync long before.
void UnaskedCommits::note_change(Transaction running) {
  if (running == transaction_) {
    return;
  }
  write_if_due();
  transaction_ = running;
  due_ = kernel_.monotonic() + Journal::kCommitAge;
  is_waiting_ = true;
  if (deadline() == kNever) {
    set(kernel_.when_clock_reads(CLOCK_MONOTONIC, due_));
  }
}

void UnaskedCommits::write_if_due() {
  if (is_waiting_ && kernel_.monotonic() >= due_) {
    is_waiting_ = false;
    disk_.write_journal_unasked();
  }
}

void UnaskedCommits::on_expiry() {
  write_if_due();
  set(is_waiting_ ? kernel_.when_clock_reads(CLOCK_MONOTONIC, due_) : kNever);
}

void UnaskedCommits::lose_power() {
  cancel();
  transaction_ = 0;
  is_waiting_ = false;
}

}  // namespace simclock::kernel
