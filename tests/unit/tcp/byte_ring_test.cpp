#include "tcp/byte_ring.h"

#include <gtest/gtest.h>

#include <list>

#include "base/held_packet.h"
#include "base/random.h"
#include "tcp/segment.h"

namespace simclock::tcp {
namespace {

uint8_t byte_at(uint64_t place) { return mix64(place / 8) >> (place % 8 * 8); }

Bytes stream(uint64_t from, size_t count) {
  Bytes bytes(count);
  std::ranges::generate(bytes, [&] { return byte_at(from++); });
  return bytes;
}

template <class Parts>
Bytes joined(const Parts& parts) {
  Bytes bytes;
  append(bytes, parts[0]);
  append(bytes, parts[1]);
  return bytes;
}

struct Image final : ByteSink, ByteSource {
  void write(ByteView more) override { append(bytes, more); }
  void read(MutableByteView to) override {
    copy_bytes(ByteView(bytes).subspan(std::exchange(at, at + to.size()), to.size()), to.data());
  }
  Bytes bytes;
  size_t at = 0;
};

class ByteRingTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kLong = 50'000;

  ByteRingTest() { BufferPool::prepare(); }
  ~ByteRingTest() override {
    ring.clear();
    EXPECT_EQ(PagePool::pages_in_use(), 0);
  }

  void write(uint32_t count) {
    ring.place(ring.size(), stream(front + ring.size(), count));
    ring.commit(count);
  }
  void drop(uint32_t count) {
    ring.drop_front(count);
    front += count;
  }
  std::optional<HeldBytes> hold(uint32_t offset, uint32_t count) {
    const auto [first, second] = ring.parts(offset, count);
    return HeldBytes::hold(first, second);
  }
  static bool everyone(const void* /*borrower*/) { return true; }

  const BufferPool::Lending lending{true};
  ByteRing ring;
  uint64_t front = 0;
};

// The ring swells into pages and empties, again and again, while holds outlive their bytes' place in it.
TEST_F(ByteRingTest, KeepsItsBytesAndThoseThatAreHeld) {
  Random random(1, "ring");
  std::list<std::pair<HeldBytes, uint64_t>> holds;
  size_t held = 0;
  for (int step = 0; step < 3000; ++step) {
    if (random.chance(step / 300 % 2 == 0 ? 0.9 : 0.2)) {
      write(1 + random.below(uint64_t{1} << (6 + random.below(11))));
    } else {
      drop(std::min<uint32_t>(ring.size(), random.below(40'000)));
    }
    if (ring.empty()) {
      ring.clear();
      BufferPool::shrink();
      continue;
    }
    const uint32_t offset = random.below(ring.size());
    const uint32_t count = 1 + random.below(std::min(ring.size() - offset, 9000U));
    ASSERT_EQ(joined(ring.parts(offset, count)), stream(front + offset, count));
    if (const auto bytes = hold(offset, count)) {
      holds.emplace_back(*bytes, front + offset);
      ++held;
    }
    for (; holds.size() > 5; holds.pop_front()) {
      const auto& [bytes, from] = holds.front();
      ASSERT_EQ(joined(bytes.parts()), stream(from, bytes.size()));
      bytes.release();
    }
  }
  EXPECT_GT(held, 1000);
  std::ranges::for_each(holds, [](const auto& each) { each.first.release(); });
}

TEST_F(ByteRingTest, BytesThatCameEarlySurviveTheChangeToPages) {
  write(1000);
  drop(900);
  ring.place(500, stream(front + 500, 400));
  ring.place(200'000, stream(front + 200'000, 10));
  EXPECT_EQ(joined(ring.parts(500, 400)), stream(front + 500, 400));
}

TEST_F(ByteRingTest, WhatMayBeWrittenOverOrMovedCannotBeHeld) {
  write(2000);
  EXPECT_FALSE(hold(0, 1000));
  write(kLong);
  const auto held = hold(0, 1000);
  PagePool::recall(everyone);
  EXPECT_FALSE(hold(0, 1000));
  EXPECT_EQ(joined(ring.parts(0, kLong)), stream(0, kLong));
  EXPECT_EQ(joined(held.value().parts()), stream(0, 1000));
  held.value().release();
}

TEST_F(ByteRingTest, ComesBackFromACheckpointInOtherPages) {
  write(kLong);
  write(kLong);
  Image image;
  PagePool::save(everyone, image);
  PagePool::reclaim(everyone);
  const BufferPage stranger;
  std::fill_n(stranger.data(), BufferPage::kBytes, 0);
  PagePool::restore(image);
  EXPECT_EQ(joined(ring.parts(kLong / 2, kLong)), stream(kLong / 2, kLong));
}

TEST_F(ByteRingTest, AHeldPayloadGetsTheRightChecksumWhereverAPageEnds) {
  constexpr Ipv4Address kFrom{0x0a000001};
  constexpr Ipv4Address kTo{0x0a000002};
  write(kLong);
  write(kLong);
  for (uint32_t before_end = 1; before_end < 80; ++before_end) {
    const uint32_t count = 1400 + before_end / 2;
    const HeldBytes held = hold(BufferPage::kBytes - before_end, count).value();
    const Segment segment{.has_timestamps = true, .payload = held.parts()[0], .payload_rest = held.parts()[1]};
    Bytes headers(kIpHeaderBytes + segment.wire_size() - count);
    write_header(segment, kFrom, kTo, MutableByteView(headers).subspan(kIpHeaderBytes));
    Bytes packet(headers.size() + count);
    join_packet(headers, held, packet.data());
    held.release();
    const ByteView sent = ByteView(packet).subspan(kIpHeaderBytes);
    EXPECT_EQ(checksum_finish(checksum_add(sent, pseudo_header_sum(kFrom, kTo, 6, sent.size()))), 0);
    EXPECT_TRUE(std::ranges::equal(sent.last(count), stream(BufferPage::kBytes - before_end, count)));
  }
}

}  // namespace
}  // namespace simclock::tcp
