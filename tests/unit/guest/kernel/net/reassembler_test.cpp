#include "guest/kernel/net/ip/reassembler.h"

#include <gtest/gtest.h>

#include <string>

namespace simclock::kernel {
namespace {

class ReassemblerTest : public ::testing::Test {
 protected:
  enum Place { kMiddle, kLast };

  // Gives the whole datagram, or "".
  std::string add(uint16_t id, uint16_t offset, std::string_view text, Place place, uint32_t source = 1) {
    const IpHeader header{.source = {source}, .more_fragments = place == kMiddle, .id = id, .fragment_offset = offset};
    return std::string(as_text(reassembler_.add(now_, {header, as_view(text)}).value_or(Reassembler::Whole{}).payload));
  }

  Instant now_;
  Reassembler reassembler_;
};

TEST_F(ReassemblerTest, TakesPiecesInAnyOrderAndIgnoresRepeats) {
  EXPECT_EQ(add(1, 16, "end", kLast), "");
  EXPECT_EQ(add(1, 0, "starting", kMiddle), "");
  EXPECT_EQ(add(1, 0, "starting", kMiddle), "");
  EXPECT_EQ(add(1, 8, " middle ", kMiddle), "starting middle end");
}

TEST_F(ReassemblerTest, KeepsSendersAndIdsApart) {
  add(1, 0, "first of", kMiddle);
  EXPECT_EQ(add(2, 8, " another id", kLast), "");
  EXPECT_EQ(add(1, 8, " another sender", kLast, 2), "");
  EXPECT_EQ(add(1, 8, " two", kLast), "first of two");
}

TEST_F(ReassemblerTest, ForgetsAfterThirtySeconds) {
  add(1, 0, "too old!", kMiddle);
  now_ += 30s;
  EXPECT_EQ(add(1, 8, "end", kLast), "");
}

TEST_F(ReassemblerTest, DoesNotJoinALostDatagramToALaterOneWithItsId) {
  add(1, 8, "stale", kLast);
  for (uint16_t id = 2; id < 50; ++id) {
    add(id, 0, "in betwe", kMiddle);
    ASSERT_EQ(add(id, 8, "en", kLast), "in between");
  }
  EXPECT_EQ(add(1, 0, "all new ", kMiddle), "");
  EXPECT_EQ(add(1, 8, "fresh", kLast), "all new fresh");
}

TEST_F(ReassemblerTest, DropsOverlappingPieces) {
  add(1, 0, "0123456789abcdef", kMiddle);
  EXPECT_EQ(add(1, 8, "overlapping", kLast), "");
}

}  // namespace
}  // namespace simclock::kernel
