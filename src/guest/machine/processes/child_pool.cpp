#include "guest/machine/processes/child_pool.h"

#include <signal.h>
#include <sys/wait.h>

#include <cerrno>
#include <utility>

namespace simclock::machine {

HostProcess& ChildPool::add() {
  if (unused_.empty()) {
    return entries_.emplace_back();
  }
  HostProcess& child = *unused_.back();
  unused_.pop_back();
  child.turn = 0;
  child.core = -1;
  child.has_leftovers = false;
  return child;
}

void ChildPool::end_idle(const HostProcess& running, bool keep_one) {
  std::erase_if(idle_, [&](HostProcess* child) {
    const bool ends = child != &running && !std::exchange(keep_one, false);
    if (ends) {
      end(*child);
    }
    return ends;
  });
}

void ChildPool::end_all() {
  idle_.clear();
  for (HostProcess& child : entries_) {
    if (child.pid != 0) {
      end(child);
    }
  }
  reap();
}

void ChildPool::reap() {
  for (const int pid : unreaped_) {
    while (waitpid(pid, nullptr, __WALL) < 0 && errno == EINTR) {
    }
  }
  unreaped_.clear();
}

void ChildPool::end(HostProcess& child) {
  kill(child.pid, SIGKILL);
  unreaped_.push_back(std::exchange(child.pid, 0));
  unused_.push_back(&child);
}

}  // namespace simclock::machine
