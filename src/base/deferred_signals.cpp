#include "base/deferred_signals.h"

#include <atomic>
#include <csignal>
#include <stdexcept>

namespace simclock {
namespace {

std::atomic<int> pending_signal = 0;

}  // namespace

DeferredSignals::DeferredSignals() {
  struct sigaction action {};
  action.sa_handler = [](int number) { pending_signal = number; };
  action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    if (struct sigaction before{}; sigaction(number, nullptr, &before) == 0 && before.sa_handler == SIG_DFL) {
      sigaction(number, &action, nullptr);
      deferred_.push_back(number);
    }
  }
}

DeferredSignals::~DeferredSignals() {
  for (const int number : deferred_) {
    std::signal(number, SIG_DFL);
  }
  if (pending_signal != 0) {
    std::raise(pending_signal);
  }
}

void DeferredSignals::throw_if_pending() {
  if (pending_signal != 0) {
    throw std::runtime_error("interrupted");
  }
}

}  // namespace simclock
