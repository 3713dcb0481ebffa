#pragma once

#include <linux/seccomp.h>
#include <signal.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.h"
#include "base/footprint.h"
#include "base/time.h"
#include "guest/machine/address_space.h"
#include "guest/machine/context.h"
#include "guest/machine/loader.h"
#include "guest/machine/pricing/work.h"

namespace simclock::machine {

class Arena;
class InstructionObserver;
struct Decoded;
enum class Exit : uint32_t;
class Sampler;

// What guest code reads the time from without entering the kernel: the vDSO, and `rdtsc` (1 GHz, from `monotonic`).
// A read adds `read_cost` to `now`, and the time of any metered work since the last read, and answers from the new
// value, unless that would reach `limit`. Then the thread stops as kClockRead, with the page untouched.
// Either way the guest must end up with the same registers and memory, dead stack included.
struct ClockPage {
  int64_t now = 0;  // True virtual time.
  int64_t limit = 0;
  int64_t read_cost = 25;
  int64_t monotonic_offset = 0;  // A clock reads now + now * drift_ppb / 1e9 + its offset.
  int64_t realtime_offset = 0;
  int64_t drift_ppb = 0;
  // The work of one run_metered takes (work * ns_per_work + fraction) >> 32, of which `now` includes `computed`.
  uint64_t ns_per_work = 0;
  uint32_t fraction = 0;
  int64_t computed = 0;
  uint32_t core = 0;  // The thread's, for getcpu and its like.
  uint32_t cores = 1;
  // The thread's. A filter must be shown the vsyscall page's calls, and strict mode forbids `rdtsc`.
  uint32_t seccomp_mode = SECCOMP_MODE_DISABLED;

  // What the vDSO adds an offset to.
  [[nodiscard]] int64_t drifted(int64_t time) const {
    return drift_ppb == 0 ? time : time + static_cast<int64_t>(__int128{time} * drift_ppb / 1'000'000'000);
  }
};

struct Stop {
  enum class Kind : uint8_t {
    kSyscall,    // The number is in rax.
    kClockRead,  // The read has not happened. Resuming the thread repeats it.
    kFault,      // The thread's own SIGSEGV, SIGBUS, SIGFPE, SIGILL or SIGTRAP.
    kSpin,       // It is in a loop that was shown to change nothing, which `address` names.
    kBusy,       // It has computed in place until a tick.
    kAlarm,      // A Machine::Alarm has rung.
    kCounted,    // It has used up its budget.
  };
  Kind kind = Kind::kSyscall;
  int signal = 0;  // The rest describe a kFault.
  int code = 0;
  uint64_t address = 0;
  uint64_t error = 0;
  uint64_t trap = 0;
  bool awaits_page = false;  // It is no error: the page is of a file, and is not ready for the access.

  static Stop spinning(uint64_t loop) { return {.kind = Kind::kSpin, .address = loop}; }

  [[nodiscard]] bool is_store() const { return (error & 0x02) != 0; }
};

inline constexpr uint64_t kProtectionTrap = 13, kPageTrap = 14;
inline constexpr Stop kProtectionFault{Stop::Kind::kFault, SIGSEGV, SI_KERNEL, 0, 0, kProtectionTrap};

// Call it first in main. If address randomisation, the legacy layout or a huge stack limit could put the worker's own
// mappings among the slots, it turns them off and executes the program again.
void ensure_fixed_layout(char** argv);

// For tests.
struct HostOptions {
  bool use_nursery = true;  // False forks the worker itself for every host process, as is done for a large guest.
  // Observes the start of the first hundred, as if learning a working set. That gains a check that an observer
  // changes no result, which is no gain to measure. It is off because it is slow; only tests turn it on. See
  // journal/decisions/machine/single-steps.md.
  bool observe_first_grants = false;
  // Drops them all a few times, as if they had filled their room. That gains a check of a rare path, which is no gain
  // to measure. It is off because it wastes work; only tests turn it on. See
  // journal/decisions/machine/translating-always.md.
  bool forget_translations = false;
  // Changes which process the worker holds at each of the first few chances. That gains a check that a move changes no
  // result. It is off because it wastes work; only tests turn it on. See
  // journal/decisions/machine/which-process-the-worker-holds.md.
  bool move_processes_early = false;
};

// Installs the traps. Once for each worker; throws InputError if the host lacks a feature. Afterwards the worker may
// install no signal handler, since one would run with a guest's stack and thread pointer.
// Host processes start as copies of the worker as it is now, and every private page of it makes their forks slower.
void prepare_host(const HostOptions& options = {});

// How a guest's code is run.
enum class Execution : uint8_t {
  kPriced,   // From translations, whose count is its price.
  kCounted,  // From translations, whose count only tells how long a loop has run.
  kInPlace,  // As it is, since its real time is its price. The host's CPU shows through, and nothing repeats.
};

// One guest's slot: its arena, address spaces and host processes. The Machine itself lives in the arena.
class Machine {
 public:
  struct Options {
    bool isolate = false;
    Execution execution = Execution::kPriced;
    uint64_t chance = 0;  // Seeds `rdrand`.
  };

  // The real CPU time from one sample, and one look by the watchdog, to the next.
  static constexpr Duration kTick = 4ms;

  static Machine& create(uint32_t slot, const Options& options);
  // Maps the arena, calls `reopen_files` inside it, then rebuilds every address space.
  static Machine& restore(uint32_t slot, ByteSource& image, void (*reopen_files)(Machine&, ByteSource&));
  // Writes the arena, then whatever `save_files` writes, then every address space.
  void save(ByteSink& image, void (*save_files)(Machine&, ByteSink&));

  // Ends the host processes and empties the slot, running no destructor. Outside any Scope.
  static void destroy(Machine& machine);

  // While one exists, `new` allocates from this guest's arena. `delete` always returns memory to where it came from.
  class Scope {
   public:
    explicit Scope(Machine& machine);
    Scope(const Scope&) = delete;
    ~Scope();

   private:
    Arena* outer_;
    uint64_t outer_annex_;
  };
  // Undoes a Scope for a while, to call the worker's own code. Only in the worker's process.
  class WorkerScope {
   public:
    WorkerScope();
    WorkerScope(const WorkerScope&) = delete;
    ~WorkerScope();

   private:
    Arena* outer_;
  };

  // While one exists, `run` stops as kAlarm after `first` of real time, in whole microseconds. If the thread cannot be
  // stopped at that instant, it is tried a few more times, a `period` apart.
  class Alarm {
   public:
    Alarm(Duration first, Duration period);
    Alarm(const Alarm&) = delete;
    ~Alarm();
  };

  // The one whose Scope is in force.
  static Machine& current();

  // The kernel's root object.
  void* root = nullptr;

  // Inside a Scope. Calls `loop` in the worker's process. When it returns a space, the turn passes to that space's host
  // process, which calls `loop` again. When it returns null, the turn comes home and this returns.
  void take_turns(AddressSpace* (*loop)(Machine&));

  // An empty space for a program. Release the old one first, so that its place can be used again.
  Result<std::shared_ptr<AddressSpace>> new_address_space(const ElfInfo& program);

  // The first thread to get the core in a grant has its program's working set fetched, before it ends its call.
  [[nodiscard]] bool needs_warming() const { return just_woken_; }
  void warm_up(const AddressSpace& space, Instant now);

  // Runs guest code in place until it stops. `space` has the turn.
  Stop run(AddressSpace& space, Context& context);
  // Runs it from translations, and subtracts the price from `budget`, which may go negative. It stops for a call, a
  // clock read or a fault; or as kCounted, at the first stopping point that finds the budget used up. Where it stops
  // and what it charges follow from the guest's own execution alone.
  // The caller will multiply the price by the sampler's factor. That is not meant for strings' lengths, so those are
  // divided by it.
  Stop run_metered(AddressSpace& space, Context& context, Work& budget, InstructionObserver* observer = nullptr,
                   Sampler* sampler = nullptr);
  // The address of the last return that `run_metered` has run, or 0 if it has made an indirect branch since.
  static uint64_t last_return();
  // Runs about that many instructions, or the context's `steps_to_find_spin` if more, in search of a spin. Nothing
  // means that the thread is still computing.
  std::optional<Stop> look_for_spin(AddressSpace& space, Context& context, uint32_t steps);

  // A file that watches stores has to hear of them afresh, from every space.
  void watch_stores_again() { hosts_.watch_stores_again(); }
  // For those pages of the guest's cache, or for anything. It includes the call above.
  void watch_loads_again(std::optional<Range> pages = std::nullopt) { hosts_.watch_loads_again(pages); }
  [[nodiscard]] size_t count_spaces() const { return hosts_.spaces().size(); }
  // At least what its processes hold together.
  [[nodiscard]] uint64_t touched_bytes() { return hosts_.touched_bytes(); }
  // Every space takes the file's mappings from its host descriptor afresh. Pages of their own stay.
  void map_again(uint64_t inode_number) {
    for (AddressSpace* space : hosts_.spaces()) {
      space->map_again(inode_number);
    }
  }
  // Before a file is cut to that size. The host would drop private mappings' own pages past it, and tell nobody.
  void drop_copies_from(uint64_t inode_number, uint64_t size) {
    for (AddressSpace* space : hosts_.spaces()) {
      space->drop_copies_from(inode_number, page_ceil(size));
    }
  }
  void forget_changed_code(uint64_t inode_number, Range part) { hosts_.forget_changed_code(inode_number, part); }
  [[nodiscard]] bool displaces() const { return hosts_.displaces(); }
  void put_low_memory_in_place() { hosts_.put_low_memory_in_place(); }

  // Null if the host process that has the turn holds none.
  [[nodiscard]] AddressSpace* space_with_turn() const { return hosts_.space_with_turn(); }
  [[nodiscard]] Execution execution() const { return options_.execution; }
  struct Traps {
    Duration time{};         // Real time, with that of entering the thread before each.
    bool ended_run = false;  // Whether the last of them was the stop.
  };
  // The host's traps that `run` has met since this was last called.
  Traps take_traps() { return std::exchange(traps_, {}); }
  ClockPage& clock() { return clock_; }
  // Adds what any grant touches of the machine.
  void trace_footprint(Footprint& footprint);
  // Of the program that last woke.
  void prefetch_working_set() const;
  [[nodiscard]] uint64_t arena_bytes() const;
  // Sampled, and never shown to the guest.
  [[nodiscard]] int64_t real_cpu_ns() const { return ticks_ * kTick.count(); }
  // From the BufferPool. It changes only in take_turns.
  [[nodiscard]] bool may_borrow() const { return hosts_.may_borrow(); }
  [[nodiscard]] uint64_t passes_of_the_turn() const { return hosts_.passes(); }
  [[nodiscard]] size_t host_process_count() const { return hosts_.child_count(); }

  // Only a call's own copies take room for a file's pages and wait for them. A look at its memory must change nothing.
  bool serves_call = false;
  uint64_t signals = 0;  // That the host has raised in translated code.

 private:
  Machine(Slot slot, const Options& options, ClockPage& clock);

  // These deal with what the kernel need not see. Nothing means that the thread goes on.
  std::optional<Stop> handle_timed_exit(AddressSpace& space, Context& context, Exit exit);
  std::optional<Stop> handle_exit(AddressSpace& space, Context& context, Exit exit);
  std::optional<Stop> handle_signal(AddressSpace& space, Context& context);
  std::optional<Stop> handle_fault(AddressSpace& space, Context& context);
  // For the one at `rip`, which it steps over unless it returns a stop.
  std::optional<Stop> answer_telltale(const AddressSpace& space, Context& context, const Decoded& telltale);
  // It does not move `rip`.
  std::optional<Stop> answer_rdtsc(Registers& registers);

  ClockPage& clock_;
  Options options_;
  uint64_t last_program_key_ = 0;
  bool just_woken_ = false;
  bool cold_ = false;
  bool on_huge_pages_ = false;
  bool traced_ = false;
  uint32_t last_grant_ = 0;
  Traps traps_;
  int64_t ticks_ = 0;
  HostProcesses hosts_;
};

}  // namespace simclock::machine
