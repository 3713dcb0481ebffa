#include "guest/kernel/ipc/timer_fd.h"

#include <algorithm>
#include <utility>

#include "guest/kernel/core/clocks.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/poll/events.h"

namespace simclock::kernel {

TimerFd::TimerFd(Kernel& kernel, int clock, int flags)
    : File(O_RDWR | flags), Timer(kernel.timers()), kernel_(kernel), named_clock_(clock), clock_(clock) {}

Duration TimerFd::reading() const { return is_realtime_clock(clock_) ? kernel_.realtime() : kernel_.monotonic(); }

void TimerFd::arm(Duration value, Duration interval, bool absolute, bool cancels_on_step) {
  clock_ = clock_to_count_on(named_clock_, absolute);
  follow(base_of(clock_));
  was_cancelled_ = false;
  unlink();
  if (cancels_on_step && is_realtime_clock(clock_)) {
    kernel_.realtime_steps.add(*this);
  }
  ticks_ = 0;
  interval_ = interval;
  expiry_ = absolute ? value : reading() + value;
  set(value == 0ns ? kNever : kernel_.when_clock_reads(clock_, expiry_));
}

void TimerFd::on_expiry() {
  ++ticks_;
  waiters.notify(EPOLLIN);
}

void TimerFd::on_events(Events /*events*/) {
  was_cancelled_ = true;
  waiters.notify(EPOLLIN);
}

void TimerFd::catch_up() {
  if (ticks_ == 0 || interval_ == 0ns || deadline() != kNever) {
    return;
  }
  const int64_t missed = (reading() - expiry_) / interval_;
  ticks_ += missed;
  expiry_ += (missed + 1) * interval_;
  set(kernel_.when_clock_reads(clock_, expiry_));
}

itimerspec TimerFd::setting() {
  catch_up();
  const Duration left = deadline() == kNever ? 0ns : std::max(expiry_ - reading(), 0ns);
  return {.it_interval = to_timespec(interval_), .it_value = to_timespec(left)};
}

Result<size_t> TimerFd::read(Thread&, UserBuffer& buffer) {
  if (buffer.remaining() < sizeof ticks_) {
    return Errno{EINVAL};
  }
  if (std::exchange(was_cancelled_, false)) {
    return Errno{ECANCELED};
  }
  if (ticks_ == 0) {
    return Errno{EAGAIN};
  }
  catch_up();
  const uint64_t ticks = std::exchange(ticks_, 0);
  TRY(buffer.copy_out(bytes_of(ticks)));
  return sizeof ticks;
}

Events TimerFd::poll() { return events_if(ticks_ > 0 || was_cancelled_, EPOLLIN); }

}  // namespace simclock::kernel
