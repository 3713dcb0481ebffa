#pragma once

#include <optional>
#include <utility>

#include "base/bytes.h"

namespace simclock::engine {

// A relay that waits for a worker gathers up to a lookahead's packets in one message. It goes in parts, of which only
// the last is not full, so that a link's own buffers stay small and in the cache.
class MessageParts {
 public:
  static constexpr size_t kFullPart = 127 << 10;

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
    if (so_far_.empty() && so_far_.capacity() < message.capacity() && message.capacity() <= kMostBytesReused) {
      (so_far_ = std::move(message)).clear();
    }
  }

 private:
  static constexpr size_t kMostBytesReused = 4 << 20;

  Bytes so_far_;
};

}  // namespace simclock::engine
