#pragma once

#include <boost/intrusive/list.hpp>

#include "base/time.h"
#include "guest/kernel/core/wait_queue.h"

namespace simclock::kernel {

class Thread;

// A thread's place among those that want the core. Destroying it gives the place up.
struct RunQueueEntry : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  explicit RunQueueEntry(Thread& owner) : thread(owner) {}
  Thread& thread;
};

// Round robin on the guest's one core. The thread at the front has the core.
class Scheduler {
 public:
  // Short, since a woken thread does not take the core from a running one as it would on Linux.
  static constexpr Duration kTimeSlice = 50us;

  [[nodiscard]] bool idle() const { return queue_.empty(); }
  Thread& current() { return queue_.front().thread; }
  [[nodiscard]] bool contended() const { return &queue_.front() != &queue_.back(); }

  void add(RunQueueEntry& entry) { queue_.push_back(entry); }
  void remove(RunQueueEntry& entry) {
    if (&entry == &queue_.front()) {
      end_slice();
    }
    entry.unlink();
  }
  // Sends the current thread to the back.
  void rotate() {
    RunQueueEntry& entry = queue_.front();
    remove(entry);
    add(entry);
  }

  // When the current thread must give way, if another wants the core. The slice starts when this is first asked.
  Instant slice_end(Instant now) {
    if (slice_end_ == kNever) {
      slice_end_ = now + kTimeSlice;
    }
    return slice_end_;
  }

  // Threads in a loop that only another thread's writes can end.
  WaitQueue spinners;
  // The best guess at who runs next, or null.
  const Thread* last_sleeper = nullptr;

 private:
  void end_slice() { slice_end_ = kNever; }

  boost::intrusive::list<RunQueueEntry, boost::intrusive::constant_time_size<false>> queue_;
  Instant slice_end_ = kNever;
};

}  // namespace simclock::kernel
