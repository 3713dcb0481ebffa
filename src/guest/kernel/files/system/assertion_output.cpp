#include "guest/kernel/files/system/assertion_output.h"

#include <sys/ioctl.h>

#include "events/process_notes.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/mailbox.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/terminal/terminal_file.h"

namespace simclock::kernel {

Result<size_t> AssertionOutput::write(Thread& thread, UserBuffer& buffer) {
  constexpr size_t kLongestNote = 1 << 20;
  const Process& process = thread.process();
  const size_t count = buffer.remaining();
  while (buffer.remaining() > 0) {
    Bytes bytes(std::min(buffer.remaining(), kLongestNote));
    TRY(buffer.copy_in(bytes));
    const events::AssertionNote note{process.origin, static_cast<uint32_t>(process.pid), as_text(bytes)};
    thread.kernel().outbox().add_note(thread.kernel().now(), note.text());
  }
  return count;
}

// Some SDKs never flush their output. The C library does that after each line if it takes the file for a terminal.
SyscallResult AssertionOutput::ioctl(Thread& /*thread*/, uint32_t request, uint64_t argument) {
  switch (request) {
    case TCGETS:  // As glibc asks.
      return UserPtr<TerminalModes>{argument}.write({});
    case TIOCGWINSZ:  // As musl does.
      return UserPtr<winsize>{argument}.write({});
    default:
      return Errno{ENOTTY};
  }
}

}  // namespace simclock::kernel
