#pragma once

#include <atomic>
#include <cstddef>
#include <list>
#include <memory>
#include <vector>

#include "guest/machine/memory/remnant.h"

namespace simclock::machine {

class AddressSpace;

// The worker, or a child of it that shares its descriptors and one guest's arena. It holds at most one address space.
struct HostProcess {
  std::atomic<int> turn = 0;  // A futex. It holds `pid` while the process has the turn.
  int pid = 0;                // 0 if the entry is unused.
  int core = -1;              // On which it was last given the turn.
  AddressSpace* space = nullptr;
  bool has_leftovers = false;  // The mappings of an earlier space, which go when it next has the turn.
  bool newly_forked = false;
  bool has_low_memory = false;       // Its space had, when it came here.
  std::unique_ptr<Remnant> remnant;  // If its space is a fork, or was one and is still mapped.
};

// The worker's children that serve one guest: those with a space, those that are idle, and those yet to be reaped.
class ChildPool {
 public:
  // An entry for a process that the caller is about to start.
  HostProcess& add();
  void note_idle(HostProcess& child) { idle_.push_back(&child); }
  void note_busy(HostProcess& child) { std::erase(idle_, &child); }
  // An idle one with no remnant, and one with a remnant like that space. Null if there is none.
  [[nodiscard]] HostProcess* idle_and_empty() const;
  [[nodiscard]] HostProcess* idle_and_like(const AddressSpace& space) const;

  // Kills the idle ones, but for `running` and the latest `most_kept`.
  void end_idle(const HostProcess& running, size_t most_kept);
  void end_all();
  [[nodiscard]] size_t unreaped_count() const { return unreaped_.size(); }
  // In the worker's process.
  void reap();

  [[nodiscard]] size_t size() const { return entries_.size() - unused_.size(); }
  [[nodiscard]] const std::list<HostProcess>& entries() const { return entries_; }

 private:
  void end(HostProcess& child);

  // Entries are reused and never freed, since a process that was just killed may still be reading its own.
  std::list<HostProcess> entries_;
  std::vector<HostProcess*> unused_;
  std::vector<HostProcess*> idle_;
  std::vector<int> unreaped_;
};

}  // namespace simclock::machine
