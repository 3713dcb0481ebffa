#include "tcp/segment.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "unit/tcp/pair.h"

namespace simclock::tcp {
namespace {

constexpr Ipv4Address kSource{0x0a000001};
constexpr Ipv4Address kDestination{0x0a000002};

Bytes to_wire(const Segment& segment) {
  Bytes bytes(segment.wire_size());
  write_segment(segment, kSource, kDestination, bytes);
  return bytes;
}

TEST(Segment, ASynHasLinuxsOptionLayout) {
  const Bytes bytes = to_wire(
      {.flags = kSyn, .mss = 1460, .window_scale = 7, .sack_permitted = true, .has_timestamps = true, .timestamp = 9});
  EXPECT_EQ(Bytes(bytes.begin() + kHeaderBytes, bytes.end()),
            (Bytes{2, 4, 5, 180, 4, 2, 8, 10, 0, 0, 0, 9, 0, 0, 0, 0, 1, 3, 3, 7}));
}

TEST(Segment, FieldsAndASplitPayloadSurviveTheWire) {
  Segment sent{1, 2, {3}, {4}, 5, kAck | kPsh};
  sent.sack_count = 2;
  sent.sacks = {Range{{10}, {20}}, Range{{30}, {40}}};
  sent.payload = as_view("abc");
  sent.payload_rest = as_view("de");
  Bytes bytes = to_wire(sent);
  const Segment read = parse_segment(bytes).value_or(Segment{});
  EXPECT_EQ(as_text(read.payload), "abcde");
  EXPECT_EQ(read.sacks, sent.sacks);
  EXPECT_EQ(to_wire(read), bytes);
  EXPECT_TRUE(has_valid_checksum(bytes, kSource, kDestination));
  bytes.back() ^= 1;
  EXPECT_FALSE(has_valid_checksum(bytes, kSource, kDestination));
}

TEST(Segment, RandomBytesNeverYieldAPayloadOutsideThem) {
  Random random(1, "segment");
  for (int round = 0; round < 20'000; ++round) {
    Bytes bytes(random.below(70));
    std::ranges::generate(bytes, [&] { return random.below(random.chance(0.5) ? 12 : 256); });
    if (const auto segment = parse_segment(bytes)) {
      ASSERT_LE(segment->payload.size() + kHeaderBytes, bytes.size());
      ASSERT_LE(segment->sack_count, kMaxSackBlocks);
    }
  }
}

TEST(Segment, AResetIsAcceptableToTheSenderAndIsNeverAnswered) {
  const Segment to_syn = reset_for({.sequence = {7}, .flags = kSyn}).value_or(Segment{});
  EXPECT_EQ(to_syn.flags, kRst | kAck);
  EXPECT_EQ(to_syn.acknowledgement.value, 8);
  const Segment to_ack = reset_for({.acknowledgement = {9}, .flags = kAck}).value_or(Segment{});
  EXPECT_EQ(to_ack.flags, kRst);
  EXPECT_EQ(to_ack.sequence.value, 9);
  EXPECT_FALSE(reset_for(to_ack));
}

}  // namespace
}  // namespace simclock::tcp
