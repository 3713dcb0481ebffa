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

bool ChildDeath::was_asked_to_leave() const {
  return sent_away_by != 0 ||
         std::ranges::any_of(kRequestsToLeave, [&](int signal) { return has_signal(signals_from_kin, signal); });
}

bool ChildDeath::gives_up() const { return status != 0 && fatal_signal(status) == 0 && !was_asked_to_leave(); }

void ServersPrograms::on_start() {
  down_.clear();
  listening_.clear();
  detached_.clear();
}

void ServersPrograms::on_listening(uint32_t command, uint16_t port) {
  known_[command].insert(port);
  listening_.insert(command);
  std::erase_if(down_, [&](uint32_t other) { return known_.at(other).contains(port); });
}

// Scripts run many commands whose status is only an answer. And a master's workers and helpers are its own affair.
void ServersPrograms::on_death(const ChildDeath& child, bool has_crashed) {
  const uint32_t command = child.command;
  if (child.is_spare && listens(command)) {
    return;
  }
  const bool is_known = known_.contains(command);
  const bool is_daemon = child.is_orphan && detached_.contains(command);
  const bool serves = child.has_listened || (is_known && (child.has_execed || is_daemon));
  const bool may_serve = child.has_execed ? !child.is_below_a_listener : child.is_orphan;
  const bool has_failed = has_crashed ? serves || may_serve : serves && child.gives_up();
  if (has_failed) {
    known_.try_emplace(command);
    down_.insert(command);
  }
  if (has_failed || (serves && (child.status != 0 || child.was_asked_to_leave()))) {
    listening_.erase(command);
    detached_.erase(command);
  } else if (serves) {
    detached_.insert(command);
  }
}

}  // namespace simclock::kernel
