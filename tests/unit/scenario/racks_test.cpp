#include <set>

#include "unit/scenario/folder.h"
#include "unit/scenario/meaning.h"

namespace simclock::scenario {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

// db0 to db5 are guests 0 to 5, on leaves 0, 1, 2, 0, 1, 2. The client is guest 6, on leaf 0, and leaf 3 is empty.
std::string in_racks(const std::string& events, uint64_t seed = 1) {
  return kHeader + "fault_seed: " + std::to_string(seed) + R"(
network: {fabrics: {dc: {leaf_spine: {leaves: 4, spines: 2}}}}
guests:
  db: {count: 6, at: [dc.leaf0, dc.leaf1, dc.leaf2], run: sleep 1}
  client: {at: dc.leaf0, run: sleep 1}
events: [)" +
         events + "]";
}

std::vector<GuestId> guests_hit_in_racks(const std::string& event, uint64_t seed = 1) {
  const Scenario scenario = Folder().load(in_racks(event, seed));
  std::vector<GuestId> hit;
  for (GuestId guest = 0; guest < scenario.guests.size(); ++guest) {
    if (!scenario.guests[guest].events.empty()) {
      hit.push_back(guest);
    }
  }
  return hit;
}

std::vector<std::vector<GuestId>> sides_in_racks(const std::string& sides, uint64_t seed = 1) {
  return Folder().load(in_racks("{at: 1s, partition: " + sides + "}", seed)).network.partitions.at(0).sides;
}

TEST(Racks, AnEventNamesTheGuestsAtRouters) {
  EXPECT_THAT(guests_hit_in_racks("{at: 1s, kill: {at: dc.leaf0}}"), ElementsAre(0, 3, 6));
  EXPECT_THAT(guests_hit_in_racks("{at: 1s, kill: {at: dc.leaf0, among: db}}"), ElementsAre(0, 3));
  EXPECT_THAT(guests_hit_in_racks("{at: 1s, pause: [client, {at: [dc.leaf2, dc.leaf3]}]}"), ElementsAre(2, 5, 6));
  EXPECT_EQ(guests_hit_in_racks("{at: 1s, crash: {at: dc}}").size(), 7);
  EXPECT_EQ(guests_hit_in_racks("{at: 1s, crash: {at: dc.leaf*}}").size(), 7);
  const Scenario scenario = Folder().load(
      in_racks("{when: {printed: x, by: {at: dc.leaf1}}, kill: {last_printed: y, among: {at: dc.leaf2}}}"));
  EXPECT_THAT(scenario.watches.at(0).among, ElementsAre(1, 4));
  EXPECT_THAT(scenario.watches.at(1).among, ElementsAre(2, 5));
}

TEST(Racks, ADrawTakesEachRackThatHasGuestsAndNoOther) {
  std::set<std::vector<GuestId>> drawn;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    drawn.insert(guests_hit_in_racks("{at: 1s, kill: {at: {any: dc}, among: db}}", seed));
    EXPECT_EQ(guests_hit_in_racks("{at: 1s, kill: {at: {any: dc, count: 2}, among: db}}", seed).size(), 4);
    EXPECT_THAT(guests_hit_in_racks("{at: 1s, kill: {at: {any: dc}, among: client}}", seed), ElementsAre(6));
  }
  EXPECT_THAT(drawn, ElementsAre(ElementsAre(0, 3), ElementsAre(1, 4), ElementsAre(2, 5)));
}

TEST(Racks, TheNarrowerSideOfAPartitionKeepsAGuest) {
  EXPECT_THAT(sides_in_racks("[{at: dc.leaf0}, db]"), ElementsAre(ElementsAre(0, 3, 6), ElementsAre(1, 2, 4, 5)));
  EXPECT_THAT(sides_in_racks("[[db, client], {at: dc.leaf0}]"),
              ElementsAre(ElementsAre(1, 2, 4, 5), ElementsAre(0, 3, 6)));
  EXPECT_THAT(sides_in_racks("[{at: dc}, {at: dc.leaf1}]"), ElementsAre(ElementsAre(0, 2, 3, 5, 6), ElementsAre(1, 4)));
  EXPECT_THAT(sides_in_racks("[db0, db]"), ElementsAre(ElementsAre(0), ElementsAre(1, 2, 3, 4, 5)));
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const auto sides = sides_in_racks("[{at: {any: dc}, among: db}, {at: {any: dc}, among: db}, db]", seed);
    for (const std::vector<GuestId>& side : sides) {
      EXPECT_THAT(side, ElementsAre(side.at(0), side.at(0) + 3));
    }
  }
}

TEST(Racks, MistakesAreNamed) {
  const auto error = [](const std::string& event) { return Folder().error(in_racks(event)); };
  EXPECT_THAT(error("{at: 1s, kill: {at: dc.spine0}}"), HasSubstr("no guest is attached to dc.spine0"));
  EXPECT_THAT(error("{at: 1s, kill: {at: dc.leef0}}"), HasSubstr("did you mean 'dc.leaf0'"));
  EXPECT_THAT(error("{at: 1s, kill: {at: rack*}}"), HasSubstr("no router's name begins with 'rack'"));
  EXPECT_THAT(error("{at: 1s, kill: {at: {any: dc, count: 4}}}"), HasSubstr("cannot draw 4 from 3 routers"));
  EXPECT_THAT(error("{at: 1s, partition: [{at: dc.leaf1}, {at: dc.leaf1}]}"), HasSubstr("db1 is on two sides"));
  EXPECT_THAT(error("{at: 1s, partition: [{at: dc.leaf1}, db1]}"), HasSubstr("db1 is on two sides"));
  EXPECT_THAT(error("{at: 1s, router: dc.spine0, set: {loss: 1%}}"), HasSubstr("unknown key 'loss'"));
  EXPECT_THAT(error("{at: 1s, router: [], set: {down: true}}"), HasSubstr("it names no router"));
  EXPECT_THAT(error("{at: 1s, kill: db, ports: 80}"), HasSubstr("'ports' cannot be combined with 'kill'"));
  for (const auto& [ports, complaint] : {std::pair{"[]", "at least one port"},
                                         {"0", "from 1 to 65535"},
                                         {"1-65536", "from 1 to 65535"},
                                         {"9-8", "ends before"},
                                         {"8..9", "hyphen"}}) {
    EXPECT_THAT(error(std::string("{at: 1s, partition: [db, client], ports: ") + ports + "}"), HasSubstr(complaint));
  }
  EXPECT_THAT(error("{at: 1s, link: [dc.leaf0, dc], set: {down: true}}"),
              HasSubstr("'dc' is a whole fabric, so name one of its routers, such as 'dc.spine0'"));
}

}  // namespace
}  // namespace simclock::scenario
