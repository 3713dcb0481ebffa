#include <set>

#include "base/serialize.h"
#include "scenario/folder.h"

namespace simclock::scenario {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;
using Kind = GuestEvent::Kind;

Scenario with_events(const std::string& events, uint64_t seed = 1) {
  return Folder().load(kHeader + R"(
network:
  routers: [a, b, c]
  links: [{between: [a, b], latency: 5ms}, {between: [b, c], via: 1, latency: 2ms}]
guests: {db: {count: 3, at: a, run: sleep 1}, client: {at: c, run: sleep 1}}
events:
)" + events,
                       {.seed = seed});
}

std::vector<std::pair<Duration, Kind>> timeline(const Scenario& scenario, const std::string& guest) {
  std::vector<std::pair<Duration, Kind>> events;
  for (const GuestEvent& event : guest_named(scenario, guest).events) {
    events.emplace_back(event.at - kStart, event.kind);
  }
  return events;
}

TEST(Events, ReachGuestsInTimeOrderWithOverlapsMerged) {
  const Scenario scenario = with_events(R"(
  - {at: 3s, start: db}
  - {at: 2s, kill: db0}
  - {at: 4s, pause: [db1, client], for: 2s}
  - {at: 5s, pause: db1, for: 2s}
  - {at: 8s, kill: client, for: 1s}
)");
  EXPECT_THAT(timeline(scenario, "db0"), ElementsAre(Pair(2s, Kind::kKill), Pair(3s, Kind::kStart)));
  EXPECT_THAT(timeline(scenario, "db1"), ElementsAre(Pair(4s, Kind::kPause), Pair(7s, Kind::kResume)));
  EXPECT_THAT(timeline(scenario, "client"), ElementsAre(Pair(4s, Kind::kPause), Pair(6s, Kind::kResume),
                                                        Pair(8s, Kind::kKill), Pair(9s, Kind::kStart)));
}

TEST(Events, PartitionsNameGuestsOrGroups) {
  const auto partitions = with_events(R"(
  - {at: 1s, partition: [[db0], [db1, db2]], for: 5s}
  - {at: 2s, partition: [client, db], one_way: true}
)")
                              .network.partitions;
  ASSERT_EQ(partitions.size(), 2U);
  EXPECT_THAT(partitions[0].sides, ElementsAre(ElementsAre(0), ElementsAre(1, 2)));
  EXPECT_EQ(std::tuple(partitions[0].until, partitions[0].one_way), std::tuple(kStart + 6s, false));
  EXPECT_THAT(partitions[1].sides, ElementsAre(ElementsAre(3), ElementsAre(0, 1, 2)));
  EXPECT_EQ(std::tuple(partitions[1].until, partitions[1].one_way), std::tuple(kNever, true));
}

TEST(Events, LinkChangesAccumulateAndTemporaryOnesEnd) {
  const Network network = with_events(R"(
  - {at: 1s, link: [b, a], set: {loss: 5%, down: true}, for: 3s}
  - {at: 2s, link: [a, b], set: {loss: 1%}}
  - {at: 5s, link: [b, c], set: {latency: 10ms}}
)")
                              .network;
  std::vector<std::tuple<Instant, LinkId, LinkSpec>> changes;
  for (const LinkChange& change : network.changes) {
    changes.emplace_back(change.at, change.link, network.specs[change.spec]);
  }
  EXPECT_THAT(changes, ElementsAre(std::tuple(kStart + 1s, 0, LinkSpec{.latency = 5ms, .loss = 0.05, .down = true}),
                                   std::tuple(kStart + 2s, 0, LinkSpec{.latency = 5ms, .loss = 0.01, .down = true}),
                                   std::tuple(kStart + 4s, 0, LinkSpec{.latency = 5ms, .loss = 0.01}),
                                   std::tuple(kStart + 5s, 1, LinkSpec{.latency = 5ms}),
                                   std::tuple(kStart + 5s, 2, LinkSpec{.latency = 5ms})));
}

TEST(Events, RandomFaultsFollowTheSeed) {
  const std::string events = R"(
  - {at: 1s..2s, every: 1s, count: 4, kill: {any: db}, for: 100ms..200ms}
  - {at: 7s, partition: [{any: db}, db]}
  - {at: 8s, link: any, set: {down: true}}
)";
  EXPECT_EQ(encode(with_events(events, 5)), encode(with_events(events, 5)));
  std::set<GuestId> isolated;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const Scenario scenario = with_events(events, seed);
    size_t kills = 0;
    for (const Guest& guest : scenario.guests) {
      for (size_t i = 0; i < guest.events.size(); i += 2, ++kills) {
        EXPECT_THAT(guest.events[i].at - kStart, testing::AllOf(testing::Ge(1s), testing::Le(5s)));
        EXPECT_THAT(guest.events.at(i + 1).at - guest.events[i].at,
                    testing::AllOf(testing::Ge(100ms), testing::Le(200ms)));
      }
    }
    EXPECT_EQ(kills, 4U);
    EXPECT_EQ(scenario.network.changes.size(), 1U);
    EXPECT_THAT(scenario.network.partitions.at(0).sides, ElementsAre(testing::SizeIs(1), testing::SizeIs(2)));
    isolated.insert(scenario.network.partitions[0].sides[0][0]);
  }
  EXPECT_THAT(isolated, ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace simclock::scenario
