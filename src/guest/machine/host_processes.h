#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <vector>

#include "base/bytes.h"
#include "guest/machine/layout.h"

namespace simclock::machine {

class AddressSpace;
class Machine;

// The worker, or a child of it that shares its descriptors and one guest's arena. It holds at most one address space.
struct HostProcess {
  std::atomic<int> turn = 0;  // A futex. It holds `pid` while the process has the turn.
  int pid = 0;                // 0 if the entry is unused.
  AddressSpace* space = nullptr;
  bool has_leftovers = false;  // The mappings of an earlier space, which go when it next has the turn.
  bool newly_forked = false;
};

// The host processes of one guest. Exactly one of them runs at a time: the one that has the turn.
class HostProcesses {
 public:
  using Loop = AddressSpace* (*)(Machine&);

  HostProcesses(Slot slot, bool isolate);

  [[nodiscard]] Slot slot() const { return slot_; }
  [[nodiscard]] bool has_turn(const HostProcess& host) const { return holder_ == &host; }
  [[nodiscard]] size_t child_count() const;

  // Finds a home for a space that has no mappings yet.
  void house(AddressSpace& space);
  // Gives `child` a copy of the process that has the turn.
  void house_fork(AddressSpace& child);
  void vacate(AddressSpace& space);

  // The rest are for the worker's process.
  void take_turns(Machine& machine, Loop loop);
  // Each calls its function in every space's own process, and carries the bytes from or to the worker.
  void save_spaces(ByteSink& image, void (*save)(const AddressSpace&, ByteSink&));
  void restore_spaces(ByteSource& image, void (*restore)(const AddressSpace&, ByteSource&));
  // For a restored arena, whose processes belong to some other worker.
  void forget_processes();
  void end_all();

 private:
  class Courier;

  [[nodiscard]] bool worker_can_house(const AddressSpace& space) const;
  [[nodiscard]] std::vector<AddressSpace*> spaces() const;
  void bind(AddressSpace& space, HostProcess& host);
  HostProcess& start_process(bool copy_space);
  void end_process(HostProcess& host);
  void end_spares();
  void reap();
  void move_out_of_worker();

  [[noreturn]] void serve(HostProcess& self);
  void pass_turn(HostProcess& to);
  void await_turn(HostProcess& self);
  void tidy(HostProcess& self);
  void check_children_alive() const;

  Slot slot_;
  HostProcess* holder_ = &worker_;
  bool needs_housekeeping_ = false;
  bool isolate_;
  bool finished_ = false;
  uint32_t grants_since_fork_ = 0;
  HostProcess worker_;

  Machine* machine_ = nullptr;
  Loop loop_ = nullptr;
  void (*save_)(const AddressSpace&, ByteSink&) = nullptr;
  void (*restore_)(const AddressSpace&, ByteSource&) = nullptr;

  // Entries are reused and never freed, since a process that was just killed may still be reading its own.
  std::list<HostProcess> children_;
  std::vector<int> unreaped_;
  uint32_t empty_starts_ = 0;
  uint32_t quick_forks_ = 0;
};

}  // namespace simclock::machine
