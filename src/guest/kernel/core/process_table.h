#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "guest/kernel/core/process.h"
#include "guest/kernel/core/process_index.h"

namespace simclock::guest {
class Authors;
}

namespace simclock::kernel {

// Hears of the exits of init's children, and of what may make the guest ready.
class InitProcess {
 public:
  virtual void on_child_exit(int pid, int status) = 0;
  // As Services has it.
  virtual void on_signal_spent(int pid, int signal) = 0;
  // Any process is bound to exit. Its disk may still hold it for long.
  virtual void on_death(const Process& process, int status) = 0;
  virtual void on_exec(const Process& process) = 0;
  // As Services has it.
  virtual void on_parting_words(const Process& process, std::string_view bytes) = 0;
  // Before a program's signal reaches its target. The sender has that Process::origin.
  virtual void on_signal_sent(uint32_t origin, Process& target, int signal, bool is_to_itself) = 0;
  virtual void on_changes_lost(const guest::Authors& authors) = 0;
  // By the current thread, to a file or a folder.
  virtual void on_change_in_memory() = 0;
  // Whether the scenario's process from which it descends has started again since.
  [[nodiscard]] virtual bool is_of_earlier_life(const Process& process) const = 0;
  // On a TCP port that other guests can reach.
  virtual void on_listening(uint16_t port) = 0;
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
  // By its own id, or that of one of its threads. This one finds pid 1 too.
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
  // For a boot, which gives out the same pids as the last one did.
  void start_pids_again() { last_pid_ = kFirstPid - 1; }

  void set_parent(Process& process, int parent_pid);
  void set_group(Process& process, int group);
  // Wakes a parent that waits.
  void note_change(Process& child);
  void forget_change(Process& child);

  InitProcess* init = nullptr;
  WaitQueue signal_arrivals;  // Told of every signal that is queued, for any process.

 private:
  static constexpr int kFirstPid = 100;

  struct OwnedThread {
    std::unique_ptr<Thread> thread;
    std::list<Thread*>::iterator place;  // In its process.
  };

  Process& init_process();
  int next_pid();
  Thread& add_thread(Process& process, int tid);

  Kernel& kernel_;
  std::map<int, std::unique_ptr<Process>> processes_;
  std::map<int, OwnedThread> threads_;
  std::unique_ptr<Process> init_process_;  // Null until a program asks about it.
  ProcessIndex by_parent_;
  ProcessIndex changed_by_parent_;
  ProcessIndex by_group_;
  int last_pid_ = kFirstPid - 1;
};

}  // namespace simclock::kernel
