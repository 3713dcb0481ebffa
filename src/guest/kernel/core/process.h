#pragma once

#include <sys/resource.h>

#include <array>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "guest/kernel/core/process_index.h"
#include "guest/kernel/core/signal_state.h"
#include "guest/kernel/core/wait_queue.h"

namespace simclock::machine {
class AddressSpace;
}

namespace simclock::kernel {

class DescriptorTable;
class Kernel;
class ProcessTimers;
class Terminal;
class Thread;
struct AsyncIoContexts;
struct PathContext;

// The parent of the scenario's processes and of orphans. It has no Process.
inline constexpr int kInitPid = 1;

struct Credentials {
  uint32_t uid = 1000, effective_uid = 1000, saved_uid = 1000;
  uint32_t gid = 1000, effective_gid = 1000, saved_gid = 1000;
  // They follow the effective ids, until setfsuid and setfsgid part them.
  uint32_t file_uid = 1000, file_gid = 1000;
  std::vector<uint32_t> groups;
  // Root asked for PR_SET_KEEPCAPS, so it may take up capabilities again after changing its uid. Of those, only the
  // ones that set ids have an effect.
  bool keeps_permitted = false;
  bool raised_to_set_ids = false;

  [[nodiscard]] bool privileged() const { return effective_uid == 0; }
  [[nodiscard]] bool may_set_ids() const { return privileged() || raised_to_set_ids; }
  bool operator==(const Credentials&) const = default;
};

// Settings that a child inherits, and that change nothing but what the process reads back.
struct ProcessSettings {
  int nice = 0;
  int scheduling_policy = 0;
  int scheduling_priority = 0;
  int io_priority = 0;
  uint32_t personality = 0;
  uint64_t timer_slack_ns = 50'000;
  bool dumpable = true;
  bool keeps_capabilities = false;
  bool no_new_privileges = false;
  bool huge_pages_disabled = false;
};

class Process {
 public:
  Process(Kernel& kernel, int id);
  ~Process();

  // All null once it has exited.
  std::shared_ptr<machine::AddressSpace> memory;
  std::shared_ptr<DescriptorTable> descriptors;
  Duration cpu_time{};
  bool stopped = false;            // By SIGSTOP or its like.
  uint32_t sliced_calls_left = 0;  // Unless 0, it is sliced: see Computation.
  std::shared_ptr<PathContext> paths;
  std::shared_ptr<Terminal> terminal;         // See controlling_terminal.
  std::shared_ptr<AsyncIoContexts> async_io;  // Null until io_setup.

  int pid = 0;
  int parent_pid = 0;  // Only the ProcessTable sets these two.
  int group = 0;
  int session = 0;
  std::string name;  // As in /proc/self/comm.
  std::string executable_path;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
  Credentials credentials;
  ProcessSettings settings;
  std::array<rlimit, RLIM_NLIMITS> limits{};
  Instant started;
  Duration children_cpu_time{};  // Of those that it has waited for.
  ProcessSignals signals;
  std::unique_ptr<ProcessTimers> timers;  // Null until it sets one.

  // Statuses are as wait gives them.
  std::optional<int> exit_status;        // Set once it is bound to exit.
  std::optional<int> unreported_change;  // A stop or continuation that its parent has not waited for.
  int exit_signal = SIGCHLD;
  int parent_death_signal = 0;
  bool subreaper = false;
  bool has_execed = false;
  bool holds_parent = false;  // From vfork until exec or exit.
  WaitQueue child_changes;
  WaitQueue exit_waiters;

  [[nodiscard]] Kernel& kernel() const { return kernel_; }
  // In order of creation.
  [[nodiscard]] const std::list<Thread*>& threads() const { return threads_; }
  [[nodiscard]] bool zombie() const { return threads_.empty(); }
  // The state's letter in /proc: R, S, T or Z.
  [[nodiscard]] char state_letter() const;

 private:
  friend class ProcessTable;

  Kernel& kernel_;
  std::list<Thread*> threads_;
};

// Hears of the exits of init's children.
class InitProcess {
 public:
  virtual void on_child_exit(int pid, int status) = 0;
  // Whether the scenario, or the run's end, is yet to do anything to the guest.
  [[nodiscard]] virtual bool may_interrupt() const = 0;

 protected:
  ~InitProcess() = default;
};

class ProcessTable {
 public:
  explicit ProcessTable(Kernel& kernel);
  ~ProcessTable();

  // Null if there is none.
  Process* find(int pid);
  Thread* find_thread(int tid);
  // By its own id, or that of one of its threads.
  Process* find_by_any_id(int id);
  // In order of pid.
  std::vector<Process*> all();
  std::vector<Process*> members_of_group(int group);
  // Both are views, in order of pid. With `only`, they hold that child at most.
  [[nodiscard]] auto children_of(int pid, int only = 0) const { return by_parent_.under(pid, only); }
  // Those that have exited, stopped or continued, and have not been waited for since.
  [[nodiscard]] auto changed_children_of(int pid, int only = 0) const { return changed_by_parent_.under(pid, only); }
  [[nodiscard]] size_t thread_count() const { return threads_.size(); }
  [[nodiscard]] int last_pid() const { return last_pid_; }

  // A signal from the kernel, such as SIGIO. As for kill(2), a negative target is a process group.
  void send_signal(int target, int signal);

  // Makes a process and returns its one thread. New threads are asleep.
  Thread& add_process();
  Thread& add_thread(Process& process);
  // The thread takes its process's id, as the one survivor of an exec.
  void make_leader(Thread& thread);
  void remove(Thread& thread);
  void remove(Process& process);

  void set_parent(Process& process, int parent_pid);
  void set_group(Process& process, int group);
  // Wakes a parent that waits.
  void note_change(Process& child);
  void forget_change(Process& child);

  InitProcess* init = nullptr;
  WaitQueue signal_arrivals;  // Told of every signal that is queued, for any process.

 private:
  struct OwnedThread {
    std::unique_ptr<Thread> thread;
    std::list<Thread*>::iterator place;  // In its process.
  };

  int next_pid();
  Thread& add_thread(Process& process, int tid);

  Kernel& kernel_;
  std::map<int, std::unique_ptr<Process>> processes_;
  std::map<int, OwnedThread> threads_;
  ProcessIndex by_parent_;
  ProcessIndex changed_by_parent_;
  ProcessIndex by_group_;
  int last_pid_ = 99;
};

}  // namespace simclock::kernel
