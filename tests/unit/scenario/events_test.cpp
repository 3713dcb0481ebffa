#include <set>

#include "base/serialize.h"
#include "unit/scenario/folder.h"
#include "unit/scenario/meaning.h"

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

TEST(Events, TheFaultSeedDrawsTheEventsAndNothingElse) {
  const auto load = [](const std::string& seeds) {
    return Folder()
        .load(kHeader + seeds + "\nguests: {g: {run: sleep 1, start: 0s..1s}}\nevents: [{at: 2s..9s, kill: g}]")
        .guests[0];
  };
  const Guest plain = load("seed: 3");
  EXPECT_EQ(encode(plain), encode(load("seed: 3\nfault_seed: 3")));
  EXPECT_NE(plain.events[0].at, load("seed: 3\nfault_seed: 4").events[0].at);
  EXPECT_EQ(plain.processes[0].start, load("seed: 3\nfault_seed: 4").processes[0].start);
  EXPECT_EQ(plain.events[0].at, load("seed: 4\nfault_seed: 3").events[0].at);
  EXPECT_NE(plain.processes[0].start, load("seed: 4\nfault_seed: 3").processes[0].start);
}

TEST(Events, MisuseIsNamed) {
  const std::string start = kHeader + "guests: {g: {run: sleep 1}, v: {kind: vm, run: sleep 1}}\nevents:\n- ";
  for (const auto& [event, cause] : std::vector<std::pair<std::string, std::string>>{
           {"{at: 1s, kill: {last_printed: '(', among: g}}", "not a regular expression"},
           {"{at: 1s, kill: {last_printed: x}}", "'among' is missing"},
           {"{at: 1s, kill: {last_printd: x, among: g}}", "did you mean 'last_printed'"},
           {"{at: 50ms, kill: {last_printed: x, among: g}}", "later than 100ms"},
           {"{at: 1s, kill: {any: {last_printed: x, among: g}}}", "cannot stand inside"},
           {"{at: 1s, signal: g}", "'with' is missing"},
           {"{at: 1s, signal: g, with: SIGHUPP}", "unknown signal"},
           {"{at: 1s, signal: g, with: HUP, for: 1s}", "'for' cannot be combined"},
           {"{at: 1s, kill: g, with: HUP}", "'with' cannot be combined"},
           {"{at: 1s, guest: g}", "'set' is missing"},
           {"{at: 1s, guest: g, set: {disk: {}}}", "changes nothing"},
           {"{at: 1s, guest: g, set: {loss: 1%}}", "unknown key 'loss'"},
           {"{at: 1s, guest: g, set: {cpu: {cores: 2}}}", "unknown key 'cores'"},
           {"{at: 1s, guest: g, set: {clock: {offset: 1s}}, for: 1s}", "cannot have a 'for'"},
           {"{at: 1s, guest: g, set: {clock: {offset: -1s}}}", "move g's clock back"},
           {"{at: 2s, guest: g, set: {clock: {offset: 1s}}}\n- {at: 1s, guest: g, set: {clock: {offset: 2s}}}",
            "clock back"},
           {"{at: 1s, guest: v, set: {disk: {size: 1GB}}}", "disk.size cannot change"}}) {
    EXPECT_THAT(Folder().error(start + event), testing::HasSubstr(cause));
  }
}

TEST(Members, HaveTheirOwnSettingsOverTheGroups) {
  const std::string group = kHeader + R"(
network: {routers: [a, b], links: [{between: [a, b]}]}
guests:
  db:
    count: 3
    at: a
    run: sleep 1
    disk: {fsync: 1ms, iops: 500}
    members: )";
  const Scenario scenario = Folder().load(group + "{db1: {at: b, disk: {fsync: 9ms}, run: 'sleep {{index + 4}}'}}");
  EXPECT_EQ(std::tuple(scenario.guests[1].disk.fsync, scenario.guests[1].disk.iops, scenario.guests[2].disk.fsync),
            std::tuple(9ms, 500, 1ms));
  EXPECT_THAT(scenario.guests[1].processes[0].arguments, ElementsAre("sleep", "5"));
  EXPECT_EQ(router_of(scenario, "db1") + router_of(scenario, "db2"), "ba");
  EXPECT_THAT(Folder().error(group + "{db3: {}}"), testing::HasSubstr("no guest of this group"));
  EXPECT_THAT(Folder().error(group + "{db1: {count: 2}}"), testing::HasSubstr("members.db1.count: only the group"));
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
  EXPECT_EQ(meaning_of(with_events(events, 5)), meaning_of(with_events(events, 5)));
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
