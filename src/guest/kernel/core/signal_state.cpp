#include "guest/kernel/core/signal_state.h"

#include <algorithm>
#include <bit>

namespace simclock::kernel {
namespace {

constexpr SignalSet kFaults = signal_bit(SIGSEGV) | signal_bit(SIGBUS) | signal_bit(SIGILL) | signal_bit(SIGTRAP) |
                              signal_bit(SIGFPE) | signal_bit(SIGSYS);

}  // namespace

void PendingSignals::add(const siginfo_t& info) {
  const SignalSet bit = signal_bit(info.si_signo);
  if (info.si_signo >= kFirstRealtimeSignal || (set_ & bit) == 0 || info.si_code == SI_TIMER) {
    set_ |= bit;
    queue_.push_back(info);
  }
}

std::optional<siginfo_t> PendingSignals::take(SignalSet wanted) {
  const SignalSet ready = set_ & wanted;
  if (ready == 0) {
    return std::nullopt;
  }
  const int signal = std::countr_zero((ready & kFaults) != 0 ? ready & kFaults : ready) + 1;
  const auto oldest = std::ranges::find(queue_, signal, &siginfo_t::si_signo);
  const siginfo_t info = *oldest;
  const auto rest = queue_.erase(oldest);
  if (std::ranges::find(rest, queue_.end(), signal, &siginfo_t::si_signo) == queue_.end()) {
    set_ &= ~signal_bit(signal);
  }
  return info;
}

void PendingSignals::discard(SignalSet signals) {
  std::erase_if(queue_, [&](const siginfo_t& info) { return (signal_bit(info.si_signo) & signals) != 0; });
  set_ &= ~signals;
}

void PendingSignals::discard_those_of_timers() {
  std::erase_if(queue_, [](const siginfo_t& info) { return info.si_code == SI_TIMER; });
  set_ = 0;
  for (const siginfo_t& info : queue_) {
    set_ |= signal_bit(info.si_signo);
  }
}

void ProcessSignals::forget_handlers() const {
  for (SignalAction& action : *actions) {
    action = {.handler = action.handler == SignalAction::kIgnore ? SignalAction::kIgnore : SignalAction::kDefault};
  }
}

}  // namespace simclock::kernel
