#include "engine/sync/kept_traffic.h"

#include <gtest/gtest.h>

namespace simclock::engine {
namespace {

using network::CheckpointNumber;
using network::Transit;

constexpr size_t kBytesOfOne = sizeof(Way) + sizeof(Transit);

void send(KeptTraffic& kept, CheckpointNumber after, int packets) {
  for (const Transit packet{.checkpoint_mark = network::mark_of(after)}; packets > 0; --packets) {
    kept.note_sent(packet.with_bytes(), {});
  }
}

int sent_since(const KeptTraffic& kept, CheckpointNumber checkpoint) {
  int packets = 0;
  kept.for_each_sent(checkpoint, [&](ByteView, Way) { ++packets; });
  return kept.has_all_since(checkpoint) ? packets : -1;
}

TEST(KeptTraffic, HoldsOnlyWhatFollowsTheLastCheckpointHoweverManyThereHaveBeen) {
  KeptTraffic kept(0, [] { return 1 << 20; });
  for (CheckpointNumber last = 1; last < 1000; ++last) {
    // Workers take a checkpoint one after another.
    send(kept, last, 2);
    send(kept, last - 1, 3);
    ASSERT_EQ(sent_since(kept, last - 1), last == 1 ? 5 : 7);
    kept.forget_before(last);
    ASSERT_EQ(kept.bytes(), 2 * kBytesOfOne);
  }
}

TEST(KeptTraffic, GivesUpTheOldestBeyondItsLimit) {
  KeptTraffic kept(0, [] { return 100 * kBytesOfOne; });
  send(kept, 0, 80);
  send(kept, 1, 30);
  send(kept, 0, 1);
  EXPECT_EQ(sent_since(kept, 0), -1);
  EXPECT_EQ(sent_since(kept, 1), 30);
  send(kept, 1, 1000);
  send(kept, 2, 5);
  EXPECT_EQ(sent_since(kept, 1), -1);
  EXPECT_EQ(kept.bytes(), 5 * kBytesOfOne);
}

TEST(KeptTraffic, FollowsALimitThatChanges) {
  constexpr int kPackets = (20 << 20) / sizeof(Transit);
  uint64_t limit = 30 << 20;
  KeptTraffic kept(0, [&] { return limit; });
  limit = 100 << 20;
  send(kept, 0, 2 * kPackets);
  EXPECT_EQ(sent_since(kept, 0), 2 * kPackets);
  limit = 30 << 20;
  send(kept, 1, kPackets);
  EXPECT_EQ(sent_since(kept, 0), -1);
  EXPECT_EQ(sent_since(kept, 1), kPackets);
}

TEST(KeptTraffic, VouchesForNothingOnceDiscardedCheckpointsHaveUsedUpTheMarks) {
  KeptTraffic kept(0, [] { return 1 << 20; });
  send(kept, 300, 1);
  kept.forget_before(300);
  EXPECT_FALSE(kept.has_all_since(300));
}

}  // namespace
}  // namespace simclock::engine
