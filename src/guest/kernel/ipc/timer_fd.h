#pragma once

#include <cstdint>
#include <ctime>

#include "guest/kernel/core/timer.h"
#include "guest/kernel/files/file.h"

namespace simclock::kernel {

class Kernel;

// A repeating timer is set again only when it is read, so one that nobody reads costs nothing.
class TimerFd final : public File, private Timer, private Waiter {
 public:
  TimerFd(Kernel& kernel, int clock, int flags);

  // A zero `value` disarms it.
  void arm(Duration value, Duration interval, bool absolute, bool cancels_on_step);
  itimerspec setting();

  Result<size_t> read(Thread& thread, UserBuffer& buffer) override;
  Events poll() override;
  [[nodiscard]] std::string link_text() const override { return "anon_inode:[timerfd]"; }

 private:
  void on_expiry() override;
  // CLOCK_REALTIME has been stepped.
  void on_events(Events events) override;
  // Counts the periods that have passed since it expired, and sets it for the next.
  void catch_up();
  [[nodiscard]] Duration reading() const;

  Kernel& kernel_;
  int named_clock_;
  int clock_;
  bool was_cancelled_ = false;
  Duration expiry_{};  // On its own clock.
  Duration interval_{};
  uint64_t ticks_ = 0;
};

}  // namespace simclock::kernel
