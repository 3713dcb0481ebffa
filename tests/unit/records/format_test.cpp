#include <gmock/gmock.h>
#include <netinet/in.h>

#include "base/checksum.h"
#include "records/analysis/packet_order.h"
#include "records/format/header_model.h"
#include "unit/records/story.h"

namespace simclock::records {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Each packet has its own sending time, so the story's order can be found again.
void expect_round_trip(Story story, const Epoch& epoch = {}) {
  const ResultsFolder folder(story, epoch);
  std::ranges::sort(story.packets, {}, &StoryPacket::sent);
  const bool full = story.scenario.trace == scenario::TraceLevel::kFull;
  auto expected = story.packets.begin();
  for_each_packet_batch(SavedRun(folder.path), {.with_bytes = true}, [&](std::span<const ShownPacket> packets) {
    for (const ShownPacket& packet : packets) {
      ASSERT_NE(expected, story.packets.end());
      const ByteView bytes =
          ByteView(expected->bytes).first(full ? expected->bytes.size() : header_length(expected->bytes));
      ASSERT_THAT(packet.bytes, testing::ElementsAreArray(bytes));
      ASSERT_EQ(std::tie(packet.sent, packet.source, packet.destination),
                std::tie(expected->sent, expected->source, expected->destination));
      ASSERT_EQ(packet.size, expected->bytes.size());
      if (expected->fate == Fate::kDelivered) {
        ASSERT_EQ(std::tie(packet.arrival, packet.delivered), std::tie(expected->arrival, expected->delivered));
      } else {
        ASSERT_EQ(packet.fate, expected->fate);
      }
      ++expected;
    }
  });
  EXPECT_EQ(expected, story.packets.end());
}

TEST(Format, HeadersAndTimesComeBackExactly) { expect_round_trip(make_story()); }

TEST(Format, PayloadsComeBackFromAFullTrace) { expect_round_trip(make_story("trace: full")); }

TEST(Format, LateDeliveriesComeBack) {
  Story story = make_story("window: 100us");
  story.packets[7].delivered -= 1ns;
  expect_round_trip(story);
}

TEST(Format, SegmentsMayBeCutInsideAnInterval) {
  expect_round_trip(make_story("trace: full", 40'000), {.early_segments = true});
}

TEST(Format, PacketsComeBackAcrossFreshStarts) {
  const Story story = make_story("", 150'000);
  const auto segments = record(story);
  EXPECT_GT(std::ranges::count_if(segments, [](const auto& each) { return read_header(each.segment.file).fresh; }), 1);
  expect_round_trip(story);
}

TEST(Format, AnyBytesAtAllComeBack) {
  for (const char* level : {"trace: headers", "trace: full"}) {
    Story story = make_story(level, 30'000);
    Random random(1, "mangling");
    for (StoryPacket& packet : story.packets) {
      packet.bytes[9] = std::array{IPPROTO_TCP, IPPROTO_TCP, IPPROTO_UDP, IPPROTO_ICMP, IPPROTO_GRE}[random.below(5)];
      for (uint64_t changes = random.below(8); changes > 0; --changes) {
        packet.bytes[random.below(52)] = random.next();
      }
      if (random.chance(0.8)) {
        packet.bytes[10] = packet.bytes[11] = 0;
        const uint16_t checksum = checksum_finish(checksum_add(ByteView(packet.bytes).first(kIpHeaderBytes)));
        std::ranges::copy(bytes_of(checksum), &packet.bytes[10]);
      }
      if (random.chance(0.2)) {
        packet.bytes.resize(random.below(130));
      }
    }
    expect_round_trip(story);
  }
}

TEST(Format, HeaderLengthCoversOptionsAndStopsAtFragments) {
  Bytes packet = tcp_packet({1}, {2}, {}, Bytes(100));
  EXPECT_EQ(header_length(packet), 52);
  packet[9] = IPPROTO_UDP;
  EXPECT_EQ(header_length(packet), 28);
  packet[7] = 1;
  EXPECT_EQ(header_length(packet), 20);
}

TEST(Format, SteadyTrafficTakesUnderTwelveBytesAPacket) {
  size_t bytes = 0;
  for (const auto& each : record(make_story("", 50'000))) {
    bytes += each.segment.file.size();
  }
  EXPECT_LT(bytes, 12 * 50'000);
}

TEST(Segment, CarriesItsSummary) {
  std::map<int64_t, int64_t> unresolved;
  for (const auto& [tape, segment] : record(make_story(), {.workers = {{0, 2}, {1, 3}}, .early_segments = true})) {
    const SegmentSummary summary = check_segment(segment.file);
    EXPECT_EQ(
        std::tie(summary.from, summary.until, summary.unresolved, summary.sequence),
        std::tie(segment.summary.from, segment.summary.until, segment.summary.unresolved, segment.summary.sequence));
    for (const auto& [interval, packets] : summary.unresolved) {
      unresolved[interval] += packets;
    }
  }
  EXPECT_THAT(unresolved, testing::AllOf(testing::SizeIs(10), testing::Each(testing::Pair(testing::_, 0))));
}

TEST(Segment, CountsPacketsStillOnTheirWay) {
  const Story story = make_story();
  const auto on_their_way = std::ranges::count_if(story.packets, [](const StoryPacket& packet) {
    return packet.sent < kStart + 200ms && packet.arrival >= kStart + 200ms;
  });
  EXPECT_THAT(record(story).front().segment.summary.unresolved,
              testing::ElementsAre(testing::Pair(0, 0), testing::Pair(1, on_their_way)));
}

TEST(Segment, AnyChangedBitOrLengthIsFound) {
  const Bytes whole = record(make_story("", 100)).front().segment.file;
  for (size_t at = 0; at < whole.size(); ++at) {
    Bytes changed = whole;
    changed[at] ^= 1 << (at % 8);
    EXPECT_THROW(check_segment(changed), DamagedRecords) << at;
    EXPECT_THROW(check_segment(ByteView(whole).first(at)), DamagedRecords) << at;
  }
}

TEST(Segment, ALaterFormatIsNamed) {
  Bytes file = record(make_story("", 10)).front().segment.file;
  file[offsetof(SegmentHeader, version)] = kAbridgedVersion + 1;
  EXPECT_THAT([&] { check_segment(file); },
              ThrowsMessage<DamagedRecords>(HasSubstr("format " + std::to_string(kAbridgedVersion + 1))));
}

}  // namespace
}  // namespace simclock::records
