#include "guest/kernel/files/terminal/terminal_file.h"

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

SyscallResult TerminalFile::ioctl(Thread& thread, uint32_t request, uint64_t argument) {
  switch (request) {
    case TCGETS:
      return UserPtr<TerminalModes>{argument}.write(terminal_->discipline.modes());
    case TIOCGWINSZ:
      return UserPtr<winsize>{argument}.write(terminal_->size());
    case TIOCSWINSZ:
      terminal_->resize(TRY(UserPtr<winsize>{argument}.read()));
      return 0;
    case FIONREAD: {
      const LineDiscipline& discipline = terminal_->discipline;
      return UserPtr<uint32_t>{argument}.write(is_master() ? discipline.output_bytes() : discipline.input_bytes());
    }
    case TIOCOUTQ:  // What one side writes is with the other at once.
    case TIOCGETD:
      return UserPtr<int>{argument}.write(0);
    case TCSETS:
    case TCSETSW:
    case TCSETSF:
    case TCFLSH:
    case TCXONC:
    case TCSBRK:
    case TCSBRKP:
    case TIOCSPGRP: {
      const Status allowed = is_master() ? Status{} : terminal_->check_foreground(thread, SIGTTOU);
      if (!allowed) {
        return allowed.is(EAGAIN) ? thread.block() : SyscallResult{allowed};
      }
      const SyscallResult result = change(thread, request, argument);
      terminal_->notify(EPOLLOUT, EPOLLIN | EPOLLOUT);
      return result;
    }
    default:
      return control_session(thread.process(), request, argument);
  }
}

SyscallResult TerminalFile::change(Thread& thread, uint32_t request, uint64_t argument) {
  LineDiscipline& discipline = terminal_->discipline;
  switch (request) {
    case TCSETSF:
      discipline.drop_input();
      [[fallthrough]];
    case TCSETS:
    case TCSETSW:
      discipline.set_modes(TRY(UserPtr<TerminalModes>{argument}.read()));
      return 0;
    case TCFLSH:
      return flush(argument);
    case TCXONC:
      if (!is_master() && (argument == TCOOFF || argument == TCOON)) {
        discipline.output_stopped = argument == TCOOFF;
      }
      return argument <= TCION ? Status{} : Errno{EINVAL};
    case TIOCSPGRP:
      return terminal_->set_foreground_group(thread.process(), TRY(UserPtr<int>{argument}.read()));
    default:  // There is no wire to drain or send a break on.
      return 0;
  }
}

Status TerminalFile::flush(uint64_t queue) {
  if (queue > TCIOFLUSH) {
    return Errno{EINVAL};
  }
  if (queue != TCOFLUSH && is_master()) {
    terminal_->discipline.drop_output();
  } else if (queue != TCOFLUSH) {
    terminal_->discipline.drop_input();
  }
  return {};
}

SyscallResult TerminalFile::control_session(Process& process, uint32_t request, uint64_t argument) {
  const bool may_ask = is_master() || terminal_->controls(process);
  switch (request) {
    case TIOCSCTTY:
      return terminal_->take_control(process, argument == 1);
    case TIOCNOTTY:
      if (!terminal_->controls(process)) {
        return Errno{ENOTTY};
      }
      terminal_->release(process);
      return 0;
    case TIOCGPGRP:
      return may_ask ? UserPtr<int>{argument}.write(terminal_->foreground_group()) : Errno{ENOTTY};
    case TIOCGSID:
      return may_ask && terminal_->session() != 0 ? UserPtr<int>{argument}.write(terminal_->session()) : Errno{ENOTTY};
    case TCGETA:
    case TCSETA:
    case TCSETAW:
    case TCSETAF:
    case TIOCSTI:
      process.kernel().warn("ioctl: TIOCSTI and the old TCGETA calls are not supported");
      [[fallthrough]];
    default:
      return Errno{ENOTTY};
  }
}

}  // namespace simclock::kernel
