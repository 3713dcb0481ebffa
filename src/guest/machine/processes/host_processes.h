#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "guest/machine/layout.h"
#include "guest/machine/memory/store_watch.h"
#include "guest/machine/processes/child_pool.h"
#include "guest/machine/processes/residence.h"

namespace simclock::machine {

class AddressSpace;
class Family;
class Machine;

// The host processes of one guest. Exactly one of them runs at a time: the one that has the turn.
class HostProcesses {
 public:
  using Loop = AddressSpace* (*)(Machine&);

  // Once for each worker.
  static void prepare(bool move_early);

  // Only translated code can run with its low memory displaced.
  HostProcesses(Slot slot, bool isolate, bool is_translated);

  [[nodiscard]] Slot slot() const { return slot_; }
  [[nodiscard]] bool has_turn(const HostProcess& host) const { return holder_ == &host; }
  [[nodiscard]] AddressSpace* space_with_turn() const { return holder_->space; }
  [[nodiscard]] size_t child_count() const { return children_.size(); }
  [[nodiscard]] uint64_t passes() const { return passes_; }
  // Of all the spaces, with what they share counted for each.
  uint64_t& touched_bytes() { return touched_bytes_; }
  uint64_t number_space() { return ++spaces_made_; }

  // Finds a home for a space that has no mappings yet.
  void house(AddressSpace& space);
  // Gives `child` a copy of the process that has the turn.
  void house_fork(AddressSpace& child);
  void vacate(AddressSpace& space);
  // For the space that has the turn. It does nothing if that is outside the worker already.
  void move_out_of_worker(AddressSpace& space);
  // One that is outside already has its mappings joined instead.
  void move_out_if_crowded(AddressSpace& space);
  // That the space with the turn has run so much translated code.
  void note_work(Work work);
  // Whether that space has low memory that is in place only at times.
  [[nodiscard]] bool displaces() const { return holder_ == &worker_ && worker_.has_low_memory && !is_leaving_worker_; }
  // Between runs of translated code. It cannot move before its grant ends, and under `cpu: free` that may take for
  // ever.
  void stop_displacing_if_dear() {
    if (residence_.may_call_for_a_move() && displaces()) [[unlikely]] {
      prepare_to_leave_worker();
    }
  }
  // For the space that has the turn, until the turn or the grant ends.
  void put_low_memory_in_place();
  // Records which addresses beyond the slot belong to the space that has the turn.
  void note_reach() const;
  void note_more_mappings();
  void watch_stores_again();
  void watch_loads_again(std::optional<Range> pages);
  // For that part of a file, and for all its private mappings.
  void forget_changed_code(uint64_t inode_number, Range part) const;
  [[nodiscard]] std::vector<AddressSpace*> spaces() const;
  // Gives the space the turn for the length of `work`. `context` has to be in the arena.
  static void visit(AddressSpace& space, void (*work)(void*), void* context);

  // The rest are for the worker's process.
  void take_turns(Machine& machine, Loop loop);
  // Before the arena is saved: lets every process do what was left for it, which may change its space's table.
  void settle();
  void save_spaces(ByteSink& image);
  // For a restored arena, whose processes belonged to some other worker: gives every space a new home, and its memory.
  void restore_spaces(ByteSource& image);
  void end_all();
  // Only the worker's process can see its BufferPool.
  [[nodiscard]] bool may_borrow() const { return !has_children_; }
  // Inside the guest's Scope. Brings what it has borrowed into its arena.
  void recall_buffers() const;

 private:
  class Courier;
  // Work that the worker has one of its children do.
  struct Errand {
    void (*run)(HostProcesses&) = nullptr;
    Family* family = nullptr;            // In which the child's space is saved.
    const AddressSpace* head = nullptr;  // Of which the child is a copy.
    AddressSpace* member = nullptr;      // For which the child forks.
  };
  // Work that any process has another do, in the middle of a call.
  struct Visit {
    void (*work)(void*) = nullptr;
    void* context = nullptr;
    HostProcess* visitor = nullptr;
  };
  static inline uint32_t free_moves_ = 0;

  void bind(AddressSpace& space, HostProcess& host);
  void join_worker();
  [[nodiscard]] static uint64_t most_bytes_copied_for_a_fork();
  [[nodiscard]] bool suits_worker(const AddressSpace& space) const;
  [[nodiscard]] bool can_use_nursery() const;
  // Gives `copy` a new process, with the memory of the one that has the turn. Past the limit it is forked, not copied.
  void house_copy(AddressSpace& copy, uint64_t most_bytes_to_copy);
  HostProcess& start_empty_process();
  HostProcess& fork_holder(bool with_space);
  HostProcess& add_child();
  void note_start();
  [[nodiscard]] size_t most_idle() const;
  void end_idle_children();
  void keep_house();
  [[nodiscard]] static size_t expected_mappings(const AddressSpace& space);
  void count_mappings();
  static void rejoin_if_crowded(const AddressSpace& space);

  // No other guest may find anything there, since that is where its null arrays lie.
  void clear_low_addresses() const {
    if (low_memory.in_place && holder_ == &worker_) [[unlikely]] {
      displace_low_memory();
    }
  }
  void displace_low_memory() const;

  void review_residence();
  void prepare_to_leave_worker();
  void move_into_worker(HostProcess& child);

  static void prepare_courier();
  void save_space(const AddressSpace& space, Family& family, ByteSink& image);
  void restore_space(const AddressSpace& space, const AddressSpace* head, ByteSource& image);
  void fork_from(const AddressSpace& head, AddressSpace& member);
  void copy_workers_space(HostProcess& to);
  void copy_childs_space(HostProcess& from);
  // For a fork of the space that has the turn.
  void copy_over_remnant(const AddressSpace& child, HostProcess& idle);
  void begin_errand(Errand errand);
  void run_errand();

  // A child's whole life.
  [[noreturn]] static void serve(void* hosts, void* self) noexcept;
  [[noreturn]] void use_turns();
  void visit(HostProcess& host, void (*work)(void*), void* context);
  void pass_turn(HostProcess& to);
  void give_turn(HostProcess& to);
  void await_turn(HostProcess& self, int own_pid);
  void check_holder_alive();
  // Does what was left for the holder while it lacked the turn.
  void tidy();
  void catch_up_store_watch() const;

  Slot slot_;
  HostProcess* holder_ = &worker_;
  bool needs_housekeeping_ = false;
  bool isolate_;
  bool finished_ = false;
  bool has_children_ = false;
  bool is_translated_;
  bool is_leaving_worker_ = false;  // Its space there already runs the translations that it will have outside.
  uint32_t grants_since_fork_ = 0;
  Residence residence_;
  HostProcess worker_;

  // What a child does with the turn: the errand if there is one, or else the loop.
  Machine* machine_ = nullptr;
  Loop loop_ = nullptr;
  Errand errand_;
  Visit visit_;

  ChildPool children_;
  uint64_t store_watch_round_ = 0;
  uint64_t spaces_made_ = 0;
  uint64_t touched_bytes_ = 0;
  uint64_t passes_ = 0;
  uint32_t starts_ = 0;
  uint32_t grants_since_start_ = 0;
  size_t share_of_idle_ = 0;
  uint32_t quick_forks_ = 0;
  size_t counted_mappings_ = 0;
  LostPages lost_pages_;
};

}  // namespace simclock::machine
