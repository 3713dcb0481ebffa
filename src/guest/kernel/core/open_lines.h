#pragma once

#include <array>

#include "guest/guest.h"
#include "guest/kernel/core/mailbox.h"

namespace simclock::kernel {

// Knows which process left the last line of standard output, and of standard error, without a newline. If that one dies
// of a signal, the line is broken off, so that nobody reads another process's output as the rest of it.
class OpenLines {
 public:
  void note_write(guest::OutputStream stream, int pid, ByteView text) {
    writers_.at(static_cast<size_t>(stream)) = as_text(text).ends_with('\n') ? kNobody : pid;
  }

  void note_end(int pid, bool is_by_signal, Instant now, Outbox& outbox) {
    for (size_t stream = 0; stream < writers_.size(); ++stream) {
      if (writers_[stream] == pid) {
        writers_[stream] = kNobody;
        if (is_by_signal) {
          outbox.add_output(now, static_cast<guest::OutputStream>(stream), {});
        }
      }
    }
  }

 private:
  static constexpr int kNobody = -1;

  std::array<int, 2> writers_{kNobody, kNobody};
};

}  // namespace simclock::kernel
