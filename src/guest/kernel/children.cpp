#include "guest/kernel/children.h"

#include <algorithm>

#include "guest/kernel/expectations.h"

namespace simclock::kernel {
namespace {

bool has_signal(uint64_t set, int signal) { return signal != 0 && (set >> (signal - 1) & 1) != 0; }

}  // namespace

bool ChildDeath::is_by_own_signal() const { return has_signal(own_signals, fatal_signal(status)); }

// A script may end its child in any way. But a child that raises a crash's signal has crashed, whoever else sent it.
bool ChildDeath::is_killed() const {
  constexpr std::array kSignalsOfCrashes{SIGABRT, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS};
  const int signal = fatal_signal(status);
  return signal != 0 && (!has_signal(signals_from_kin, signal) ||
                         (is_by_own_signal() && std::ranges::count(kSignalsOfCrashes, signal) > 0));
}

bool ChildDeath::gives_up() const {
  return status != 0 && fatal_signal(status) == 0 && sent_away_by == 0 &&
         std::ranges::none_of(kRequestsToLeave, [&](int signal) { return has_signal(signals_from_kin, signal); });
}

void ServersPrograms::on_listening(uint32_t command) {
  known_.insert(command);
  down_.erase(command);
}

// Scripts run many commands whose status is only an answer. And a master's workers and helpers are its own affair.
void ServersPrograms::on_death(const ChildDeath& child, bool has_crashed) {
  const bool serves = child.has_listened || (child.has_execed && known_.contains(child.command));
  const bool may_serve = child.has_execed ? !child.is_below_a_listener : child.is_orphan;
  if (has_crashed ? serves || may_serve : serves && child.gives_up()) {
    known_.insert(child.command);
    down_.insert(child.command);
  }
}

}  // namespace simclock::kernel
