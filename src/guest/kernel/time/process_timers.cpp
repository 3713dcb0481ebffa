#include "guest/kernel/time/process_timers.h"

#include <algorithm>
#include <climits>
#include <iterator>
#include <vector>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/signals/signals.h"
#include "guest/kernel/time/clock_ids.h"

namespace simclock::kernel {
namespace {

// While nobody takes a timer's signal its expiries are only counted, so a short interval need not cost an event each.
constexpr Duration kUnheededWait = 1ms;

// Profilers count on a CPU timer's signal going to the threads that use the time. Those that share a core get it in
// turn, since an exact timer could meet the same one's slice every time. Null if the last to run has ended.
Thread* running_thread(Process& process, uint64_t turn) {
  std::vector<Thread*> running;
  std::ranges::copy_if(process.threads(), std::back_inserter(running),
                       [](const Thread* thread) { return thread->runnable() || thread->spin.is_linked(); });
  if (!running.empty()) {
    return running[turn % running.size()];
  }
  const auto last = std::ranges::find(process.threads(), process.last_tid_given_a_core, &Thread::tid);
  return last != process.threads().end() ? *last : nullptr;
}

}  // namespace

SignalTimer::SignalTimer(Process& process, int clock, const siginfo_t& signal, int tid)
    : Timer(process.kernel().timers()),
      process_(process),
      named_clock_(clock),
      clock_(clock),
      tid_(tid),
      signal_(signal) {}

SignalTimer::Setting SignalTimer::setting() const {
  const Result<Duration> reading = read_clock(process_.kernel(), clock_);
  if (!expiry_ || !reading) {
    return {.interval = interval_};
  }
  Duration remaining = *expiry_ - *reading;
  if (remaining <= 0ns) {
    remaining = interval_ > 0ns ? interval_ + remaining % interval_ : 1ns;
  }
  return {remaining, interval_};
}

void SignalTimer::start(const Setting& setting, bool absolute) {
  clock_ = clock_to_count_on(named_clock_, absolute);
  follow(base_of(clock_));
  const Result<Duration> reading = read_clock(process_.kernel(), clock_);
  expiry_.reset();
  interval_ = {};
  overrun_ = last_overrun_ = 0;
  if (reading && setting.remaining > 0ns) {
    expiry_ = absolute ? setting.remaining : *reading + std::min(setting.remaining, kForever);
    interval_ = std::min(setting.interval, kForever);
  }
  schedule();
}

void SignalTimer::schedule(Duration least_wait) {
  Kernel& kernel = process_.kernel();
  set(expiry_ ? std::max(next_look_at_clock(kernel, clock_, *expiry_), kernel.after(least_wait)) : kNever);
}

int64_t SignalTimer::catch_up() {
  const Result<Duration> reading = read_clock(process_.kernel(), clock_);
  if (!expiry_ || !reading || *reading < *expiry_) {
    return 0;
  }
  if (interval_ == 0ns) {
    expiry_.reset();
    return 1;
  }
  const int64_t count = (*reading - *expiry_) / interval_ + 1;
  *expiry_ += count * interval_;
  return count;
}

bool SignalTimer::signal_is_pending() const {
  const Thread* thread = process_.kernel().processes().find_thread(tid_);
  const PendingSignals& pending = thread != nullptr ? thread->signals.pending : process_.signals.pending;
  return std::ranges::any_of(pending.queue(), [&](const siginfo_t& info) {
    return info.si_code == SI_TIMER && signal_.si_code == SI_TIMER && info.si_timerid == signal_.si_timerid;
  });
}

void SignalTimer::send() {
  if (signal_.si_signo == 0) {
    return;
  }
  if (tid_ == 0) {
    send_signal(process_, signal_, is_cpu_clock(clock_) ? running_thread(process_, signals_sent_++) : nullptr);
  } else if (Thread* thread = process_.kernel().processes().find_thread(tid_)) {
    send_signal(*thread, signal_);
  }
}

void SignalTimer::on_expiry() {
  const int64_t count = catch_up();
  if (signal_is_pending()) {
    overrun_ += count;
  } else if (count > 0) {
    overrun_ = count - 1;
    send();
  }
  // Taking the signal sets the timer to its exact instant again.
  schedule(signal_.si_code == SI_TIMER ? kUnheededWait : 0ns);
}

void SignalTimer::on_signal_taken(siginfo_t& info) {
  if (interval_ > 0ns) {
    overrun_ += catch_up();
    schedule();
  }
  last_overrun_ = static_cast<int>(std::min<int64_t>(std::exchange(overrun_, 0), INT_MAX));
  info.si_overrun = last_overrun_;
}

ProcessTimers& ProcessTimers::of(Process& process) {
  if (!process.timers) {
    process.timers = std::make_unique<ProcessTimers>();
  }
  return *process.timers;
}

void ProcessTimers::on_signal_taken(siginfo_t& info) {
  if (const auto found = created.find(info.si_timerid); found != created.end()) {
    found->second.on_signal_taken(info);
  }
}

}  // namespace simclock::kernel
