#include "engine/sync/ring.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/random.h"

namespace simclock::engine {
namespace {

class RingTest : public ::testing::Test {
 protected:
  [[nodiscard]] size_t size_of(uint32_t number) const {
    return kIpHeaderBytes + number * 97 % (mtu_ - kIpHeaderBytes + 1);
  }

  bool push(uint32_t number) {
    const Bytes contents(size_of(number), number);
    return ring_.try_push(network::make_transit({.flow = number}, contents)->with_bytes());
  }

  void drain() {
    ring_.drain([&](ByteView bytes) {
      EXPECT_EQ(load<network::Transit>(bytes.data()).flow, taken_);
      EXPECT_EQ(std::ranges::count(bytes.subspan(sizeof(network::Transit)), uint8_t(taken_)), size_of(taken_));
      ++taken_;
    });
  }

  size_t mtu_ = kLargestMtu;
  Ring::Positions positions_{};
  Bytes memory_ = Bytes(Ring::kBytes);
  Ring ring_{positions_, memory_.data()};
  uint32_t taken_ = 0;
};

TEST_F(RingTest, StaysNearItsFrontWhileItIsEmptiedOften) {
  mtu_ = kEthernetMtu;
  for (uint32_t number = 0; number < 10'000; ++number) {
    ASSERT_TRUE(push(number));
    if (number % 5 == 4) {
      drain();
    }
  }
  EXPECT_EQ(taken_, 10'000);
  EXPECT_TRUE(std::all_of(memory_.begin() + (32 << 10), memory_.end(), [](uint8_t byte) { return byte == 0; }));
}

TEST_F(RingTest, TakesAWholeBurstWhereverItLeftOff) {
  uint32_t number = 0;
  for (int before = 0; before < 50; ++before) {
    for (int count = 0; count < before; ++count) {
      ASSERT_TRUE(push(number++));
    }
    drain();
    size_t bytes = 0;
    while (push(number)) {
      bytes += size_of(number++);
    }
    EXPECT_GT(bytes, Ring::kCapacity * 3 / 4);
    drain();
    ASSERT_EQ(taken_, number);
  }
}

TEST_F(RingTest, LosesNothingBetweenThreads) {
  constexpr uint32_t kPackets = 200'000;
  const std::jthread writer([&] {
    for (uint32_t number = 0; number < kPackets;) {
      push(number) ? void(++number) : std::this_thread::yield();
    }
  });
  for (Random random(1, "reader"); taken_ < kPackets; drain()) {
    if (random.chance(0.01)) {
      std::this_thread::yield();
    }
  }
  EXPECT_EQ(taken_, kPackets);
}

}  // namespace
}  // namespace simclock::engine
