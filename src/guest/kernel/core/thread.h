#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <cstdint>
#include <forward_list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "guest/kernel/core/futex_table.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process.h"
#include "guest/kernel/core/signal_state.h"
#include "guest/kernel/core/syscall.h"
#include "guest/kernel/core/wait_queue.h"
#include "guest/machine/context.h"
#include "guest/machine/pricing/sampler.h"
#include "guest/machine/pricing/work.h"

namespace simclock::machine {
struct Program;
}

namespace simclock::kernel {

class CallFilter;
class DescriptorTable;
class File;
struct GuestDiskWait;
struct Handover;
struct PositionTurn;
struct UnsettledWrites;
struct WriteTurn;

// What a signal with a handler does to a blocked call.
enum class OnSignal : uint8_t {
  kRestart,        // EINTR, or begin again under SA_RESTART.
  kInterrupt,      // Always EINTR.
  kIgnore,         // It waits, as for the disk. At most death ends it: see Thread::is_held_by_disk.
  kAlwaysRestart,  // It begins again after the handler.
};

// What a stop of its process does to a blocked call that a signal can end, and that has made no progress.
enum class OnStop : uint8_t {
  kWaitOn,
  kInterrupt,  // EINTR.
  kSucceed,    // It gives 0.
  kRestart,    // It gives up what it holds, and begins again when the process goes on.
  kWindUp,     // It holds more than its progress says, and has one more attempt in which to hand that over.
};

// What a call keeps between attempts. It starts cleared.
struct CallState {
  bool retried = false;
  OnStop on_stop = OnStop::kWaitOn;
  bool was_stopped = false;   // Since its last attempt, and the call has yet to end for that.
  bool was_resumed = false;   // Linux would have left it for a stop or a signal, and entered it again.
  bool awaits_child = false;  // After vfork.
  bool defers_death = false;  // Its last attempt ended in a wait that Linux lets no signal end, not even SIGKILL.
  Instant deadline = kNever;  // Set it on the first attempt: the thread is woken then.
  TimeBase deadline_base{};
  TimeBase holding_disk = TimeBase::kDisk;   // That of `held_until`, `source_due` and a wait for a page.
  int64_t progress = 0;                      // If a signal ends the call and this is positive, it is the result.
  uint32_t stage = 0;                        // The handler's own.
  std::shared_ptr<File> file;                // The one that it waits on.
  std::shared_ptr<GuestDiskWait> disk_wait;  // See files/calls/disk_wait.h.
  Instant held_until = Instant::min();       // It has had its effect, and returns no sooner.
  // See files/calls/source_wait.h and memory/call_inputs.h.
  Instant source_due = kNever;
  size_t readable_source = 0;
  std::optional<uint8_t> unreadable_inputs;  // A bit for each argument, once they have been asked for.
  std::shared_ptr<WriteTurn> write_turn;
  std::shared_ptr<PositionTurn> position_turn;
  std::shared_ptr<UnsettledWrites> written_pieces;  // While a write waits for the source of its next one.
  std::shared_ptr<Handover> handover;
  std::vector<std::pair<int, std::shared_ptr<File>>> held_files;  // See Thread::file.
  // For a ring's request, whose files may have no descriptors: the one that it uses, and a place for one that it opens.
  std::shared_ptr<File> submitted_file;
  std::shared_ptr<File>* opened_file = nullptr;
  std::optional<SignalSet> saved_mask;  // See use_signal_mask_for_call.

  // For the next attempt that time alone makes due.
  void set_alarm(Timer& alarm) const;
  void retime(const DeadlineMover& moved);
};

// Takes the reasons to wake of a call that is not a thread's own.
class WaitTaker {
 public:
  virtual void take_wait(WaitQueue& queue, Events events) = 0;

 protected:
  ~WaitTaker() = default;
};

// What a thread does when it next has the core.
enum class Step : uint8_t {
  kRun,        // Guest code.
  kCall,       // An attempt at the system call in its registers.
  kClockRead,  // Guest code, starting with a clock read whose time has passed already.
  kSpun,       // Guest code, after a rest from a loop that changes nothing.
  kPagedIn,    // Guest code, after a wait for pages of a mapped file.
  kBegin,      // Its first moment, after clone.
  kLoad,       // The rest of an exec, in the new address space.
  kExit,
};

// The last time that the thread was found in a loop that changes nothing.
// It is linked while the thread rests from that loop: see cpu/resting_threads.h.
struct SpinRecord : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  explicit SpinRecord(Thread& owner) : thread(owner) {}

  Thread& thread;
  uint64_t fingerprint = 0;
  Duration rest{};
  uint8_t core = 0;  // The one that it would be spinning on.
};

class Thread {
 public:
  Thread(Process& process, int tid);
  ~Thread();

  Kernel& kernel() { return kernel_; }
  Process& process() { return process_; }
  [[nodiscard]] const Process& process() const { return process_; }
  DescriptorTable& descriptors() { return *process_.descriptors; }
  [[nodiscard]] int tid() const { return tid_; }

  // What the descriptor named when the call first asked. As on Linux, the call holds that file open until it ends,
  // whatever becomes of the number. Only the last takes one that was opened with O_PATH.
  Result<File*> file(int descriptor);
  Result<std::shared_ptr<File>> share_file(int descriptor);
  Result<std::shared_ptr<File>> share_any_file(int descriptor);
  // A call that opens a file asks the first before it changes anything. The second gives the call's result.
  Status check_room_for_file();
  Result<int> add_file(std::shared_ptr<File> file, bool close_on_exec);

  // While one of these lives, the thread makes an attempt at another call, and its own stays as it was.
  class Aside {
   public:
    Aside(Thread& thread, CallState& call, WaitTaker& waits);
    Aside(const Aside&) = delete;
    Aside& operator=(const Aside&) = delete;
    ~Aside();

   private:
    Thread& thread_;
    CallState& call_;
    bool (*wait_again_)(Thread&);
    OnSignal on_signal_;
    bool served_call_;
  };

  // Adds a reason to wake. All are dropped when the attempt ends without blocking, or the thread wakes.
  void wait_on(WaitQueue& queue, Events events = kAnyEvent);
  // Waking may be spurious. A signal wakes the thread for one more attempt, and ends the call if that blocks again.
  // An attempt needs the turn of the thread's host process, which is slow to give to a whole herd. So a call that many
  // may wait in gives `wait_again`: if an attempt would block, that adds the reasons to wake afresh and returns true.
  // It may not touch the guest's memory.
  Blocked block(OnSignal on_signal = OnSignal::kRestart, bool (*wait_again)(Thread&) = nullptr) {
    on_signal_ = on_signal;
    wait_again_ = wait_again;
    return {};
  }
  // The same for a wait that the thread must see to its end, even if it is killed.
  Blocked block_unkillably() {
    call.defers_death = true;
    return block(OnSignal::kIgnore);
  }
  [[nodiscard]] bool deadline_passed() const { return call.deadline <= kernel_.now(); }
  // No signal ends a call that the thread attempts aside.
  [[nodiscard]] bool signal_pending() const { return signal_pending_ && wait_taker_ == nullptr; }

  // For ppoll and its like: blocks these signals instead until the call, and any handler that it lets in, is over.
  void use_signal_mask_for_call(uint64_t mask);
  // Sends a signal to this thread, from the kernel: SIGPIPE, for one.
  void raise(int signal);

  // Each thread has its own ids, and the process's `credentials` are those of the last one to make a call.
  Credentials& credentials_to_change();
  void bring_credentials() {
    if (credentials_displaced_) [[unlikely]] {
      restore_credentials();
    }
  }

  // The rest is for the scheduler, signals and the calls that make and end threads.

  [[nodiscard]] bool runnable() const { return run_entry_.runnable(); }
  void wake() {
    if (!runnable()) {
      kernel_.scheduler().add(run_entry_, kernel_.now());
    }
  }
  // Whether it is in Linux's uninterruptible sleep, in which it can neither stop nor die.
  [[nodiscard]] bool is_held_by_disk() const {
    return step == Step::kCall ? call.defers_death : call.held_until > kernel_.now();
  }
  // Whether its call goes on though its process is stopped: it waits for the disk, or others wait for its turn.
  [[nodiscard]] bool defers_stop() const {
    return is_held_by_disk() || call.disk_wait || (step == Step::kPagedIn && !deadline_passed()) || call.write_turn ||
           call.position_turn;
  }
  // Outside any call, sleeps until `call.held_until` if that is ahead. Returns whether it does.
  bool sleep_while_held();
  // Its next step is to exit, as soon as the disk lets go of it.
  void doom();
  [[nodiscard]] bool is_doomed() const { return is_doomed_; }
  // The state's letter in /proc: R, D, S or T.
  [[nodiscard]] char state_letter() const;
  [[nodiscard]] const Switches& switches() const { return run_entry_.switches; }
  [[nodiscard]] Duration time_in_run_queue() const;
  // Leaves the core until one of its reasons to wake comes about.
  void sleep();
  // Does that if the thread was woken in vain and its call can tell. Returns whether it did.
  bool sleep_again();
  // Leaves the core until it is woken by name.
  void park() { kernel_.scheduler().put_to_sleep(run_entry_, Sleep::kInterruptible, kernel_.now()); }
  // Its next step waits until it has had a core for that long.
  void owe(const CpuTime& time) { run_entry_.owed += time; }
  // For a change of speed, by this ratio of times.
  void scale_debt(int64_t numerator, int64_t denominator) {
    for (CpuTime* debt : {&run_entry_.owed, &run_entry_.owed_after_pause}) {
      *debt = {debt->user * numerator / denominator, debt->system * numerator / denominator};
    }
  }
  // Nothing is paid while the guest is paused.
  void put_off_debt() { run_entry_.owed_after_pause = std::exchange(run_entry_.owed, {}); }
  void take_up_debt() { owe(std::exchange(run_entry_.owed_after_pause, {})); }
  // The one that it has, or last had.
  [[nodiscard]] uint8_t core() const { return run_entry_.core; }
  [[nodiscard]] const SchedulingSettings& scheduling() const { return run_entry_.settings(); }
  void set_scheduling(const SchedulingSettings& settings) {
    kernel_.scheduler().change_settings(run_entry_, settings, kernel_.now());
  }
  void drop_waits() {
    first_wait_.unlink();
    more_waits_.clear();
  }
  // Forgets the call and all that it waited for.
  void end_call();
  // Also gives the program its result.
  void finish_call(int64_t result);
  // Its registers go back to where the program makes the call.
  void back_up_over_call() {
    constexpr uint64_t kSyscallInstructionBytes = 2;
    context.registers.rip -= kSyscallInstructionBytes;
  }
  // Ends a call that never returns.
  Blocked divert(Step next) {
    step = next;
    return {};
  }
  [[nodiscard]] OnSignal on_signal() const { return on_signal_; }
  void set_signal_pending(bool pending) { signal_pending_ = pending; }
  // Adds what waking it touches in the kernel.
  void trace_footprint(Footprint& footprint) const;

 private:
  friend class ProcessTable;

  struct Wait final : Waiter {
    explicit Wait(Thread& owner) : thread(owner) {}
    void on_events(Events happened) override;
    Thread& thread;
    Events events = 0;
  };
  struct Alarm final : Timer {
    explicit Alarm(Thread& owner) : Timer(owner.kernel().timers()), thread(owner) {}
    void on_expiry() override { thread.wake(); }
    Thread& thread;
  };

  [[nodiscard]] Sleep kind_of_sleep() const;
  void restore_credentials();

  // What every call touches comes first, to share cache lines.
  Kernel& kernel_;
  Process& process_;
  RunQueueEntry run_entry_{*this};
  Wait first_wait_{*this};
  std::forward_list<Wait> more_waits_;
  Alarm alarm_{*this};
  bool (*wait_again_)(Thread&) = nullptr;
  WaitTaker* wait_taker_ = nullptr;
  int tid_;
  OnSignal on_signal_ = OnSignal::kRestart;
  bool signal_pending_ = false;
  bool credentials_displaced_ = false;
  bool is_doomed_ = false;

 public:
  Step step = Step::kRun;
  CallState call;
  std::shared_ptr<const CallFilter> call_filter;  // See process/seccomp.h.
  CpuTime cpu_time;
  IoCounts io{};
  uint32_t calls = 0;
  uint32_t bursts_with_no_call = 0;  // In a row, that ran until their count was used up.
  machine::Work budget = 0;          // What is left of its burst.
  machine::Sampler sampler;
  machine::Context context;

  ThreadSignals signals;
  FutexWaiter futex{*this};
  SpinRecord spin{*this};
  Duration sleep_target{};  // The clock reading that ends a nanosleep, or a batch of receives.
  std::string name;         // As in /proc/self/task/N/comm.
  UserPtr<int32_t> set_tid_at;
  UserPtr<int32_t> clear_tid_at;
  uint64_t robust_list = 0;
  std::unique_ptr<machine::Program> program;  // For Step::kLoad.

 private:
  std::shared_ptr<const Credentials> displaced_credentials_;
};

}  // namespace simclock::kernel
