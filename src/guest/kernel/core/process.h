#pragma once

#include <sys/resource.h>

#include <array>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "guest/kernel/core/cpu_time.h"
#include "guest/kernel/core/credentials.h"
#include "guest/kernel/core/io_counts.h"
#include "guest/kernel/core/page_account.h"
#include "guest/kernel/core/signal_state.h"
#include "guest/kernel/core/wait_queue.h"

namespace simclock::machine {
class AddressSpace;
}

namespace simclock::kernel {

class DescriptorTable;
class File;
class Kernel;
class ProcessTimers;
class Terminal;
class Thread;
class PinnedPages;
class RingWork;
class Timer;
struct AsyncIoContexts;
struct ExecImage;
struct PathContext;

// The parent of the scenario's processes and of orphans. It has no threads, and only look-ups by id find it.
inline constexpr int kInitPid = 1;

// Settings that a child inherits, and that change nothing but what the process reads back.
struct ProcessSettings {
  int io_priority = 0;
  uint32_t personality = 0;
  uint64_t timer_slack_ns = 50'000;
  uint64_t default_timer_slack_ns = timer_slack_ns;  // Its parent's, at the fork.
  int registered_barriers = 0;                       // Commands of membarrier.
  bool dumpable = true;
  bool no_new_privileges = false;
  bool huge_pages_disabled = false;
};

// A process cannot finish an exit or an exec while one of these lives.
struct HoldOnProcess {
  HoldOnProcess() = default;
  HoldOnProcess(const HoldOnProcess&) = delete;
  ~HoldOnProcess() { release.notify(); }

  WaitQueue release;
};

class Process {
 public:
  Process(Kernel& kernel, int id);
  ~Process();

  // All null once it has exited.
  std::shared_ptr<machine::AddressSpace> memory;
  std::shared_ptr<DescriptorTable> descriptors;
  CpuTime cpu_time;
  int last_tid_given_a_core = 0;
  bool stopped = false;  // By SIGSTOP or its like.
  bool has_ring_work = false;
  uint32_t sliced_calls_left = 0;  // Unless 0, it is sliced: see FreeComputing.
  PageAccount pages;
  std::shared_ptr<PathContext> paths;
  std::shared_ptr<File> executable;           // Open, so that it keeps the name by which it was started.
  std::shared_ptr<Terminal> terminal;         // See controlling_terminal.
  std::shared_ptr<AsyncIoContexts> async_io;  // Null until io_setup.
  std::shared_ptr<RingWork> ring_work;        // Null until it uses an io_uring.
  std::shared_ptr<PinnedPages> pinned_pages;  // Null until it pins some.
  std::shared_ptr<ExecImage> next_image;      // While an exec waits for the disk.
  std::weak_ptr<HoldOnProcess> ring_hold;     // Of requests that the disk had as it began to leave its program.

  int pid = 0;
  int parent_pid = 0;  // Only the ProcessTable sets these two.
  int group = 0;
  int session = 0;
  uint32_t origin = 0;  // Which of the scenario's processes it is, or descends from.
  uint32_t life = 0;    // Which start of that.
  std::string name;     // As in /proc/self/comm.
  Credentials credentials;
  ProcessSettings settings;
  std::array<rlimit, RLIM_NLIMITS> limits{};
  Instant started;
  CpuTime children_cpu_time;  // Of those that it has waited for.
  IoCounts io{};
  IoCounts children_io{};
  Switches children_switches;
  Switches switches_of_ended_threads;
  ProcessSignals signals;
  std::unique_ptr<ProcessTimers> timers;   // Null until it sets one.
  std::unique_ptr<Timer> page_count;       // Null until one is put off.
  std::unique_ptr<Timer> cpu_limit_watch;  // Null while its CPU time has no limit.

  // Statuses are as wait gives them.
  std::optional<int> exit_status;        // Set once it is bound to exit.
  std::optional<int> unreported_change;  // A stop or continuation that its parent has not waited for.
  int stopping_by = 0;                   // The signal, until each thread has stopped.
  int signalled_tid = 0;                 // The thread that took the signal that it dies of.
  SignalSet signals_from_kin = 0;        // All that it has been sent by others of its origin, or with its group.
  SignalSet own_signals = 0;             // See ChildDeath, also for the others here.
  SignalSet signals_to_pass_on = 0;      // That others of its origin have sent to its children.
  uint32_t command = 0;
  bool has_listened = false;
  bool is_below_a_listener = false;
  bool seeks_sdk_outlet = false;  // See note_missing_file.
  int sent_away_by = 0;           // One of kRequestsToLeave that it has felt from another origin.
  int exit_signal = SIGCHLD;
  int parent_death_signal = 0;
  const Thread* parent_thread = nullptr;  // Whose end sends that. Null for a child of init.
  bool subreaper = false;
  bool has_execed = false;
  bool has_begun_to_exit = false;
  bool has_ended_all_calls = false;  // For that exit.
  int thread_in_a_call = 0;          // The last one that was found to hold that exit up.
  bool holds_parent = false;         // From vfork until exec or exit.
  WaitQueue child_changes;
  WaitQueue exit_waiters;
  WaitQueue thread_exits;

  [[nodiscard]] Kernel& kernel() const { return kernel_; }
  // In order of creation.
  [[nodiscard]] const std::list<Thread*>& threads() const { return threads_; }
  [[nodiscard]] bool zombie() const { return threads_.empty(); }
  // As on Linux, a main thread that has ended still counts, as a zombie.
  [[nodiscard]] std::vector<int> tids_in_proc() const;
  // Its main thread's letter in /proc: R, D, S, T or Z.
  [[nodiscard]] char state_letter() const;
  [[nodiscard]] Switches switches() const;

 private:
  friend class ProcessTable;

  Kernel& kernel_;
  std::list<Thread*> threads_;
};

}  // namespace simclock::kernel
