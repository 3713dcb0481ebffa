#pragma once

#include <sys/ioctl.h>

#include <memory>

#include "guest/kernel/core/wait_queue.h"
#include "guest/kernel/files/terminal/line_discipline.h"

namespace simclock::kernel {

class Kernel;
class Process;
class Thread;

// A pseudo-terminal: what its two sides share, and the session that it controls.
class Terminal : public std::enable_shared_from_this<Terminal> {
 public:
  Terminal(Kernel& kernel, int index) : number(index), kernel_(kernel) {}

  [[nodiscard]] bool controls(const Process& process) const;
  [[nodiscard]] int session() const { return session_; }
  [[nodiscard]] int foreground_group() const { return foreground_group_; }
  // Only a session's leader may, and only if it has no terminal yet.
  Status take_control(Process& leader, bool steals);
  // A process exits or lets go. If it leads the session, the foreground is hung up.
  void release(Process& process);
  Status set_foreground_group(const Process& caller, int group);
  void signal_foreground(int signal);
  // A background job that uses its terminal gets SIGTTIN or SIGTTOU. EAGAIN then means that it is to try again.
  Status check_foreground(Thread& thread, int signal);

  void resize(const winsize& size);
  [[nodiscard]] const winsize& size() const { return size_; }
  // The master side has closed.
  void hang_up();
  [[nodiscard]] bool hung_up() const { return hung_up_; }
  // After anything that may let a reader or writer go on.
  void notify(Events for_master, Events for_slave);

  const int number;
  LineDiscipline discipline;
  WaitQueue master_waiters;
  WaitQueue slave_waiters;
  int open_slaves = 0;
  bool slave_closed = false;  // It was open, and no longer is.
  bool locked = true;

 private:
  Kernel& kernel_;
  winsize size_{};
  int session_ = 0;
  int foreground_group_ = 0;
  bool hung_up_ = false;
};

// Null if it has none.
Terminal* controlling_terminal(const Process& process);

}  // namespace simclock::kernel
