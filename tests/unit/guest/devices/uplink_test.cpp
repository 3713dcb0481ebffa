#include "guest/devices/uplink.h"

#include <gtest/gtest.h>

namespace simclock::devices {
namespace {

// With its overhead, such a packet takes exactly 1 µs at 8 Gbit/s.
constexpr size_t kSize = 1000 - kLinkOverheadBytes;

Uplink uplink_with(scenario::QueueSize queue, std::optional<scenario::QueueSize> ecn = {}) {
  return Uplink({.bandwidth = {8'000'000'000}, .queue = queue, .ecn = ecn});
}

TEST(Uplink, PacketsLeaveOneAfterAnother) {
  Uplink uplink = uplink_with({});
  EXPECT_EQ(uplink.add(at_ns(0), kSize), at_ns(1000));
  EXPECT_EQ(uplink.add(at_ns(10), kSize), at_ns(2000));
  EXPECT_EQ(uplink.add(at_ns(5000), kSize), at_ns(6000));
}

TEST(Uplink, ThePacketBeingSentTakesNoRoom) {
  Uplink uplink = uplink_with({.amount = 2, .in_packets = true});
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(uplink.has_room(kStart, kSize));
    uplink.add(kStart, kSize);
  }
  EXPECT_EQ(uplink.room_at(kStart, kSize), at_ns(1000));
  EXPECT_FALSE(uplink.has_room(at_ns(999), kSize));
  EXPECT_TRUE(uplink.has_room(at_ns(1000), kSize));
}

TEST(Uplink, ALargePacketWaitsLongerForRoomThanASmallOne) {
  Uplink uplink = uplink_with({.amount = 2 * kSize + 50});
  for (int count = 0; count < 3; ++count) {
    uplink.add(kStart, kSize);
  }
  EXPECT_EQ(uplink.room_at(kStart, 50), kStart);
  EXPECT_EQ(uplink.room_at(kStart, kSize), at_ns(1000));
  EXPECT_EQ(uplink.room_at(kStart, kEthernetMtu), at_ns(2000));
}

TEST(Uplink, WithNoQueueThereIsRoomOnlyWhenIdle) {
  Uplink uplink = uplink_with({.amount = 0});
  uplink.add(kStart, kSize);
  EXPECT_EQ(uplink.room_at(kStart, kSize), at_ns(1000));
  EXPECT_TRUE(uplink.has_room(at_ns(1000), kSize));
}

TEST(Uplink, IsCongestedFromTheMarkingThreshold) {
  Uplink uplink = uplink_with({}, scenario::QueueSize{.amount = 1, .in_packets = true});
  uplink.add(kStart, kSize);
  EXPECT_FALSE(uplink.is_congested(kStart));
  uplink.add(kStart, kSize);
  EXPECT_TRUE(uplink.is_congested(kStart));
  EXPECT_FALSE(uplink.is_congested(at_ns(1000)));
}

}  // namespace
}  // namespace simclock::devices
