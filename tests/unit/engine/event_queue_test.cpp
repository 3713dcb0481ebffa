#include "network/event_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "base/random.h"
#include "engine/worker/stage_queue.h"

namespace simclock::engine {
namespace {

using network::EventQueue;

auto rank_of(const PortEvent& event) { return std::tuple_cat(std::tuple{event.due}, event.packet->tie_order()); }

// The queue swells past a crowd and empties, again and again. Short spans make many ties.
TEST(EventQueue, GivesEventsInOrderHoweverManyWait) {
  Random random(1, "events");
  std::deque<network::Transit> packets;
  std::set<decltype(rank_of({}))> expected;
  EventQueue queue;
  Instant now = kStart;
  for (int phase = 0; phase < 40; ++phase) {
    const uint64_t span = uint64_t{2} << random.below(16);
    const double share_of_pushes = phase % 2 == 0 ? 0.75 : 0.25;
    for (int step = 0; step < 4000; ++step) {
      if (random.chance(share_of_pushes)) {
        const auto link = static_cast<network::PortId>(random.below(3));
        packets.push_back({.sent = kStart + Duration{packets.size()}, .came_from = link});
        const PortEvent event{.due = now + Duration{random.below(span)}, .packet = &packets.back(), .came_from = link};
        queue.push(event);
        expected.insert(rank_of(event));
      } else if (!expected.empty()) {
        now = queue.next_due();
        ASSERT_EQ(rank_of(queue.pop()), expected.extract(expected.begin()).value());
      }
    }
    std::set<decltype(rank_of({}))> listed;
    queue.for_each([&](const PortEvent& event) { EXPECT_TRUE(listed.insert(rank_of(event)).second); });
    ASSERT_EQ(listed, expected);
  }
}

TEST(StageQueue, DrawingAheadChangesNoOrder) {
  Random random(2, "events");
  std::deque<network::Transit> packets;
  std::set<decltype(rank_of({}))> expected;
  StageQueue queue;
  Instant now = kStart;
  size_t drawn = 0;
  for (int step = 0; step < 50'000; ++step) {
    if (random.chance(0.2)) {
      drawn += queue.draw(now + Duration{random.below(40)}).size();
    } else if (expected.empty() || random.chance(expected.size() < 30 ? 0.6 : 0.4)) {
      packets.push_back({.sent = kStart + Duration{packets.size()}, .source = static_cast<GuestId>(random.below(3))});
      const PortEvent event{.due = now + Duration{random.below(40)}, .packet = &packets.back()};
      queue.push(event);
      expected.insert(rank_of(event));
    } else {
      now = queue.next_due();
      ASSERT_EQ(rank_of(queue.pop()), expected.extract(expected.begin()).value());
    }
    size_t listed = 0;
    queue.for_each([&](const PortEvent& event) { listed += expected.count(rank_of(event)); });
    ASSERT_EQ(listed, expected.size());
  }
  EXPECT_GT(drawn, packets.size() / 4);
}

// As when some have been drawn ahead of their turn.
TEST(EventQueue, TakesEventsThatAreEarlierThanOneAlreadyGiven) {
  Random random(3, "events");
  std::deque<network::Transit> packets;
  std::set<decltype(rank_of({}))> expected;
  EventQueue queue;
  for (int step = 0; step < 50'000; ++step) {
    if (expected.size() < 2 * EventQueue::kCrowd || random.chance(0.5)) {
      packets.push_back({.sent = kStart + Duration{packets.size()}});
      const PortEvent event{.due = kStart - 1ms + Duration{40 * step + random.below(50'000)},
                            .packet = &packets.back()};
      queue.push(event);
      expected.insert(rank_of(event));
    } else {
      ASSERT_EQ(queue.next_due(), std::get<0>(*expected.begin()));
      ASSERT_EQ(rank_of(queue.pop()), expected.extract(expected.begin()).value());
    }
  }
}

TEST(EventQueue, FitsItsPilesToTheTraffic) {
  constexpr size_t kWaiting = 10'000;
  network::Transit packet;
  EventQueue queue;
  Instant last = kStart;
  for (const Duration gap : {3000ns, 1ns, 100ns}) {
    for (size_t step = 0; step < 5 * kWaiting; ++step) {
      queue.push({.due = last += gap, .packet = &packet});
      if (last > kStart + kWaiting * 3000ns) {
        queue.pop();
      }
    }
    EXPECT_GE(queue.pile_count(), kWaiting / 400);
    EXPECT_LE(queue.pile_count(), kWaiting / 25);
  }
}

TEST(EventQueue, KeepsLittleInTheHeapOfWhatComesInOrder) {
  constexpr size_t kLinks = 10;
  std::vector<network::Transit> packets(10'000);
  EventQueue queue;
  for (size_t index = 0; index < packets.size(); ++index) {
    queue.push({.due = kStart + Duration{index % (packets.size() / kLinks)}, .packet = &packets[index]});
  }
  EXPECT_LE(queue.heap_size(), EventQueue::kCrowd);
}

}  // namespace
}  // namespace simclock::engine
