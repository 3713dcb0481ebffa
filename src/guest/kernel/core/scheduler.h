#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <span>
#include <utility>

#include "base/random.h"
#include "base/time.h"
#include "guest/kernel/core/load_average.h"
#include "guest/kernel/core/run_queue.h"
#include "guest/kernel/core/wait_queue.h"

namespace simclock::kernel {

struct Core {
  RunQueueEntry* current = nullptr;
  // Its time is accounted for up to here. While this is in the future it does kernel work, which nothing interrupts.
  Instant reached;
  Instant slice_began;
  Instant next_step = kNever;
  Instant batch_ends = kNever;  // Its slice ends by then: see kBatch.
  CpuTime used;
  Duration interrupts{};
  // Kernel work that it has begun joins those two only as it passes, since a change of speed can still alter its
  // length.
  Duration work_ahead{};
  Duration interrupts_ahead{};
  RunQueueEntry* worker = nullptr;  // Whose step `work_ahead` is of.
  Instant work_ends;
  struct PutOff {
    Duration all{};  // With the time that the core takes to wake.
    Duration work{};
    Duration interrupts{};
  } after_pause;
  Duration flood{};  // Its recent interrupts, less what the gaps between them make up for.
  Instant interrupt_ended;
  Instant deaf_until;  // After a flood.
  // Of its thread and those that wait for it, but it never goes back. Each core has its own, since a thread with a core
  // to itself may lag far behind those that share one, or run far ahead of them.
  VirtualRuntime least_runtime = 0;
  bool owes_switch = false;   // Its thread has yet to pay for getting it.
  bool just_woken = false;    // Its thread has run no code since it slept.
  uint32_t disk_waiters = 0;  // The threads that left it to wait for the disk.
  Duration niced{};           // The part of `used.user` that went to threads with a nice value above 0.
  // Its idle time with any disk waiters. While it has some, this is less by its idle time when the first came.
  Duration disk_wait_so_far{};

  // How long it has been idle in all.
  [[nodiscard]] Duration idle_until(Instant now) const { return now.time_since_epoch() - used.total() - interrupts; }
  // The same, if its thread has yet to be charged for the time that has passed.
  [[nodiscard]] Duration truly_idle_until(Instant now) const {
    return idle_until(now) - std::clamp(now - reached, 0ns, current != nullptr ? current->owed.total() : 0ns);
  }
  [[nodiscard]] Duration disk_wait_until(Instant now) const {
    return disk_wait_so_far + (disk_waiters > 0 ? truly_idle_until(now) : 0ns);
  }
};

// What a cgroup's cpu.max and cpu.stat show. The Cpu keeps it.
struct Throttling {
  Duration budget{};  // For each period. 0 is no limit.
  uint64_t periods = 0;
  uint64_t throttled_periods = 0;
  Duration time{};
};

// Shares a guest's cores among its threads, by the rules of Linux's CFS but with one queue for all cores.
//
// A step of a thread is carried out at once, and leaves the thread owing the time that it takes. So a thread can lose
// its core at any instant, and pay the rest later.
class Scheduler {
 public:
  struct Turns {
    Duration period;           // How soon each of a few busy threads has had a turn.
    Duration shortest;         // When there are many.
    Duration preempting_lead;  // A woken thread takes the core of one that has had this much more.

    // However long a thread sleeps, it is owed no more than this.
    [[nodiscard]] Duration sleeper_credit() const { return period / 2; }
  };
  static constexpr Turns kLinuxTurns{6ms, 750us, 1ms};
  // Where only calls take time, Linux's would be thousands of calls, and a JIT's compiler would seldom get a core.
  static constexpr Turns kShortTurns{100us, 50us, 16us};

  // Changing process takes much real time. So a thread that feeds another process may keep its core for this long in
  // all, before a wake-up takes it. One wake-up in several takes it at once, or a waiter might never find a lock free.
  static constexpr Duration kBatch = 100us;
  static constexpr uint8_t kWakeUpsForAPromptOne = 32;
  // Interrupts may keep a core for this long on end. Then threads get as long, as beside Linux's ksoftirqd.
  static constexpr Duration kLongestFlood = 2ms;
  // A gap in which a thread runs makes up for this many times its length of flood. So threads keep a fifth of a core.
  static constexpr int kFloodForAGap = 4;

  struct Costs {
    Duration wake_up{};
    Duration context_switch{};
    Duration core_wake{};
    Duration batch = kBatch;
  };

  void set_up(size_t cores, const Turns& turns, Random random);
  void set_costs(const Costs& costs) { costs_ = costs; }

  [[nodiscard]] const Turns& turns() const { return turns_; }
  [[nodiscard]] std::span<const Core> cores() const { return {cores_.data(), cores_.size()}; }
  [[nodiscard]] uint64_t all_cores() const { return ~uint64_t{0} >> (64 - cores_.size()); }
  [[nodiscard]] size_t runnable_count() const { return runnable_; }
  [[nodiscard]] uint64_t context_switches() const { return context_switches_; }
  [[nodiscard]] uint64_t interrupt_count() const { return interrupt_count_; }
  const LoadAverage::Loads& load_averages(Instant now);
  // The threads that run, spin, or wait for a core or the disk.
  [[nodiscard]] size_t load() const { return runnable_ + sleeping_load_; }
  // How long all its threads together, past ones too, have waited for a core and for the disk.
  [[nodiscard]] Duration time_in_run_queue(Instant now) const;
  [[nodiscard]] Duration time_waited_for_disk(Instant now) const;

  // Whether this is outside any thread's step.
  [[nodiscard]] bool idle() const { return stepper_ == nullptr; }
  // The thread whose step it is.
  Thread& current() { return stepper_->thread; }

  // It gets a core or a place in the queue once the present step or event is over.
  void add(RunQueueEntry& entry, Instant now);
  void put_to_sleep(RunQueueEntry& entry, Sleep sleep, Instant now);
  // Its thread is ending.
  void forget(RunQueueEntry& entry, Instant now);
  void change_settings(RunQueueEntry& entry, const SchedulingSettings& settings, Instant now);
  // The current thread lets another go first, unless that one has had far more than its share.
  void yield() { yielding_ = true; }

  // The rest is for the Cpu.

  // When a core next has something to do, or kNever.
  [[nodiscard]] Instant next_step() const { return next_step_; }
  // Returns the thread that is to take a step, or null if it was only time to end a slice.
  Thread* begin_step(Instant now);
  // The first instant at which another core, or the end of its slice, may come before the current thread's next step.
  [[nodiscard]] Instant undisturbed_until() const;
  // The current thread is about to do something. Returns whether the switch to it has yet to pass.
  bool pay_for_switch() {
    const bool due = std::exchange(stepping_->owes_switch, false) && costs_.context_switch > 0ns;
    switch_work_ = due ? costs_.context_switch : 0ns;
    return due;
  }
  // The current thread has run its code until `now`.
  void note_run(Instant now);
  // The current thread spins, and would have used up its slice. So whoever it wakes next takes its core.
  void forfeit_slice() { stepper_->runtime += stepper_->weigh(turns_.period / 2); }
  // Before each step or event, which may read a CPU clock.
  void book_kernel_work(Instant now);
  // The running threads pay what they can of their debts by now, so that the rest can be changed.
  void settle(Instant now);
  // The kernel work that cores have begun follows a change of speed, by this ratio of times, and waits out a pause.
  void scale_kernel_work(Instant now, int64_t numerator, int64_t denominator);
  void set_paused(Instant now, bool paused);
  // While so, every thread waits in the queue. Interrupts go on.
  void set_throttled(Instant now, bool throttled);
  [[nodiscard]] bool is_throttled() const { return is_throttled_; }
  // A thread that rests from a spin would have used this much of an idle core.
  void note_spin(size_t core, Duration span) { cores_[core].used.user += span; }
  void note_niced_spin(size_t core, Duration span) { cores_[core].niced += span; }
  [[nodiscard]] uint8_t latest_interrupted() const { return latest_interrupted_; }
  // The present event's work is the rest of an interrupt that this core has woken for already.
  void go_on_with_interrupt(uint8_t core) { interrupt_goes_on_ = &cores_[core]; }
  // Ends a step or an event, in which the kernel did that much work. Woken threads start after it.
  void dispatch(Instant now, Duration kernel_work);

  // Threads in a loop that only another thread's writes can end.
  WaitQueue spinners;
  // The best guess at who runs next, or null.
  const Thread* last_sleeper = nullptr;

 private:
  [[nodiscard]] size_t index_of(const Core& core) const { return &core - cores_.data(); }
  [[nodiscard]] Instant slice_end(const Core& core) const;
  RunQueueEntry* first_waiting_for(const Core& core);
  Core* idle_core_for(const RunQueueEntry& entry, Instant ready);
  Core* core_to_preempt(const RunQueueEntry& entry, Instant now);
  bool waits_for_batch(RunQueueEntry& entry, Core& core, Instant now);
  Core& core_for_interrupt();
  [[nodiscard]] Duration time_to_wake(const Core& core, Instant now) const;

  void remove(RunQueueEntry& entry, Instant now);
  void end_wait(RunQueueEntry& entry, Instant end);
  void end_sleep(RunQueueEntry& entry, Instant now);
  Instant do_kernel_work(Instant now, Duration work);
  Instant do_interrupt(Instant now, Duration work);
  void place_woken(Instant now, Instant ready);
  void fill_idle_cores(Instant now, Instant ready);
  void end_slice(Core& core, Instant now, VirtualRuntime tolerated_lead);
  void give(Core& core, RunQueueEntry& entry, Instant now, Instant ready);
  void enqueue(RunQueueEntry& entry);
  [[nodiscard]] VirtualRuntime longest_lead(const RunQueueEntry& entry) const;
  void keep_in_range(RunQueueEntry& entry, VirtualRuntime least) const;
  void raise_least_runtime(Core& core);
  void raise_least_runtimes();
  [[nodiscard]] VirtualRuntime least_runtime_for(const RunQueueEntry& entry) const;
  void find_next_step();

  Instant next_step_ = kNever;
  Core* next_core_ = nullptr;
  Core* stepping_ = nullptr;
  RunQueueEntry* stepper_ = nullptr;  // It may have left the core by now.
  Core* interrupt_goes_on_ = nullptr;
  uint32_t runnable_ = 0;
  uint32_t sleeping_load_ = 0;
  uint8_t latest_interrupted_ = 0;
  uint8_t last_disturbed_ = 0;  // While all are busy, they take interrupts in turn.
  bool yielding_ = false;
  bool has_vacancy_ = false;
  bool is_throttled_ = false;
  Turns turns_ = kLinuxTurns;
  Costs costs_;
  Duration switch_work_{};
  uint64_t context_switches_ = 0;
  uint64_t interrupt_count_ = 0;
  Duration waited_{};           // In the waits for a core that are over.
  Duration waited_for_disk_{};  // Less the instants at which the present waits began.
  LoadAverage load_;
  Random random_;
  boost::container::small_vector<RunQueueEntry*, 2> woken_;
  boost::container::small_vector<Core, 1> cores_;
  RunQueue queue_;

 public:
  Throttling throttling;  // Last, to keep it out of the lines that each step touches.
};

}  // namespace simclock::kernel
