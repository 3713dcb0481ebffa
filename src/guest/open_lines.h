#pragma once

#include <array>
#include <optional>

#include "guest/guest.h"

namespace simclock::guest {

// Knows which process left the last line of standard output, and of standard error, without a newline. If that one dies
// of a signal, or the guest is killed, the line is broken off, so that nobody reads later output as the rest of it.
// `break_off` takes the stream.
class OpenLines {
 public:
  static constexpr int kNobody = -1;

  void note_write(OutputStream stream, ByteView text, int pid = kNobody) {
    const bool is_open = !text.empty() && !as_text(text).ends_with('\n');
    writers_.at(static_cast<size_t>(stream)) = is_open ? std::optional(pid) : std::nullopt;
  }

  [[nodiscard]] int writer_of(OutputStream stream) const {
    return writers_.at(static_cast<size_t>(stream)).value_or(kNobody);
  }

  void note_end(int pid, bool is_by_signal, auto break_off) {
    for (size_t stream = 0; stream < writers_.size(); ++stream) {
      if (writers_[stream] == pid) {
        writers_[stream] = kNobody;
        if (is_by_signal) {
          close(stream, break_off);
        }
      }
    }
  }

  void note_kill(auto break_off) {
    for (size_t stream = 0; stream < writers_.size(); ++stream) {
      if (writers_[stream]) {
        close(stream, break_off);
      }
    }
  }

 private:
  void close(size_t stream, auto break_off) {
    writers_[stream].reset();
    break_off(static_cast<OutputStream>(stream));
  }

  std::array<std::optional<int>, 2> writers_;  // Nothing unless the line is open.
};

}  // namespace simclock::guest
