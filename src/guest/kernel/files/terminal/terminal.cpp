#include "guest/kernel/files/terminal/terminal.h"

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/signals/signals.h"

namespace simclock::kernel {

Terminal* controlling_terminal(const Process& process) {
  Terminal* terminal = process.terminal.get();
  return terminal != nullptr && terminal->controls(process) ? terminal : nullptr;
}

bool Terminal::controls(const Process& process) const {
  return process.terminal.get() == this && process.session == session_ && !hung_up_;
}

Status Terminal::take_control(Process& leader, bool steals) {
  if (leader.session == leader.pid && controls(leader)) {
    return {};
  }
  if (leader.session != leader.pid || controlling_terminal(leader) != nullptr ||
      (session_ != 0 && !(steals && leader.credentials.has(CAP_SYS_ADMIN)))) {
    return Errno{EPERM};
  }
  leader.terminal = shared_from_this();
  session_ = leader.session;
  foreground_group_ = leader.group;
  return {};
}

void Terminal::release(Process& process) {
  if (process.pid == session_) {
    signal_foreground(SIGHUP);
    signal_foreground(SIGCONT);
    session_ = foreground_group_ = 0;
  }
  process.terminal.reset();  // That may be the end of this object.
}

Status Terminal::set_foreground_group(const Process& caller, int group) {
  if (group < 0 || !controls(caller)) {
    return Errno{group < 0 ? EINVAL : ENOTTY};
  }
  const std::vector<Process*> members = kernel_.processes().members_of_group(group);
  const Process* member = members.empty() ? kernel_.processes().find(group) : members.front();
  if (member == nullptr || member->session != session_) {
    return Errno{member == nullptr ? ESRCH : EPERM};
  }
  foreground_group_ = group;
  return {};
}

void Terminal::signal_foreground(int signal) {
  if (foreground_group_ != 0) {
    kernel_.processes().send_signal(-foreground_group_, signal);
  }
}

Status Terminal::check_foreground(Thread& thread, int signal) {
  const Process& process = thread.process();
  if (!controls(process) || process.group == foreground_group_) {
    return {};
  }
  if ((thread.signals.blocked & signal_bit(signal)) != 0 || disposition_of(process, signal) == Disposition::kIgnore) {
    return signal == SIGTTIN ? Errno{EIO} : Status{};
  }
  if (is_orphaned_group(kernel_.processes(), process.group)) {
    return Errno{EIO};
  }
  kernel_.processes().send_signal(-process.group, signal);
  return Errno{EAGAIN};
}

void Terminal::resize(const winsize& size) {
  if (!std::ranges::equal(bytes_of(size), bytes_of(size_))) {
    size_ = size;
    signal_foreground(SIGWINCH);
  }
}

void Terminal::hang_up() {
  hung_up_ = true;
  discipline.drop_input();
  if (session_ != 0) {
    kernel_.processes().send_signal(session_, SIGHUP);
    kernel_.processes().send_signal(session_, SIGCONT);
  }
  slave_waiters.notify();
}

void Terminal::notify(Events for_master, Events for_slave) {
  if (for_master != 0) {
    master_waiters.notify(for_master);
  }
  if (for_slave != 0) {
    slave_waiters.notify(for_slave);
  }
}

}  // namespace simclock::kernel
