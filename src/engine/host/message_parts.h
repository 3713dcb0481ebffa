#pragma once

#include <optional>
#include <utility>

#include "base/bytes.h"

namespace simclock::engine {

// A relay that waits for a worker gathers up to a lookahead's packets in one message, which may be longer than a link
// takes. So a message goes in parts, of which only the last is not full.
class MessageParts {
 public:
  static constexpr size_t kFullPart = 16 << 20;

  template <class OnPart>
  static void split(ByteView message, OnPart on_part) {
    for (; message.size() >= kFullPart; message = message.subspan(kFullPart)) {
      on_part(message.first(kFullPart));
    }
    on_part(message);
  }

  // Returns the message, if this part ends it.
  std::optional<Bytes> add(ByteView part) {
    so_far_.insert(so_far_.end(), part.begin(), part.end());
    return part.size() == kFullPart ? std::nullopt : std::optional(std::exchange(so_far_, {}));
  }

  // Takes a message back for its memory, since fresh pages would cost more than the copying does.
  void reuse(Bytes message) {
    if (so_far_.empty() && so_far_.capacity() < message.capacity() && message.capacity() <= kFullPart / 4) {
      (so_far_ = std::move(message)).clear();
    }
  }

 private:
  Bytes so_far_;
};

}  // namespace simclock::engine
