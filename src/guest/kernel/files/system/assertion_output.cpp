#include "guest/kernel/files/system/assertion_output.h"

#include <utility>

#include "events/assertion_note.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/mailbox.h"
#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

Result<size_t> AssertionOutput::write(Thread& thread, UserBuffer& buffer) {
  // A longer line is cut, and its check then fails, since it cannot be read.
  constexpr size_t kLongestLine = 1 << 20;
  const size_t count = std::min(buffer.remaining(), kLongestLine);
  Bytes bytes(count);
  TRY(buffer.copy_in(bytes));
  for (const char letter : as_text(bytes)) {
    if (letter == '\n') {
      Kernel& kernel = thread.kernel();
      kernel.outbox().add_note(kernel.now(), std::string(events::kAssertionNote) + std::exchange(open_line_, {}));
    } else if (open_line_.size() < kLongestLine) {
      open_line_ += letter;
    }
  }
  return count;
}

}  // namespace simclock::kernel
