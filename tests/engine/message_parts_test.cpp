#include "engine/host/message_parts.h"

#include <gtest/gtest.h>

namespace simclock::engine {
namespace {

TEST(MessageParts, CarryMessagesOfAnyLengthInTurn) {
  constexpr size_t kFull = MessageParts::kFullPart;
  MessageParts parts;
  for (const size_t length : {size_t{0}, kFull, size_t{0}, kFull - 1, kFull + 1, 2 * kFull, size_t{1}}) {
    Bytes message(length);
    for (size_t at = 0; at < length; ++at) {
      message[at] = at % 251;
    }
    std::vector<Bytes> received;
    MessageParts::split(message, [&](ByteView part) {
      EXPECT_LE(part.size(), kFull);
      if (auto whole = parts.add(part)) {
        received.push_back(std::move(*whole));
      }
    });
    EXPECT_TRUE(received == std::vector<Bytes>(1, message)) << length;
  }
}

}  // namespace
}  // namespace simclock::engine
