#include "guest/machine/processes/child_pool.h"

#include <signal.h>
#include <sys/wait.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "guest/machine/memory/own_pages.h"
#include "guest/machine/memory/write_watch.h"

namespace simclock::machine {
namespace {

// Its memory is the likeliest to be in the caches.
template <class Wanted>
HostProcess* latest(const std::vector<HostProcess*>& idle, Wanted wanted) {
  const auto found = std::find_if(idle.rbegin(), idle.rend(), wanted);
  return found != idle.rend() ? *found : nullptr;
}

}  // namespace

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

HostProcess* ChildPool::idle_and_empty() const {
  return latest(idle_, [](const HostProcess* child) { return !child->remnant; });
}

HostProcess* ChildPool::idle_and_like(const AddressSpace& space) const {
  return latest(idle_, [&](const HostProcess* child) { return child->remnant && child->remnant->resembles(space); });
}

void ChildPool::end_idle(const HostProcess& running, size_t most_kept) {
  size_t left = idle_.size();
  std::erase_if(idle_, [&](HostProcess* child) {
    const bool ends = left-- > most_kept && child != &running;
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
  OwnPages::forget(child.pid);
  WriteWatch::forget(child.pid);
  kill(child.pid, SIGKILL);
  unreaped_.push_back(std::exchange(child.pid, 0));
  child.remnant.reset();
  unused_.push_back(&child);
}

}  // namespace simclock::machine
